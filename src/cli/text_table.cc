#include "cli/text_table.h"

#include <algorithm>
#include <cmath>

namespace subspace {

std::string TextTable::format() const {
  std::vector<size_t> widths(rows_.front().size());
  for (const std::vector<std::string>& row : rows_) {
    for (size_t column = 0; column < widths.size(); ++column) {
      widths[column] = std::max(widths[column], row.at(column).size());
    }
  }
  std::string text;
  for (const std::vector<std::string>& row : rows_) {
    for (size_t column = 0; column + 1 < widths.size(); ++column) {
      text += fmt::format("{:{}}  ", row[column], widths[column]);
    }
    text += row.back() + "\n";
  }
  return text;
}

std::string format_byte_count(int64_t byte_count) {
  std::string text = fmt::format("{} B", byte_count);
  auto value = static_cast<double>(byte_count);
  for (const char* unit : {"KiB", "MiB", "GiB", "TiB"}) {
    value /= 1024;
    if (std::abs(value) >= 1) text = fmt::format("{:.1f} {}", value, unit);
  }
  return text;
}

}  // namespace subspace
