#pragma once

#include <optional>
#include <vector>

#include "checker/digest.h"
#include "checker/record.h"
#include "common/time.h"
#include "subspace/v1/frame.pb.h"

namespace subspace::checker {

struct EntryHeader {
  // Within the stream.
  uint32_t connection_index = 0;
  MonotonicTime real_time;
};

struct RecordedUpdate {
  uint64_t request_id = 0;
  uint64_t vessel_id = 0;
  int64_t stamp = 0;
  uint64_t expected_sequence = 0;
  uint32_t state_hash = 0;
  Motion motion;
  // Null without legs. The reader's is valid during on_update() only.
  const v1::FlightPlan* plan = nullptr;
};

// What a view owes: the values of a v1::ViewDegradation, or else the usual ones.
struct ViewQuality {
  Milliseconds far_lag{};
  uint64_t near_set_size = 0;
  uint64_t max_view_size = 0;
};

struct RecordedView {
  v1::ViewStatus status = v1::VIEW_STATUS_INCOMPLETE;
  bool is_landing = false;
  v1::Focus focus;
  std::optional<uint32_t> cut_distance_m;
  std::optional<ViewQuality> degradation;
  std::vector<VersionDigest> versions;
  std::vector<uint64_t> left_vessel_ids;
};

struct UpdateAcknowledgement {
  uint64_t request_id = 0;
  uint64_t sequence = 0;
};

// A v1::ServerFrame. Its messages are in Form::kCompact.
struct RecordedFrame {
  int64_t universe_time = 0;
  std::optional<v1::Welcome> welcome;
  std::optional<v1::Clock> clock;
  bool has_view = false;
  RecordedView view;
  std::vector<VersionDigest> tracked_versions;
  std::vector<VersionDigest> retained_updates;
  std::vector<UpdateAcknowledgement> acknowledgements;
  std::vector<v1::Reply> replies;
  std::vector<ChatDigest> chat_messages;
  std::vector<ChatDigest> chat_redactions;
  std::optional<v1::Error> disconnect;
};

// Arguments are valid during the call only.
class StreamVisitor {
 public:
  virtual ~StreamVisitor() = default;

  virtual void on_login(const EntryHeader&, const v1::Login&, bool /*is_read_back*/) {}
  virtual void on_update(const EntryHeader&, const RecordedUpdate&) {}
  virtual void on_request(const EntryHeader&, const v1::Request&) {}
  virtual void on_frame(const EntryHeader&, const RecordedFrame&) {}
};

// Visits the entries in order, up to the first malformed one.
Status read_stream(const Stream& stream, StreamVisitor& visitor);

}  // namespace subspace::checker
