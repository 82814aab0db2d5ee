#pragma once

#include <functional>
#include <string_view>

#include <fmt/format.h>

#include "checker/checker.h"

namespace subspace::checker {

inline constexpr std::string_view kDurable = "durable";
inline constexpr std::string_view kMonotonic = "monotonic";
inline constexpr std::string_view kNoFuture = "no-future";
inline constexpr std::string_view kNoRewrite = "no-rewrite";
inline constexpr std::string_view kChatOrder = "chat-order";
inline constexpr std::string_view kCompleteView = "complete-view";
inline constexpr std::string_view kTrueRefusal = "true-refusal";
inline constexpr std::string_view kOnce = "once";
inline constexpr std::string_view kConservation = "conservation";
inline constexpr std::string_view kHistoryBound = "history-bound";
inline constexpr std::string_view kClockRules = "clock-rules";
inline constexpr std::string_view kWriteRules = "write-rules";
inline constexpr std::string_view kLiveness = "liveness";

// Collects the violations and counts of one thread.
class Findings {
 public:
  explicit Findings(const CheckOptions& options) : options_(options) {}

  template <typename... Arguments>
  void report(std::string_view promise, fmt::format_string<Arguments...> format,
              Arguments&&... arguments) {
    ++result_.violation_count;
    keep_violation(
        {std::string(promise), fmt::format(format, std::forward<Arguments>(arguments)...)});
  }
  void add_count(std::string_view name, uint64_t count = 1) { counts_[name] += count; }

  // Calls `check` for each index below `count`, on CheckOptions::thread_count threads.
  void run_in_parallel(size_t count, const std::function<void(size_t, Findings&)>& check);

  CheckResult get_result() const;

 private:
  void keep_violation(const Violation& violation);

  const CheckOptions& options_;
  CheckResult result_;
  std::map<std::string, size_t> kept_counts_;
  // The keys are string literals.
  std::map<std::string_view, uint64_t> counts_;
};

}  // namespace subspace::checker
