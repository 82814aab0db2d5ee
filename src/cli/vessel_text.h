#pragma once

#include <string>

#include "subspace/v1/operator.pb.h"

// Vessels and their versions as text for a terminal.

namespace subspace {

std::string format_write_kind(const v1::VesselVersion& version);
std::string format_actor(const v1::VesselVersion& event);
std::string format_versions(const v1::OperatorResult& result);
std::string format_vessels(const v1::OperatorResult& result);

}  // namespace subspace
