// Completion callbacks, and their cancellation when the receiver is destroyed.
#pragma once

#include <absl/status/status.h>
#include <absl/status/statusor.h>

#include <array>
#include <memory>
#include <type_traits>
#include <typeinfo>
#include <utility>

namespace remora {

template <class Signature>
class Callback;

// A move-only function that stores captures of up to 48 bytes without allocation. The data path's
// captures exceed the 16 bytes that absl::AnyInvocable stores inline.
template <class Result, class... Arguments>
class Callback<Result(Arguments...)> {
 public:
  Callback() = default;

  template <class Function>
    requires(!std::is_same_v<Function, Callback> &&
             std::is_invocable_r_v<Result, Function&, Arguments...>)
  Callback(Function function) {  // NOLINT(google-explicit-constructor)
    if constexpr (sizeof(Function) <= kInlineBytes && alignof(Function) <= alignof(void*)) {
      store_function(std::move(function));
    } else {
      store_function([boxed = std::make_unique<Function>(std::move(function))](
                         Arguments... arguments) -> Result {
        return (*boxed)(std::forward<Arguments>(arguments)...);
      });
    }
  }

  Callback(Callback&& other) noexcept { *this = std::move(other); }
  Callback& operator=(Callback&& other) noexcept {
    if (this == &other) return *this;
    clear();
    operations_ = std::exchange(other.operations_, nullptr);
    if (operations_ != nullptr) operations_->relocate(other.storage_.data(), storage_.data());
    return *this;
  }
  ~Callback() { clear(); }

  explicit operator bool() const { return operations_ != nullptr; }
  // The type of the stored function, for diagnostics. Requires a non-empty callback.
  const std::type_info& get_type() const { return *operations_->type; }
  // NOLINTNEXTLINE(performance-unnecessary-value-param): the signature decides how to pass them.
  Result operator()(Arguments... arguments) {
    return operations_->invoke(storage_.data(), std::forward<Arguments>(arguments)...);
  }

 private:
  static constexpr size_t kInlineBytes = 48;

  struct Operations {
    Result (*invoke)(void* function, Arguments&&... arguments);
    void (*relocate)(void* source, void* destination);  // A null destination only destroys.
    const std::type_info* type;
  };

  template <class Function>
  void store_function(Function function) {
    static constexpr Operations kOperations{
        [](void* stored, Arguments&&... arguments) -> Result {
          return (*static_cast<Function*>(stored))(std::forward<Arguments>(arguments)...);
        },
        [](void* source, void* destination) {
          auto* stored = static_cast<Function*>(source);
          if (destination != nullptr) new (destination) Function(std::move(*stored));
          stored->~Function();
        },
        &typeid(Function)};
    new (storage_.data()) Function(std::move(function));
    operations_ = &kOperations;
  }

  void clear() {
    if (operations_ != nullptr)
      std::exchange(operations_, nullptr)->relocate(storage_.data(), nullptr);
  }

  const Operations* operations_ = nullptr;
  alignas(void*) std::array<std::byte, kInlineBytes> storage_;
};

using StatusCallback = Callback<void(absl::Status)>;
template <class T>
using ResultCallback = Callback<void(absl::StatusOr<T>)>;

// A data member that makes callbacks which capture `this` safe. Thread ownership: one thread.
class Lifetime {
 public:
  Lifetime() = default;
  Lifetime(const Lifetime&) = delete;
  Lifetime& operator=(const Lifetime&) = delete;

  // Returns a function that calls `function` unless this object was destroyed or reset.
  template <class Function>
  auto guard(Function function) const {
    return [token = std::weak_ptr<bool>(token_),
            function = std::move(function)]<class... Arguments>(Arguments&&... arguments) mutable {
      if (!token.expired()) function(std::forward<Arguments>(arguments)...);
    };
  }

  // Cancels every function guarded so far.
  void reset() { token_ = std::make_shared<bool>(); }

 private:
  std::shared_ptr<bool> token_ = std::make_shared<bool>();
};

}  // namespace remora
