#include "os/address_space_holder.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <fstream>
#include <sstream>

namespace remora {
namespace {

// Stops its holder, maps a file, writes the holder's id to `descriptor`, and is killed.
[[noreturn]] void run_crashing_process(int descriptor) {
  const pid_t holder_id = start_address_space_holder().value();
  kill(holder_id, SIGSTOP);
  std::ignore = mmap(nullptr, 4096, PROT_READ, MAP_SHARED, memfd_create("guest-memory", 0), 0);
  std::ignore = write(descriptor, &holder_id, sizeof holder_id);
  raise(SIGKILL);
  _exit(1);
}

TEST(AddressSpaceHolderTest, KeepsTheMappingsAndNoDescriptorOfAKilledProcess) {
  ASSERT_EQ(prctl(PR_SET_CHILD_SUBREAPER, 1), 0);
  std::array<int, 2> ends{};
  ASSERT_EQ(pipe(ends.data()), 0);
  const pid_t process_id = fork();
  if (process_id == 0) run_crashing_process(ends[1]);
  close(ends[1]);
  pid_t holder_id = 0;
  ASSERT_EQ(read(ends[0], &holder_id, sizeof holder_id), sizeof holder_id);
  ASSERT_EQ(waitpid(process_id, nullptr, 0), process_id);

  char byte = 0;
  EXPECT_EQ(read(ends[0], &byte, 1), 0);
  std::stringstream mappings;
  mappings << std::ifstream(fmt::format("/proc/{}/maps", holder_id)).rdbuf();
  EXPECT_THAT(mappings.str(), testing::HasSubstr("guest-memory"));

  kill(holder_id, SIGCONT);
  int status = -1;
  EXPECT_EQ(waitpid(holder_id, &status, 0), holder_id);
  EXPECT_EQ(status, 0);
  close(ends[0]);
  prctl(PR_SET_CHILD_SUBREAPER, 0);
}

}  // namespace
}  // namespace remora
