#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "common/status.h"
#include "orbit/elements.h"
#include "orbit/solar_system.h"

namespace subspace {

struct CatalogEntry {
  uint32_t catalog_number = 0;
  // The catalog number in decimal if the element set has no name.
  std::string name;
  OrbitalElements elements;
  // `elements` as a two-body orbit at universe time 0.
  Motion motion;
};

// Parses element sets (TLE, or OMM as CSV or JSON) as orbits around `body`, in file order. Of the
// sets with one catalog number, the first is kept. Errors start with `file_name` and a position.
StatusOr<std::vector<CatalogEntry>> parse_catalog(std::string_view text, std::string_view file_name,
                                                  const Body& body);

// Reads and parses the file at `path`. It blocks, and is meant for command-line tools.
StatusOr<std::vector<CatalogEntry>> read_catalog(const std::string& path, const Body& body);

}  // namespace subspace
