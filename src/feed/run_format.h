#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "common/bytes.h"
#include "model/version.h"
#include "model/version_difference.h"

// Versions travel from data nodes to gateways as little-endian records of fixed layout, which both
// ends copy without parsing. A live update travels as its difference from the head instead. The
// peer protocol's version covers this format.

namespace subspace {

enum class RunCause : uint32_t {
  // The head was superseded. There is no version if the write is later than every window.
  kWrite,
  // The vessel meets a scene, or meets it earlier. There may be no versions.
  kContact,
  // With no versions, the vessel does not exist before next_stamp.
  kFetch,
  // A fetch needs the object store, and is answered later. There are no versions.
  kColdFetchNotice,
};

// Precedes the records of successive retained versions of one vessel.
struct RunHeader {
  RunCause cause = RunCause::kWrite;
  uint32_t record_bytes = 0;
  VesselId vessel;
  // The stamp of first_sequence, the time of first contact, or Fetch.start_time.
  UniverseTime time;
  // The stamp of the version after these. If kEndOfTime, the feed will report the next write.
  UniverseTime next_stamp = kEndOfTime;
  // Writes: the first of the versions that were coalesced into this one.
  uint64_t first_sequence = 0;
  // Writes: the log time of first_sequence.
  ClusterTime log_time;
  // Contacts only.
  uint64_t subscription_id = 0;
};

struct VersionHeader {
  Motion get_motion() const {
    return {epoch, position_mm, velocity_um_s, thrust_um_s2, body, is_landed != 0};
  }

  VesselId vessel;
  uint64_t sequence = 0;
  UniverseTime stamp;
  ClusterTime pair_time;
  uint64_t attitude = 0;
  UniverseTime epoch;
  std::array<int64_t, 3> position_mm{};
  std::array<int64_t, 3> velocity_um_s{};
  std::array<int32_t, 3> thrust_um_s2{};
  BodyId body;
  uint32_t payload_size = 0;
  // A v1::WriteKind.
  uint16_t write_kind = 0;
  uint8_t is_landed = 0;
  uint8_t has_attributes = 0;
};

struct EventFields {
  PlayerId actor;
  ClusterTime cluster_time;
  VesselId partner;
  uint64_t partner_sequence = 0;
};

// The parts of a record in their order. An update has no `event`. The views point into the input.
struct VersionRecord {
  VersionHeader header;
  EventFields event;
  std::string_view payload;
  // A v1::VesselAttributes. A write omits those that the version before first_sequence has.
  std::optional<std::string_view> attributes;
};

struct FeedRun {
  RunHeader header;
  // Each version after the first is a record or a difference; see read_difference_flag().
  std::string_view records;
  // In place of records: the update first_sequence, relative to the version before it.
  std::optional<VersionDifference> difference;
};

// It sets header.record_bytes.
void append_run(RunHeader header, std::span<const VersionPtr> versions, bool has_attributes,
                std::string& output);
// `update` must directly follow `base`.
void append_difference_run(const VersionFields& base, const Version& update, ClusterTime log_time,
                           std::string& output);
void append_version_record(const Version& version, bool has_attributes, std::string& output);

// `run` must be empty. Returns false if the input is malformed.
bool read_run(ByteReader& reader, FeedRun& run);
// Sets reader.has_failed() if the input is truncated.
VersionRecord read_version_record(ByteReader& reader);
// Precedes each version of a run but the first. If it returns true, read_difference() reads that
// version, and otherwise read_version_record().
inline bool read_difference_flag(ByteReader& reader) {
  return reader.read_big_endian<uint8_t>() != 0;
}

}  // namespace subspace
