#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <string_view>
#include <vector>

namespace subspace {

// How often this process has taken one rare code path. Thread-safe. Counts feed metrics and the
// simulator's coverage report, and must never influence behavior.
class PathCounter {
 public:
  // Registers the counter, which must have static storage duration.
  explicit PathCounter(std::string_view name);

  void increment() { count_.fetch_add(1, std::memory_order_relaxed); }
  std::string_view get_name() const { return name_; }
  uint64_t get_count() const { return count_.load(std::memory_order_relaxed); }

 private:
  std::string_view name_;
  std::atomic<uint64_t> count_ = 0;
};

// Every path that is linked into the program, reached or not, sorted by name.
const std::vector<const PathCounter*>& get_path_counters();

// A string literal as a template argument.
template <size_t Size>
struct PathName {
  consteval PathName(const char (&literal)[Size]) {
    for (size_t index = 0; index < Size; ++index) text[index] = literal[index];
  }

  char text[Size] = {};
};

// Constructed before main(), unlike a local static, so a path that is never reached is listed too.
template <PathName Name>
inline PathCounter path_counter{Name.text};

}  // namespace subspace

// `name` is a snake_case string literal. Call sites with the same name share one counter.
#define SUBSPACE_COUNT_PATH(name) ::subspace::path_counter<name>.increment()
