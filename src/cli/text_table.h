#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include <fmt/core.h>

namespace subspace {

// Left-aligned columns for a terminal.
class TextTable {
 public:
  explicit TextTable(std::vector<std::string> headings) : rows_{std::move(headings)} {}

  template <typename... Cells>
  void add_row(const Cells&... cells) {
    rows_.push_back({fmt::format("{}", cells)...});
  }

  std::string format() const;

 private:
  std::vector<std::vector<std::string>> rows_;
};

// For example "1.5 MiB".
std::string format_byte_count(int64_t byte_count);

}  // namespace subspace
