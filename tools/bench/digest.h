#pragma once

#include "bench/report_json.h"

namespace subspace::bench {

inline constexpr size_t kMaxDigestBytes = 1800;

// The figures by which runs are compared, in descending order of importance. Lines that would
// exceed kMaxDigestBytes are left out. Throws Json::exception if `report` is not a report.
std::string format_digest(const Json& report);

}  // namespace subspace::bench
