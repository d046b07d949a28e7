#include "libvirt/libvirt_xml.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

namespace remora::libvirt {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr const char* kUuid = "0f8fad5b-d9cb-469f-a165-70867728950e";

absl::StatusOr<LibvirtDomain> parse_devices(const std::string& devices) {
  return parse_libvirt_domain(
      fmt::format("<domain><uuid>{}</uuid><devices>{}</devices></domain>", kUuid, devices),
      "/run/links");
}

std::string make_disk(const std::string& socket) {
  return fmt::format("<disk type='vhostuser'><source type='unix' path='{}'/></disk>", socket);
}

TEST(LibvirtXmlTest, FindsTheVolumesOfBothKindsOfDisk) {
  const auto domain =
      parse_devices(make_disk("/run//links/log/vhost-user") +
                    "<disk type='network'><source protocol='nbd'>"
                    "<host transport='unix' socket='/run/links/db.1/nbd'/></source></disk>");
  ASSERT_TRUE(domain.ok()) << domain.status();
  EXPECT_EQ(domain->uuid, kUuid);
  EXPECT_THAT(domain->volumes, ElementsAre("db.1", "log"));
  EXPECT_THAT(domain->vhost_user_sockets, ElementsAre("/run/links/log/vhost-user"));
}

TEST(LibvirtXmlTest, FindsAVolumeInABackingChain) {
  const auto domain = parse_devices(
      "<disk><source file='/top'/><backingStore><source file='/middle'/><backingStore>"
      "<source><host socket='/run/links/base/nbd'/></source></backingStore></backingStore></disk>");
  ASSERT_TRUE(domain.ok()) << domain.status();
  EXPECT_THAT(domain->volumes, ElementsAre("base"));
}

TEST(LibvirtXmlTest, IgnoresOtherDisksAndDevices) {
  const auto domain = parse_devices(make_disk("/run/links2/db/vhost-user") +
                                    make_disk("/run/links/../db/vhost-user") + make_disk("db/nbd") +
                                    "<disk type='file'><source file='/run/links/db/nbd'/></disk>" +
                                    "<channel><source path='/run/links/db/nbd'/></channel><!--" +
                                    make_disk("/run/links/db/nbd") + "-->");
  ASSERT_TRUE(domain.ok()) << domain.status();
  EXPECT_THAT(domain->volumes, ElementsAre());
}

TEST(LibvirtXmlTest, ReportsAVolumeOfTwoDisksButNotOneThatAMirrorRepeats) {
  EXPECT_EQ(parse_devices(make_disk("/run/links/db/nbd") + make_disk("/run/links/db/vhost-user"))
                ->shared_volume,
            "db");
  const std::string source = "<source><host socket='/run/links/db/nbd'/></source>";
  const auto domain = parse_devices(
      fmt::format("<disk><backingStore>{0}</backingStore><mirror>{0}</mirror></disk>", source));
  ASSERT_TRUE(domain.ok()) << domain.status();
  EXPECT_EQ(domain->shared_volume, "");
  EXPECT_THAT(domain->volumes, ElementsAre("db"));
}

TEST(LibvirtXmlTest, RejectsMisspelledSockets) {
  const std::pair<std::string, std::string> cases[] = {
      {make_disk("/run/links/db"), "expected /run/links/VOLUME/nbd or"},
      {make_disk("/run/links/db/vhost"), "has the socket /run/links/db/vhost;"},
      {make_disk("/run/links/nbd"), "volume name"},
      {make_disk("/run/links/a/b/nbd"), "volume name"},
      {"<disk>", "invalid at byte"}};
  for (const auto& [devices, message] : cases) {
    EXPECT_THAT(parse_devices(devices).status().ToString(), HasSubstr(message)) << devices;
  }
}

TEST(LibvirtXmlTest, RejectsAUuidThatIsUnsafeAsAFileName) {
  for (const char* xml :
       {"<domain/>", "<domain><uuid>../../../../../../../../../../../../</uuid></domain>"}) {
    EXPECT_THAT(parse_libvirt_domain(xml, "/run/links").status().ToString(),
                HasSubstr("expected a UUID"));
  }
}

TEST(LibvirtXmlTest, RemovalsOfMetadataChangeNothingElse) {
  const auto make_xml = [](const std::string& metadata) {
    return fmt::format(
        "<domain>\n <uuid>{}</uuid><title> </title><!-- note --><description>a &lt; é</description>"
        R"(<metadata><a:b xmlns:a="urn:a"><![CDATA[<]]></a:b>{}</metadata></domain>)"
        "\n",
        kUuid, metadata);
  };
  const auto make_metadata = [](const std::string& attribute) {
    return fmt::format(R"(<r:attachments xmlns:r="{}"><r:attachment volume="db" id="0x3"{}/>)"
                       "</r:attachments>",
                       kMetadataNamespace, attribute);
  };
  const std::string xml = make_xml(make_metadata(" previous_writer_id='0x10'"));
  EXPECT_EQ(parse_libvirt_domain(xml, "/run/links")->previous_writer_ids.at("db"), 16);
  EXPECT_EQ(remove_previous_writer_ids(xml), make_xml(make_metadata("")));
  EXPECT_EQ(remove_metadata(xml), make_xml(""));
  EXPECT_EQ(remove_metadata(make_xml("")), "");
}

}  // namespace
}  // namespace remora::libvirt
