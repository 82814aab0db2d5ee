#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "common/status.h"

// The syntax of each catalog format. catalog.cc interprets the fields.

namespace subspace {

// The fields of one element set, as text.
struct ElementSet {
  // What an error about the set starts with, such as "<file_name>:<line>".
  std::string location;
  std::string name;
  std::string catalog_number;
  // In revolutions per day.
  std::string mean_motion;
  std::string eccentricity;
  // Angles are in degrees.
  std::string inclination;
  std::string ascending_node;
  std::string periapsis_argument;
  std::string mean_anomaly;
};

using ElementSets = std::vector<ElementSet>;

Status make_catalog_error(std::string_view location, std::string_view cause);
std::string format_line_location(std::string_view file_name, size_t line_number);

// In all of these, `text` is valid UTF-8 and its lines end with '\n'.

StatusOr<ElementSets> parse_tle(std::string_view text, std::string_view file_name);

// Orbit Mean-Elements Messages (OMM), as CelesTrak and Space-Track publish them.
bool is_omm(std::string_view text);
StatusOr<ElementSets> parse_omm(std::string_view text, std::string_view file_name);

}  // namespace subspace
