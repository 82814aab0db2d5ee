#pragma once

#include "client/client_listener.h"
#include "subspace/core/core.pb.h"

namespace subspace {

// Turns the listener's calls into the events of an Output.
class EventRecorder final : public ClientListener {
 public:
  EventRecorder(core::Output& output, bool reports_all_versions)
      : output_(output), reports_all_versions_(reports_all_versions) {}

  void on_welcome(const v1::Welcome& welcome) override { *add_event().mutable_welcome() = welcome; }
  void on_epoch_change() override { add_event().set_epoch_change(true); }
  void on_settings_change(const v1::Settings& settings) override {
    *add_event().mutable_settings_change() = settings;
  }
  void on_clock_change(const Clock& clock) override {
    encode_clock(clock, *add_event().mutable_clock_change());
  }
  // Decoding every update again would cost a binding more than all the rest of a frame.
  void on_view_update(const v1::ViewUpdate& update) override {
    v1::ViewUpdate& event = *add_event().mutable_view_update();
    event.set_status(update.status());
    event.set_is_landing(update.is_landing());
    if (update.has_focus()) *event.mutable_focus() = update.focus();
    if (update.has_cut_distance_m()) event.set_cut_distance_m(update.cut_distance_m());
    if (update.has_degradation()) *event.mutable_degradation() = update.degradation();
    *event.mutable_left_vessel_ids() = update.left_vessel_ids();
    for (const v1::VesselVersion& version : update.versions()) {
      if (reports_all_versions_ || version.has_attributes()) *event.add_versions() = version;
    }
  }
  void on_tracked_version(const v1::VesselVersion& version) override {
    *add_event().mutable_tracked_version() = version;
  }
  void on_chat_message(const v1::ChatMessage& message) override {
    *add_event().mutable_chat_message() = message;
  }
  void on_chat_redaction(const v1::ChatMessage& message) override {
    *add_event().mutable_chat_redaction() = message;
  }
  void on_channel_error(const v1::Channel& channel, const v1::Error& error) override {
    core::ChannelError& event = *add_event().mutable_channel_error();
    *event.mutable_channel() = channel;
    *event.mutable_error() = error;
  }
  void on_tracking_error(const v1::Error& error) override {
    *add_event().mutable_tracking_error() = error;
  }
  void on_connection_lost(const v1::Error& error) override {
    *add_event().mutable_connection_lost() = error;
  }
  void on_close(const v1::Error& error) override { *add_event().mutable_close() = error; }

  void on_reply(uint32_t tag, const v1::Reply& reply) {
    core::Event& event = add_event();
    event.set_request_id(reply.request_id());
    (*event.mutable_reply() = reply).set_request_id(tag);
  }
  void on_token_request() { add_event().set_token_request(true); }

 private:
  core::Event& add_event() { return *output_.add_events(); }

  core::Output& output_;
  const bool reports_all_versions_;
};

}  // namespace subspace
