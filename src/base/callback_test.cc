#include "base/callback.h"

#include <gtest/gtest.h>

#include <array>
#include <memory>

namespace remora {
namespace {

// The parameter is captured, and selects inline or heap storage.
template <class Padding>
class CallbackStorageTest : public testing::Test {
 protected:
  Callback<int()> make_counter() {
    return [count = count_, padding = Padding()] { return ++*count + padding.back(); };
  }
  long count_captures() const { return count_.use_count() - 1; }

 private:
  std::shared_ptr<int> count_ = std::make_shared<int>();
};
using PaddingTypes = testing::Types<std::array<char, 32>, std::array<char, 33>>;
TYPED_TEST_SUITE(CallbackStorageTest, PaddingTypes);

TYPED_TEST(CallbackStorageTest, MoveTransfersCaptures) {
  Callback<int()> source = this->make_counter();
  EXPECT_EQ(source(), 1);
  Callback<int()> destination = std::move(source);
  EXPECT_FALSE(source);  // NOLINT(bugprone-use-after-move)
  EXPECT_EQ(destination(), 2);
  EXPECT_EQ(this->count_captures(), 1);
}

TYPED_TEST(CallbackStorageTest, AssignmentAndDestructionReleaseCaptures) {
  {
    Callback<int()> callback = this->make_counter();
    callback = this->make_counter();
    EXPECT_EQ(this->count_captures(), 1);
  }
  EXPECT_EQ(this->count_captures(), 0);
}

TEST(CallbackTest, AcceptsMoveOnlyCapturesAndArguments) {
  Callback<int(std::unique_ptr<int>)> add =
      [left = std::make_unique<int>(2)](std::unique_ptr<int> right) { return *left + *right; };
  EXPECT_EQ(add(std::make_unique<int>(3)), 5);
}

TEST(LifetimeTest, ResetAndDestructionCancelGuardedFunctions) {
  int sum = 0;
  const auto add = [&sum](int value) { sum += value; };
  auto lifetime = std::make_unique<Lifetime>();
  Callback<void(int)> before_reset = lifetime->guard(add);
  before_reset(1);
  lifetime->reset();
  Callback<void(int)> after_reset = lifetime->guard(add);
  before_reset(10);
  after_reset(100);
  lifetime.reset();
  after_reset(1000);
  EXPECT_EQ(sum, 101);
}

}  // namespace
}  // namespace remora
