#include "orbit/catalog.h"

#include <cerrno>
#include <fstream>
#include <system_error>

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <boost/locale/encoding_utf.hpp>

#include "common/hash_map.h"
#include "orbit/elementary.h"
#include "orbit/propagation.h"

namespace subspace {
namespace {

constexpr size_t kElementLineLength = 69;

// One non-blank line of a catalog. Columns count from 1, as in the format's definition.
struct Line {
  Status make_error(std::string_view cause) const {
    return absl::InvalidArgumentError(fmt::format("{}:{}: {}", file_name, number, cause));
  }

  std::string get_columns(size_t first, size_t last) const {
    return text.substr(first - 1, last - first + 1);
  }

  StatusOr<double> parse_number(std::string_view name, const std::string& field, double minimum,
                                double maximum) const {
    double value = 0;
    if (absl::SimpleAtod(field, &value) && minimum <= value && value <= maximum) return value;
    return make_error(
        fmt::format("{} \"{}\" is not a number from {} to {}", name, field, minimum, maximum));
  }

  std::string_view file_name;
  size_t number = 0;
  std::string text;
};

std::vector<Line> split_lines(std::string_view text, std::string_view file_name) {
  std::vector<Line> lines;
  size_t number = 0;
  const std::string content =
      absl::StrReplaceAll(absl::StripPrefix({text.data(), text.size()}, "\xef\xbb\xbf"),
                          {{"\r\n", "\n"}, {"\r", "\n"}});
  for (const absl::string_view raw_line : absl::StrSplit(content, '\n')) {
    Line line{file_name, ++number, std::string(absl::StripAsciiWhitespace(raw_line))};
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
    return line.make_error(fmt::format("element line has {} characters, expected {}",
                                       line.text.size(), kElementLineLength));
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

// Newton's method, because std::cbrt is not the same on every machine.
double compute_cube_root(double value) {
  for (double root = 1 + std::sqrt(value);;) {
    const double next = (2 * root + value / (root * root)) / 3;
    if (next >= root) return root;
    root = next;
  }
}

StatusOr<OrbitalElements> parse_elements(const Line& line, double mu) {
  OrbitalElements elements;
  SUBSPACE_ASSIGN_OR_RETURN(elements.inclination_deg,
                            line.parse_number("inclination", line.get_columns(9, 16), 0, 180));
  SUBSPACE_ASSIGN_OR_RETURN(elements.ascending_node_deg,
                            line.parse_number("ascending node", line.get_columns(18, 25), 0, 360));
  SUBSPACE_ASSIGN_OR_RETURN(
      elements.eccentricity,
      line.parse_number("eccentricity", "." + line.get_columns(27, 33), 0, kMaxEccentricity));
  SUBSPACE_ASSIGN_OR_RETURN(
      elements.periapsis_argument_deg,
      line.parse_number("periapsis argument", line.get_columns(35, 42), 0, 360));
  SUBSPACE_ASSIGN_OR_RETURN(elements.mean_anomaly_deg,
                            line.parse_number("mean anomaly", line.get_columns(44, 51), 0, 360));
  SUBSPACE_ASSIGN_OR_RETURN(const double turns_per_day,
                            line.parse_number("mean motion", line.get_columns(53, 63), 1e-8, 100));
  const double mean_motion = kTwoPi * turns_per_day / to_seconds(kDay);
  elements.semi_major_axis_m = compute_cube_root(mu / (mean_motion * mean_motion));
  return elements;
}

// Parses the element set at the front of `lines`, and removes its lines.
StatusOr<CatalogEntry> consume_element_set(std::span<const Line>& lines, const Body& body) {
  const std::string& heading = lines.front().text;
  const bool has_name = !heading.starts_with("1 ") && !heading.starts_with("2 ");
  // The conversion drops invalid sequences.
  if (boost::locale::conv::utf_to_utf<char>(heading) != heading)
    return lines.front().make_error("the line is not valid UTF-8");
  const size_t line_count = has_name ? 3 : 2;
  if (lines.size() < line_count) return lines.back().make_error("element set is incomplete");
  const Line& first = lines[line_count - 2];
  const Line& second = lines[line_count - 1];
  lines = lines.subspan(line_count);

  CatalogEntry entry;
  SUBSPACE_ASSIGN_OR_RETURN(entry.catalog_number, validate_element_line(first, '1'));
  SUBSPACE_ASSIGN_OR_RETURN(const uint32_t repeated_number, validate_element_line(second, '2'));
  if (repeated_number != entry.catalog_number) {
    return second.make_error(fmt::format("catalog number {} differs from {} on the previous line",
                                         repeated_number, entry.catalog_number));
  }
  entry.name = has_name ? std::string(absl::StripPrefix(heading, "0 "))
                        : std::to_string(entry.catalog_number);
  SUBSPACE_ASSIGN_OR_RETURN(entry.elements, parse_elements(second, body.mu));
  entry.motion = make_motion(body.id, UniverseTime(), compute_state(entry.elements, body.mu));
  return entry;
}

}  // namespace

StatusOr<std::vector<CatalogEntry>> parse_catalog(std::string_view text, std::string_view file_name,
                                                  const Body& body) {
  const std::vector<Line> lines = split_lines(text, file_name);
  if (lines.empty()) return Line{file_name, 1}.make_error("the file has no element sets");
  std::vector<CatalogEntry> entries;
  HashSet<uint32_t> catalog_numbers;
  for (std::span<const Line> remaining = lines; !remaining.empty();) {
    SUBSPACE_ASSIGN_OR_RETURN(CatalogEntry entry, consume_element_set(remaining, body));
    if (catalog_numbers.insert(entry.catalog_number).second) entries.push_back(std::move(entry));
  }
  return entries;
}

StatusOr<std::vector<CatalogEntry>> read_catalog(const std::string& path, const Body& body) {
  std::ifstream file(path);
  std::string text;
  for (std::string line; std::getline(file, line);) text.append(line).push_back('\n');
  if (!file.eof()) {
    return absl::NotFoundError(fmt::format("{}: {}", path, std::generic_category().message(errno)));
  }
  return parse_catalog(text, path, body);
}

}  // namespace subspace
