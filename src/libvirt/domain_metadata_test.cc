#include "libvirt/domain_metadata.h"

#include <gtest/gtest.h>

namespace remora::libvirt {
namespace {

// The two queries of a host can fail independently.
TEST(DomainMetadataTest, SenderIsCheckedIfTheOwnerReportsNoDomain) {
  proto::VolumeAttachments attachments;
  auto& owner = *attachments.mutable_owner();
  owner.set_host("host2");
  owner.set_attachment_id(5);
  owner.set_connection_count(1);
  const LibvirtDomain domain{.attachment_ids = {{"db", 3}}};
  EXPECT_TRUE(absl::IsFailedPrecondition(check_sender_is_owner(domain, "db", attachments)));

  auto& source = *attachments.mutable_source();
  source.set_host("host0");
  source.set_attachment_id(3);
  source.set_connection_count(0);
  source.mutable_domain();
  EXPECT_TRUE(check_sender_is_owner(domain, "db", attachments).ok());
}

}  // namespace
}  // namespace remora::libvirt
