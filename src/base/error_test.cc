#include "base/error.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace remora {
namespace {

using enum ErrorOutcome;
using namespace std::string_literals;

constexpr ErrorReason kFirstReason("first_test_reason");
constexpr ErrorReason kSecondReason("second_test_reason");

absl::Status transmit_error(const absl::Status& error) {
  return parse_error(error.raw_code(), serialize_error(error));
}

TEST(ErrorTest, MessageDoesNotDetermineTheReasonOrTheOutcome) {
  const absl::Status typed =
      set_outcome(set_reason(absl::AbortedError(""), kFirstReason), kUnknown);
  const absl::Status error = transmit_error(absl::AbortedError(serialize_error(typed)));
  EXPECT_FALSE(has_reason(error, kFirstReason));
  EXPECT_EQ(get_outcome(error), kUnstated);
}

TEST(ErrorTest, SettersKeepTheOtherParts) {
  absl::Status error = make_typed_error(absl::StatusCode::kAborted, kFirstReason, "first");
  error = set_reason(set_outcome(error, kUnknown), kSecondReason);
  error = set_message(set_code(error, absl::StatusCode::kNotFound), "second");
  EXPECT_TRUE(absl::IsNotFound(error));
  EXPECT_EQ(error.message(), "second");
  EXPECT_FALSE(has_reason(error, kFirstReason));
  EXPECT_TRUE(has_reason(error, kSecondReason));
  EXPECT_EQ(get_outcome(error), kUnknown);
  EXPECT_EQ(get_outcome(set_outcome(error, kUnstated)), kUnstated);
}

TEST(ErrorTest, SettersDoNotChangeSuccess) {
  const absl::Status success;
  for (const absl::Status& status :
       {set_reason(success, kFirstReason), set_outcome(success, kUnknown),
        set_code(success, absl::StatusCode::kAborted), set_message(success, "text")}) {
    EXPECT_EQ(status, success);
  }
}

TEST(ErrorTest, EncodingKeepsEveryPart) {
  for (const ErrorOutcome outcome : {kUnstated, kNotApplied, kUnknown}) {
    const absl::Status error = transmit_error(
        set_outcome(make_typed_error(absl::StatusCode::kAborted, kFirstReason, "text"), outcome));
    EXPECT_TRUE(absl::IsAborted(error));
    EXPECT_EQ(error.message(), "text");
    EXPECT_TRUE(has_reason(error, kFirstReason));
    EXPECT_EQ(get_outcome(error), outcome);
  }
}

TEST(ErrorTest, NotAppliedOfANestedCallIsForwardedOnlyIfStatedAgain) {
  const absl::Status nested = transmit_error(set_outcome(absl::AbortedError("text"), kNotApplied));
  EXPECT_EQ(get_outcome(transmit_error(nested)), kUnstated);
  EXPECT_EQ(get_outcome(transmit_error(set_outcome(nested, kNotApplied))), kNotApplied);
  EXPECT_EQ(get_outcome(transmit_error(set_call_outcome(nested, kUnknown))), kUnknown);
}

TEST(ErrorTest, MalformedEncodingHasAnUnknownOutcome) {
  for (const std::string& encoding :
       {""s, "\1"s, "\3\0"s, "\1\5name"s, "\1\4NAME"s, "\1\101" + std::string(65, 'a')}) {
    const absl::Status error = parse_error(static_cast<int>(absl::StatusCode::kAborted), encoding);
    EXPECT_TRUE(absl::IsInternal(error));
    EXPECT_THAT(error.ToString(), testing::HasSubstr("malformed error"));
    EXPECT_EQ(get_outcome(error), kUnknown);
  }
}

TEST(ErrorTest, UndefinedCodeIsNeverSuccess) {
  for (const int code : {0, 17, 65535}) EXPECT_TRUE(absl::IsUnknown(parse_error(code, "\0\0"s)));
}

}  // namespace
}  // namespace remora
