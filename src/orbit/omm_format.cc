#include <algorithm>
#include <array>

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/core.h>
#include <boost/spirit/home/x3.hpp>
#include <nlohmann/json.hpp>

#include "orbit/element_set.h"

namespace subspace {
namespace {

using Row = std::vector<std::string>;

constexpr auto kOmmFields = std::to_array<std::pair<const char*, std::string ElementSet::*>>({
    {"OBJECT_NAME", &ElementSet::name},
    {"NORAD_CAT_ID", &ElementSet::catalog_number},
    {"MEAN_MOTION", &ElementSet::mean_motion},
    {"ECCENTRICITY", &ElementSet::eccentricity},
    {"INCLINATION", &ElementSet::inclination},
    {"RA_OF_ASC_NODE", &ElementSet::ascending_node},
    {"ARG_OF_PERICENTER", &ElementSet::periapsis_argument},
    {"MEAN_ANOMALY", &ElementSet::mean_anomaly},
});

// The offset of a keyword that every OMM has, or npos. A title may mention others in prose.
size_t find_omm_keyword(std::string_view text) {
  const std::string keywords =
      absl::StrReplaceAll(absl::AsciiStrToUpper({text.data(), text.size()}), {{" ", "_"}});
  const size_t offset = keywords.find("RA_OF_ASC_NODE");
  return offset != std::string::npos ? offset : keywords.find("ECCENTRICITY");
}

// `keywords` and `values` have the same size.
StatusOr<ElementSet> select_fields(const Row& keywords, const Row& values, std::string location) {
  ElementSet set{.location = std::move(location)};
  for (const auto& [keyword, field] : kOmmFields) {
    const auto count = std::ranges::count(keywords, keyword);
    if (count == 1) {
      set.*field = values[std::ranges::find(keywords, keyword) - keywords.begin()];
      absl::StripAsciiWhitespace(&(set.*field));
    } else if (count > 1 || field != &ElementSet::name) {
      return make_catalog_error(
          set.location, fmt::format("{} is {}", keyword, count == 0 ? "missing" : "repeated"));
    }
  }
  return set;
}

// Removes one record of RFC 4180 from the front of `text`. Returns false if it is malformed.
bool consume_row(std::string_view& text, char delimiter, Row& row) {
  namespace x3 = boost::spirit::x3;
  const auto padding = *x3::lit(' ');
  const auto quoted = x3::rule<class Quoted, std::string>() =
      '"' >> *(~x3::char_('"') | '"' >> x3::char_('"')) >> '"';
  const auto unquoted = x3::rule<class Unquoted, std::string>() =
      !x3::lit('"') >> *(~x3::char_('\n') - delimiter);
  const auto field = x3::rule<class Field, std::string>() =
      padding >> (quoted | unquoted) >> padding;
  auto position = text.begin();
  if (!x3::parse(position, text.end(), field % delimiter >> ('\n' | x3::eoi), row)) return false;
  text = {position, text.end()};
  for (std::string& value : row) absl::StripAsciiWhitespace(&value);
  return true;
}

StatusOr<ElementSet> parse_row(const Row& header, Row row, char delimiter, std::string location) {
  if (row.size() != header.size()) {
    return make_catalog_error(location, fmt::format("the row has {} fields, but the header has {}",
                                                    row.size(), header.size()));
  }
  // A spreadsheet that writes decimal commas uses another delimiter. No element reaches 1,000, so a
  // comma is never a thousands separator.
  for (size_t index = 0; delimiter != ',' && index < row.size(); ++index) {
    if (header[index] != "OBJECT_NAME" && header[index] != "NORAD_CAT_ID") {
      std::ranges::replace(row[index], ',', '.');
    }
  }
  return select_fields(header, row, std::move(location));
}

// The header is the line that holds `keyword_offset`. Lines above it are titles.
StatusOr<ElementSets> parse_omm_csv(std::string_view text, std::string_view file_name,
                                    size_t keyword_offset) {
  const size_t header_offset = text.rfind('\n', keyword_offset) + 1;
  size_t line_number = std::ranges::count(text.substr(0, header_offset), '\n') + 1;
  text.remove_prefix(header_offset);
  const size_t delimiter_offset = text.substr(0, text.find('\n')).find_first_of(",;\t|");
  if (delimiter_offset == std::string_view::npos) {
    return make_catalog_error(format_line_location(file_name, line_number),
                              "an OMM catalog must be CSV or JSON, not XML or KVN");
  }
  const char delimiter = text[delimiter_offset];
  Row header;
  ElementSets sets;
  while (!text.empty()) {
    if (text.starts_with("# ") || text.starts_with("```")) {
      text.remove_prefix(std::min(text.find('\n'), text.size() - 1) + 1);
      ++line_number;
      continue;
    }
    std::string location = format_line_location(file_name, line_number);
    const auto row_start = text.begin();
    Row row;
    if (!consume_row(text, delimiter, row)) {
      return make_catalog_error(
          location, header.empty() ? "expected a CSV header, or JSON from the file's start"
                                   : "a quoted field is malformed");
    }
    line_number += std::count(row_start, text.begin(), '\n');
    Row keywords;
    for (const std::string& value : row) {
      keywords.push_back(absl::StrReplaceAll(absl::AsciiStrToUpper(value), {{" ", "_"}}));
    }
    // Concatenated downloads repeat the header.
    if (header.empty() || keywords == header) {
      header = std::move(keywords);
    } else if (!std::ranges::all_of(row, &std::string::empty)) {
      SUBSPACE_ASSIGN_OR_RETURN(sets.emplace_back(),
                                parse_row(header, std::move(row), delimiter, std::move(location)));
    }
  }
  return sets;
}

StatusOr<ElementSets> parse_omm_json(std::string_view text, std::string_view file_name) {
  nlohmann::json records;
  try {
    records = nlohmann::json::parse(text);
  } catch (const nlohmann::json::exception& error) {
    return make_catalog_error(file_name, error.what());
  }
  if (records.is_object()) {
    if (std::ranges::any_of(records, &nlohmann::json::is_structured)) {
      return make_catalog_error(
          file_name, "an OMM catalog in JSON must be an array of records, or one record");
    }
    records = nlohmann::json::array({records});
  }
  ElementSets sets;
  for (const nlohmann::json& record : records) {
    Row keywords;
    Row values;
    for (const auto& [keyword, value] : record.items()) {
      if (!value.is_string() && !value.is_number()) continue;
      keywords.push_back(absl::AsciiStrToUpper(keyword));
      // Space-Track quotes its numbers.
      values.push_back(value.is_string() ? value.get<std::string>() : value.dump());
    }
    const std::string location = fmt::format("{}: record {}", file_name, sets.size() + 1);
    SUBSPACE_ASSIGN_OR_RETURN(sets.emplace_back(), select_fields(keywords, values, location));
  }
  return sets;
}

}  // namespace

bool is_omm(std::string_view text) { return find_omm_keyword(text) != std::string_view::npos; }

StatusOr<ElementSets> parse_omm(std::string_view text, std::string_view file_name) {
  const char first_character = text[text.find_first_not_of(" \t\n")];
  if (first_character == '[' || first_character == '{') return parse_omm_json(text, file_name);
  return parse_omm_csv(text, file_name, find_omm_keyword(text));
}

}  // namespace subspace
