#pragma once

#include <string>

#include "subspace/v1/operator.pb.h"

// Vessels and their versions as text for a terminal.

namespace subspace {

std::string format_write_kind(const v1::VesselVersion& version);
std::string format_actor(const v1::VesselVersion& event);
std::string format_versions(const v1::OperatorResult& result);
std::string format_vessels(const v1::OperatorResult& result);
// A blank line and a table of the modules of the first vessel, or nothing if it has none.
std::string format_modules(const v1::OperatorResult& result);
// As "<good>=<quantity>,...".
std::string format_goods(const google::protobuf::RepeatedPtrField<v1::Goods>& list);

}  // namespace subspace
