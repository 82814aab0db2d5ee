#pragma once

#include <cstdint>
#include <string_view>

#include "model/clock.h"
#include "subspace/v1/frame.pb.h"

namespace subspace {

// What an application is told, in the order of the fields of v1::ServerFrame. Arguments are valid
// during the call only. A method may call the client, but not destroy it.
class ClientListener {
 public:
  virtual ~ClientListener() = default;

  // Once per connection. Unless is_resumed is set, the player pilots no vessel.
  virtual void on_welcome(const v1::Welcome&) {}
  // The universe was restored from a backup: discard all that is known about it. The client has
  // failed its unanswered requests, and on_welcome() follows.
  virtual void on_epoch_change() {}
  // An operator has changed the settings during this connection.
  virtual void on_settings_change(const v1::Settings&) {}
  virtual void on_clock_change(const Clock&) {}
  virtual void on_view_update(const v1::ViewUpdate&) {}
  virtual void on_tracked_version(const v1::VesselVersion&) {}
  // Each message of a joined channel once and in order, across reconnections too.
  virtual void on_chat_message(const v1::ChatMessage&) {}
  virtual void on_chat_redaction(const v1::ChatMessage&) {}
  // A reconnection could not resume a channel. After NOT_FOUND, delivery continues past messages
  // that have expired; after any other code the channel is no longer joined.
  virtual void on_channel_error(const v1::Channel&, const v1::Error&) {}
  // A reconnection could not restore the tracking, so no vessel is tracked any more.
  virtual void on_tracking_error(const v1::Error&) {}
  // The client is reconnecting by itself.
  virtual void on_connection_lost(const v1::Error&) {}
  // The last call. The code is ERROR_CODE_UNSPECIFIED after a Logout or Client::close().
  virtual void on_close(const v1::Error&) {}
};

// Sees a client's traffic, retries included, before the client acts on it. It must not change the
// client. `connection_number` counts from 1; two connections overlap while the client moves.
class ClientObserver {
 public:
  virtual ~ClientObserver() = default;

  virtual void on_connection_open(uint64_t connection_number, std::string_view address) = 0;
  virtual void on_frame_sent(uint64_t connection_number, const v1::ClientFrame& frame,
                             std::string_view bytes) = 0;
  // `frame` is `bytes` with its differences decoded into versions.
  virtual void on_frame_received(uint64_t connection_number, const v1::ServerFrame& frame,
                                 std::string_view bytes) = 0;
  // The code is ERROR_CODE_UNSPECIFIED if nothing failed.
  virtual void on_connection_close(uint64_t connection_number, const v1::Error& reason) = 0;
};

}  // namespace subspace
