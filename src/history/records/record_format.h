#pragma once

#include <string>
#include <string_view>

#include "common/bytes.h"
#include "common/status.h"
#include "history/records/keys.h"
#include "index/tube_format.h"

namespace subspace {

// Parts that the stored values of history have in common.

// A value that holds only the format version.
std::string begin_record();
// Checks the format version, and returns a reader for the rest.
StatusOr<ByteReader> open_record(std::string_view record, std::string_view record_name);
Status make_malformed_error(std::string_view record_name, VesselId vessel);

void append_time(std::string& output, UniverseTime time);
UniverseTime read_time(ByteReader& reader);
void append_position(std::string& output, VersionPosition position, VersionPosition base = {});
VersionPosition read_position(ByteReader& reader, VersionPosition base = {});

}  // namespace subspace
