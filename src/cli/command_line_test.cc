#include "cli/command_line.h"

#include <absl/strings/str_split.h>
#include <gmock/gmock.h>

namespace remora::cli {
namespace {

using testing::HasSubstr;

std::variant<Invocation, int> parse_words(const std::string& line) {
  const std::vector<std::string> words = absl::StrSplit(line, ' ', absl::SkipEmpty());
  std::vector<const char*> arguments{"remora"};
  for (const std::string& word : words) arguments.push_back(word.c_str());
  return parse_command_line(static_cast<int>(arguments.size()), arguments.data());
}

TEST(CommandLineTest, EveryCommandAcceptsClusterAndJsonAfterItsArguments) {
  for (const std::string command : {"dev up --nodes 3",
                                    "dev down",
                                    "dev status",
                                    "dev kill host0",
                                    "dev pause host0",
                                    "dev resume host0",
                                    "dev restart host0 host1",
                                    "dev wipe host0",
                                    "dev init --nodes 3 --address host0=10.0.0.1:1",
                                    "volume create a --size 2G --host host0",
                                    "volume attach a --host host0 --force",
                                    "volume detach a --force",
                                    "volume prepare-migration a --to host1",
                                    "volume migrate a --to host1",
                                    "volume abort-migration a",
                                    "volume delete a",
                                    "volume show a",
                                    "volume verify a",
                                    "host drain host0 --wait",
                                    "host undrain host0",
                                    "host list"}) {
    // No directory can exist or be created under a device.
    const auto parsed = parse_words(command + " --cluster /dev/null/cluster --json");
    const auto* invocation = std::get_if<Invocation>(&parsed);
    ASSERT_NE(invocation, nullptr) << command;
    EXPECT_TRUE(invocation->is_json) << command;
    EXPECT_THAT(invocation->run_command().status().ToString(), HasSubstr("/dev/null/cluster"))
        << command;
  }
}

TEST(CommandLineTest, VolumeMayHaveTheNameOfACommand) {
  for (const std::string name : {"volume", "host", "dev", "node", "show", "delete"}) {
    const auto parsed = parse_words("volume show " + name + " --cluster /dev/null/cluster");
    ASSERT_TRUE(std::holds_alternative<Invocation>(parsed)) << name;
    EXPECT_THAT(std::get<Invocation>(parsed).run_command().status().ToString(),
                HasSubstr("client.toml"));
  }
}

TEST(CommandLineTest, EmptyPathDoesNotSelectTheDefault) {
  for (const char* option : {"--backup", "--config", "--cluster"}) {
    const std::array arguments{"remora", "metadata", "recover", option, ""};
    testing::internal::CaptureStderr();
    const auto parsed = parse_command_line(arguments.size(), arguments.data());
    EXPECT_THAT(testing::internal::GetCapturedStderr(), HasSubstr("found an empty argument"));
    EXPECT_TRUE(std::holds_alternative<int>(parsed)) << option;
  }
}

TEST(CommandLineTest, UsageErrorsNameTheCause) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"", "expected a command: volume, snapshot, host, "},
      {"volume", "expected a command: create, "},
      {"volume rename a", "unexpected argument 'rename'; expected a command: create"},
      {"volume create a", "--size is required\nRun `remora volume create --help`"},
      {"volume create a --szie 1G", "unexpected argument '--szie'; --size is required"},
      {"volume migrate a --host b", "unexpected argument '--host'; --to is required"},
      {"volume create a --size -1G", "cannot be negative"},
      {"volume create a/b --size 1G", "invalid volume name 'a/b'"},
      {"volume create a --size 1G --size 2G", "--size"},
      {"volume migrate a --to ../b", "invalid host name"},
      {"volume delete a b", "unexpected argument 'b'"},
      {"volume delete a show a", "unexpected argument 'show'"},
      {"volume delete a host list", "unexpected argument 'host'"},
      {"dev up --nodes three", "expected a whole number, found 'three'"},
      {"dev up --nodes 3 --replacement-delay 5m", "expected a number of seconds"},
      {"snapshot create a", "expected VOLUME@NAME"},
      {"volume label a", "expected KEY=VALUE, --remove KEY or both"},
      {"dev kill", "NAME is required"},
      {"node", "--config is required"}};
  for (const auto& [line, cause] : cases) {
    testing::internal::CaptureStderr();
    const auto parsed = parse_words(line);
    EXPECT_THAT(testing::internal::GetCapturedStderr(), HasSubstr(cause)) << line;
    EXPECT_THAT(parsed, testing::VariantWith<int>(kUsageExitCode)) << line;
  }
}

}  // namespace
}  // namespace remora::cli
