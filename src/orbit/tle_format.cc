#include <algorithm>
#include <span>

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <fmt/core.h>

#include "orbit/element_set.h"

namespace subspace {
namespace {

constexpr size_t kElementLineLength = 69;

// One non-blank line of a catalog. Columns count from 1, as in the format's definition.
struct Line {
  Status make_error(std::string_view cause) const { return make_catalog_error(location, cause); }

  std::string get_columns(size_t first, size_t last) const {
    return text.substr(first - 1, last - first + 1);
  }

  std::string location;
  std::string text;
};

std::vector<Line> split_lines(std::string_view text, std::string_view file_name) {
  std::vector<Line> lines;
  size_t number = 0;
  // Text that is copied from a web page has no-break spaces.
  const std::string plain_text = absl::StrReplaceAll({text.data(), text.size()}, {{"\u00a0", " "}});
  for (const auto raw_line : absl::StrSplit(plain_text, '\n')) {
    Line line{format_line_location(file_name, ++number),
              std::string(absl::StripAsciiWhitespace(raw_line))};
    if (!line.text.empty()) lines.push_back(std::move(line));
  }
  return lines;
}

// Checks line 1 or line 2 of an element set, and returns its catalog number.
StatusOr<uint32_t> validate_element_line(const Line& line, char line_digit) {
  if (!line.text.starts_with(std::string{line_digit, ' '})) {
    return line.make_error(fmt::format("expected line {} of an element set", line_digit));
  }
  if (line.text.size() != kElementLineLength) {
    const bool has_lost_spaces =
        line.text.size() < kElementLineLength && line.text.find("  ") == std::string::npos;
    return line.make_error(fmt::format(
        "element line has {} characters, expected {}{}", line.text.size(), kElementLineLength,
        has_lost_spaces ? "; it is cut off, or has lost repeated spaces in a copy" : ""));
  }
  int checksum = 0;
  for (const char character : line.get_columns(1, kElementLineLength - 1)) {
    checksum += absl::ascii_isdigit(character) ? character - '0' : character == '-';
  }
  if (line.text.back() - '0' != checksum % 10) {
    return line.make_error(
        fmt::format("checksum is {}, expected {}", line.text.back(), checksum % 10));
  }
  // Alpha-5 numbers continue after 99999 with a letter other than I and O.
  const size_t leading = std::string_view("0123456789ABCDEFGHJKLMNPQRSTUVWXYZ")
                             .find(line.text[2] == ' ' ? '0' : line.text[2]);
  uint32_t trailing = 0;
  if (leading == std::string_view::npos || !absl::SimpleAtoi(line.get_columns(4, 7), &trailing)) {
    return line.make_error(
        fmt::format("catalog number \"{}\" is malformed", line.get_columns(3, 7)));
  }
  return leading * 10000 + trailing;
}

// True also for a damaged one, which must be reported instead of skipped as prose.
bool is_element_line(const Line& line) {
  const std::string& text = line.text;
  const bool has_line_number = text.starts_with("1 ") || text.starts_with("2 ");
  // The first character of a catalog number may be a letter.
  if (has_line_number && text.find_first_not_of("0123456789 ", 3) >= 7) return true;
  const size_t digit_count = std::ranges::count_if(text, absl::ascii_isdigit);
  return digit_count >= kElementLineLength / 2 && text.size() <= kElementLineLength + 8 &&
         text.find_first_of(",;|\t\"") == std::string::npos;
}

// Parses the element set at the front of `lines`, and removes its lines.
StatusOr<ElementSet> consume_element_set(std::span<const Line>& lines, const std::string& name) {
  if (lines.size() < 2) return lines.back().make_error("element set is incomplete");
  const Line& first = lines[0];
  const Line& second = lines[1];
  lines = lines.subspan(2);

  SUBSPACE_ASSIGN_OR_RETURN(const uint32_t number, validate_element_line(first, '1'));
  SUBSPACE_ASSIGN_OR_RETURN(const uint32_t repeated_number, validate_element_line(second, '2'));
  if (repeated_number != number) {
    return second.make_error(fmt::format("catalog number {} differs from {} on the previous line",
                                         repeated_number, number));
  }
  return ElementSet{.location = second.location,
                    .name = std::string(absl::StripPrefix(name, "0 ")),
                    .catalog_number = std::to_string(number),
                    .mean_motion = second.get_columns(53, 63),
                    .eccentricity = "." + second.get_columns(27, 33),
                    .inclination = second.get_columns(9, 16),
                    .ascending_node = second.get_columns(18, 25),
                    .periapsis_argument = second.get_columns(35, 42),
                    .mean_anomaly = second.get_columns(44, 51)};
}

}  // namespace

StatusOr<ElementSets> parse_tle(std::string_view text, std::string_view file_name) {
  const std::vector<Line> lines = split_lines(text, file_name);
  ElementSets sets;
  // The last line before a set is its name, unless it is a comment or too long.
  std::string name;
  for (std::span<const Line> remaining = lines; !remaining.empty();) {
    if (is_element_line(remaining.front())) {
      SUBSPACE_ASSIGN_OR_RETURN(sets.emplace_back(), consume_element_set(remaining, name));
      name.clear();
      continue;
    }
    const std::string& line = remaining.front().text;
    const bool is_markup =
        line.starts_with('#') || line.starts_with('<') || line.starts_with("```");
    if (!is_markup) name = line.size() <= kElementLineLength ? line : "";
    remaining = remaining.subspan(1);
  }
  return sets;
}

}  // namespace subspace
