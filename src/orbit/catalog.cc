#include "orbit/catalog.h"

#include <cerrno>
#include <cstring>
#include <fstream>
#include <system_error>

#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <boost/locale/encoding_utf.hpp>

#include "common/hash_map.h"
#include "orbit/element_set.h"
#include "orbit/elementary.h"
#include "orbit/propagation.h"

namespace subspace {
namespace {

Status check_encoding(const std::string& text, std::string_view file_name) {
  size_t line_number = 0;
  for (const absl::string_view line : absl::StrSplit(text, '\n')) {
    ++line_number;
    // The conversion drops invalid sequences.
    if (boost::locale::conv::utf_to_utf<char>(line.begin(), line.end()) == line) continue;
    return make_catalog_error(format_line_location(file_name, line_number),
                              "the line is not valid UTF-8");
  }
  return absl::OkStatus();
}

// A redirection in Windows PowerShell writes UTF-16, little-endian.
StatusOr<std::string> decode_text(std::string_view bytes, std::string_view file_name) {
  if (bytes.starts_with("\x1f\x8b") || bytes.starts_with("PK\x03\x04")) {
    return make_catalog_error(file_name,
                              "the file is a gzip or ZIP archive; unpack it, or save it as text");
  }
  if (!bytes.starts_with("\xff\xfe")) return std::string(bytes);
  std::u16string units(bytes.size() / 2, u'\0');
  std::memcpy(units.data(), bytes.data(), 2 * units.size());
  return boost::locale::conv::utf_to_utf<char>(units);
}

// Newton's method, because std::cbrt is not the same on every machine.
double compute_cube_root(double value) {
  for (double root = 1 + std::sqrt(value);;) {
    const double next = (2 * root + value / (root * root)) / 3;
    if (next >= root) return root;
    root = next;
  }
}

StatusOr<OrbitalElements> parse_elements(const ElementSet& set, double mu) {
  Status status;
  const auto parse_number = [&](const char* name, const std::string& field, double minimum,
                                double maximum) {
    double value = 0;
    if (absl::SimpleAtod(field, &value) && minimum <= value && value <= maximum) return value;
    status.Update(make_catalog_error(
        set.location,
        fmt::format("{} \"{}\" is not a number from {} to {}", name, field, minimum, maximum)));
    return minimum;
  };
  OrbitalElements elements;
  elements.inclination_deg = parse_number("inclination", set.inclination, 0, 180);
  elements.ascending_node_deg = parse_number("ascending node", set.ascending_node, 0, 360);
  elements.eccentricity = parse_number("eccentricity", set.eccentricity, 0, kMaxEccentricity);
  elements.periapsis_argument_deg =
      parse_number("periapsis argument", set.periapsis_argument, 0, 360);
  elements.mean_anomaly_deg = parse_number("mean anomaly", set.mean_anomaly, 0, 360);
  const double turns_per_day = parse_number("mean motion", set.mean_motion, 1e-8, 100);
  SUBSPACE_RETURN_IF_ERROR(status);
  const double mean_motion = kTwoPi * turns_per_day / to_seconds(kDay);
  elements.semi_major_axis_m = compute_cube_root(mu / (mean_motion * mean_motion));
  return elements;
}

StatusOr<CatalogEntry> make_entry(const ElementSet& set, const Body& body) {
  CatalogEntry entry;
  if (!absl::SimpleAtoi(absl::StripSuffix(set.catalog_number, ".0"), &entry.catalog_number)) {
    return make_catalog_error(set.location,
                              fmt::format("catalog number \"{}\" is not an integer from 0 to {}",
                                          set.catalog_number, UINT32_MAX));
  }
  entry.name = set.name.empty() ? std::to_string(entry.catalog_number) : set.name;
  SUBSPACE_ASSIGN_OR_RETURN(entry.elements, parse_elements(set, body.mu));
  entry.motion = make_motion(body.id, UniverseTime(), compute_state(entry.elements, body.mu));
  return entry;
}

}  // namespace

Status make_catalog_error(std::string_view location, std::string_view cause) {
  return absl::InvalidArgumentError(fmt::format("{}: {}", location, cause));
}

std::string format_line_location(std::string_view file_name, size_t line_number) {
  return fmt::format("{}:{}", file_name, line_number);
}

StatusOr<std::vector<CatalogEntry>> parse_catalog(std::string_view text, std::string_view file_name,
                                                  const Body& body) {
  SUBSPACE_ASSIGN_OR_RETURN(const std::string utf8_text, decode_text(text, file_name));
  const std::string content =
      absl::StrReplaceAll(utf8_text, {{"\ufeff", ""}, {"\r\n", "\n"}, {"\r", "\n"}});
  SUBSPACE_RETURN_IF_ERROR(check_encoding(content, file_name));
  // The prose around a TLE may hold an OMM keyword, and an OMM record may hold a TLE.
  StatusOr<ElementSets> sets = parse_tle(content, file_name);
  if ((!sets.ok() || sets->empty()) && is_omm(content)) {
    StatusOr<ElementSets> omm_sets = parse_omm(content, file_name);
    if (sets.ok() || omm_sets.ok()) sets = std::move(omm_sets);
  }
  SUBSPACE_RETURN_IF_ERROR(sets.status());
  if (sets->empty()) {
    return make_catalog_error(format_line_location(file_name, 1), "the file has no element sets");
  }
  std::vector<CatalogEntry> entries;
  HashSet<uint32_t> catalog_numbers;
  for (const ElementSet& set : *sets) {
    SUBSPACE_ASSIGN_OR_RETURN(CatalogEntry entry, make_entry(set, body));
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
