#include "checker/read_back.h"

#include <algorithm>
#include <deque>

#include <fmt/format.h>

#include "checker/bodies.h"
#include "checker/stream_reader.h"
#include "client/client.h"
#include "common/hash_map.h"

namespace subspace::checker {
namespace {

// Longer than the client's own timeout, after which it answers a request itself.
constexpr Duration kProgressTimeout = 10min;
constexpr Duration kStatusInterval = 200ms;
constexpr int kMaxAttempts = 5;

// The vessels and channels that a record mentions.
class Inventory final : public StreamVisitor {
 public:
  void add_vessel(uint64_t vessel_id) {
    if (vessel_id != 0 && vessel_ids_.insert(vessel_id).second) unread_ids.push_back(vessel_id);
  }

  void on_update(const EntryHeader&, const RecordedUpdate& update) override {
    add_vessel(update.vessel_id);
  }

  void on_request(const EntryHeader&, const v1::Request& request) override {
    add_vessel(request.remove().vessel_id());
    if (request.has_send_chat()) add_channel(request.send_chat().channel());
    if (request.has_join_channel()) add_channel(request.join_channel().channel());
    if (request.has_read_chat()) add_channel(request.read_chat().channel());
    for (const auto& imported : request.operator_request().create_vessels().vessels()) {
      latest_time = std::max(latest_time, imported.stamp());
    }
  }

  void on_frame(const EntryHeader&, const RecordedFrame& frame) override {
    latest_time = std::max(latest_time, frame.universe_time);
    if (frame.has_view) {
      for (const VersionDigest& version : frame.view.versions) {
        if (version.attributes_hash != 0) add_vessel(version.vessel_id);
      }
    }
    for (const VersionDigest& version : frame.tracked_versions) add_vessel(version.vessel_id);
    for (const v1::Reply& reply : frame.replies) {
      add_vessel(reply.write().vessel_id());
      add_vessel(reply.vessel().version().vessel_id());
      for (const auto& listed : reply.vessels().vessels()) add_vessel(listed.version().vessel_id());
      for (const uint64_t vessel_id : reply.operator_result().vessel_ids()) add_vessel(vessel_id);
    }
  }

  std::deque<uint64_t> unread_ids;
  HashMap<uint64_t, v1::Channel> channels;
  int64_t latest_time = 0;

 private:
  void add_channel(const v1::Channel& channel) {
    channels.try_emplace(hash_channel(channel), channel);
  }

  HashSet<uint64_t> vessel_ids_;
};

class UniverseReader {
 public:
  UniverseReader(Inventory& inventory, const ClientRuntime& runtime, ClientOptions client_options,
                 const ReadBackOptions& options)
      : inventory_(inventory),
        runtime_(runtime),
        options_(options),
        client_(runtime.loop, runtime.network, std::move(client_options)) {}

  Status read_universe() {
    SUBSPACE_RETURN_IF_ERROR(wait_until_idle());
    for (const auto& [hash, channel] : inventory_.channels) {
      *queue_.emplace_back().mutable_read_chat()->mutable_channel() = channel;
    }
    SUBSPACE_RETURN_IF_ERROR(run_requests());
    if (live_vessel_count_ != universe_.vessel_count()) SUBSPACE_RETURN_IF_ERROR(list_vessels());
    // The cleanup floor is read last, so that it covers every version found missing.
    return read_status();
  }

 private:
  Status read_status() {
    queue_.emplace_back().mutable_get_universe_status();
    return run_requests();
  }

  Status wait_until_idle() {
    const MonotonicTime deadline = runtime_.loop.get_time() + options_.idle_timeout;
    while (true) {
      SUBSPACE_RETURN_IF_ERROR(read_status());
      const bool is_idle = universe_.intent_count() == 0 &&
                           universe_.unconfirmed_message_count() == 0 &&
                           (!options_.waits_for_no_pilots || universe_.piloted_vessel_count() == 0);
      if (is_idle || runtime_.loop.get_time() >= deadline) return absl::OkStatus();
      runtime_.run_until([] { return false; }, kStatusInterval);
    }
  }

  // Finds the vessels whose ids no client has learned.
  Status list_vessels() {
    SUBSPACE_ASSIGN_OR_RETURN(const auto bodies,
                              parse_bodies(client_.get_settings().bodies_toml()));
    const int64_t latest_time = std::max(inventory_.latest_time, universe_.cleanup_floor());
    for (uint32_t body_id = 1; body_id <= bodies.size(); ++body_id) {
      v1::ListVesselsAtTime& request = *queue_.emplace_back().mutable_list_vessels();
      request.mutable_listing()->set_body_id(body_id);
      request.set_time(std::min(latest_time, (kMaxUniverseTime - kDay).value) + kDay.count());
    }
    return run_requests();
  }

  Status run_requests() {
    fill_pipeline();
    while (status_.ok() && pending_count_ > 0) {
      const uint64_t previous_count = reply_count_;
      if (!runtime_.run_until([&] { return reply_count_ != previous_count; }, kProgressTimeout)) {
        return absl::DeadlineExceededError("the read-back received no reply for 10 minutes");
      }
    }
    return status_;
  }

  void fill_pipeline() {
    while (pending_count_ < options_.max_pending_requests) {
      if (queue_.empty()) {
        if (inventory_.unread_ids.empty()) return;
        queue_.emplace_back().mutable_list_versions()->set_vessel_id(inventory_.unread_ids.front());
        inventory_.unread_ids.pop_front();
      }
      send_request(queue_.front(), 1);
      queue_.pop_front();
    }
  }

  void send_request(const v1::OperatorRequest& request, int attempt) {
    v1::Request envelope;
    *envelope.mutable_operator_request() = request;
    ++pending_count_;
    client_.send_in_place(envelope, [this, request, attempt](const v1::Reply& reply) {
      --pending_count_;
      ++reply_count_;
      if (reply.has_error()) {
        handle_error(request, attempt, reply.error());
      } else {
        handle_result(request, reply.operator_result());
      }
      if (status_.ok()) fill_pipeline();
    });
  }

  void handle_error(const v1::OperatorRequest& request, int attempt, const v1::Error& error) {
    // Clients may have named vessels and channels that are invalid or never existed.
    const bool is_absent = error.code() == v1::NOT_FOUND || error.code() == v1::INVALID_ARGUMENT ||
                           error.code() == v1::LIMIT_EXCEEDED;
    if (is_absent && (request.has_list_versions() || request.has_read_chat())) return;
    if (attempt < kMaxAttempts && client_.is_connected()) {
      send_request(request, attempt + 1);
      return;
    }
    status_.Update(absl::UnavailableError(
        fmt::format("read-back request {{{}}} failed with {}: {}", request.ShortDebugString(),
                    v1::ErrorCode_Name(error.code()), error.message())));
  }

  void handle_result(const v1::OperatorRequest& request, const v1::OperatorResult& result) {
    if (result.has_universe_status()) universe_ = result.universe_status();
    if (!result.versions().empty()) {
      for (const auto& version : result.versions()) inventory_.add_vessel(version.partner_id());
      const v1::VesselVersion& last = *result.versions().rbegin();
      if (result.has_more_versions()) {
        queue_.emplace_back(request).mutable_list_versions()->set_after_sequence(last.sequence());
      } else if (last.write_kind() != v1::WRITE_KIND_REMOVE) {
        ++live_vessel_count_;
      }
    }
    if (const v1::ChatResult& chat = result.chat(); !chat.messages().empty()) {
      const uint64_t last_sequence = chat.messages().rbegin()->sequence();
      if (last_sequence < chat.sequence()) {
        queue_.emplace_back(request).mutable_read_chat()->set_after_sequence(last_sequence);
      }
    }
    const v1::VesselPage& page = result.vessels();
    for (const auto& listed : page.vessels()) inventory_.add_vessel(listed.version().vessel_id());
    if (page.next_after_vessel_id() != 0) {
      v1::ListVesselsAtTime& next = *queue_.emplace_back(request).mutable_list_vessels();
      next.mutable_listing()->set_after_vessel_id(page.next_after_vessel_id());
    }
  }

  Inventory& inventory_;
  const ClientRuntime& runtime_;
  const ReadBackOptions& options_;
  std::deque<v1::OperatorRequest> queue_;
  size_t pending_count_ = 0;
  uint64_t reply_count_ = 0;
  uint64_t live_vessel_count_ = 0;
  v1::UniverseStatus universe_;
  Status status_;
  Client client_;
};

}  // namespace

Status read_back(const Record& record, Recorder& recorder, const ClientRuntime& runtime,
                 ClientOptions operator_options, const ReadBackOptions& options) {
  Inventory inventory;
  for (const Stream& stream : record) SUBSPACE_RETURN_IF_ERROR(read_stream(stream, inventory));
  operator_options.observer = recorder.add_read_back_observer();
  return UniverseReader(inventory, runtime, std::move(operator_options), options).read_universe();
}

Status read_back(const std::filesystem::path& directory, const ClientRuntime& runtime,
                 ClientOptions operator_options, const ReadBackOptions& options) {
  SUBSPACE_ASSIGN_OR_RETURN(const auto recorder, Recorder::open(directory, "read-back"));
  SUBSPACE_ASSIGN_OR_RETURN(const Record record, open_record(directory));
  SUBSPACE_RETURN_IF_ERROR(
      read_back(record, *recorder, runtime, std::move(operator_options), options));
  return recorder->flush();
}

}  // namespace subspace::checker
