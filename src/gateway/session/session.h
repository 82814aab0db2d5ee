#pragma once

#include <cstddef>
#include <optional>
#include <span>
#include <string>

#include "gateway/routing/affinity.h"
#include "model/vessel_update.h"
#include "subspace/v1/frame.pb.h"

namespace subspace {

// The state of an authenticated connection: a player's or an operator's.
class Session {
 public:
  virtual ~Session() = default;

  // Called only after the Welcome.
  virtual void handle_frame(const v1::ClientFrame& frame) = 0;
  // Replaces handle_frame() for a player's frame that holds only updates.
  virtual void handle_updates(std::span<const UpdateRequest> /*requests*/, MonotonicTime /*now*/) {}
  // More bytes of an incomplete frame have arrived.
  virtual void on_partial_frame() {}
  // Such a warp ends unless the client's bytes keep arriving.
  virtual bool has_open_ended_warp() const { return false; }
  // Precedes handle_frame() for a frame of several kilobytes or more.
  virtual void on_large_frame(size_t /*byte_count*/) {}
  virtual size_t get_unanswered_count() const = 0;
  // Empty if no node would serve this session better than another now.
  virtual std::optional<Affinity> find_affinity() const { return std::nullopt; }

  // A hint that handle_updates() follows, with level 0 and then 1.
  virtual void prefetch_update_state(int /*level*/) const {}
  // A hint that a frame is written soon.
  virtual void prefetch_frame_state() const {}
  virtual void prefetch_view_state(int /*level*/) const {}
  // Appends the fields that every frame after the Welcome needs.
  virtual void append_clock_fields(std::string& /*frame*/) {}
  // Appends the output that can coalesce or wait. It is not called while the client is slow.
  virtual void append_stream_fields(std::string& /*frame*/) {}
  // Replaces it in all other frames after the Welcome, and says what that output lacks.
  virtual void append_status_fields(std::string& /*frame*/) {}

  virtual void on_settings_changed(const v1::Settings& /*previous*/) {}
  // The client has been silent for login_timeout_ms.
  virtual void on_login_timeout() {}
};

}  // namespace subspace
