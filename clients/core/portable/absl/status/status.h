#pragma once

#include <optional>
#include <string>
#include <string_view>

// The part of absl::Status that the client uses. Abseil's own needs compiled libraries and threads.
// The client never branches on a code, so there is none.
// NOLINTBEGIN(readability-identifier-naming)

namespace absl {
inline namespace subspace_portable {

class [[nodiscard]] Status {
 public:
  Status() = default;
  explicit Status(std::string_view message) : message_(message) {}

  bool ok() const { return !message_; }
  std::string_view message() const { return ok() ? std::string_view() : *message_; }

 private:
  std::optional<std::string> message_;
};

inline Status OkStatus() { return {}; }
inline Status DataLossError(std::string_view message) { return Status(message); }
inline Status InvalidArgumentError(std::string_view message) { return Status(message); }
inline Status UnavailableError(std::string_view message) { return Status(message); }
inline Status UnimplementedError(std::string_view message) { return Status(message); }

}  // namespace subspace_portable
}  // namespace absl

// NOLINTEND(readability-identifier-naming)
