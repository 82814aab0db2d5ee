#include "checker/read_back.h"

#include <algorithm>
#include <deque>

#include <fmt/format.h>

#include "checker/bodies.h"
#include "checker/inventory.h"
#include "checker/parallel.h"
#include "client/client.h"

namespace subspace::checker {
namespace {

// Longer than the client's own timeout, after which it answers a request itself.
constexpr Duration kProgressTimeout = 10min;
constexpr Duration kStatusInterval = 200ms;
constexpr int kMaxAttempts = 5;

class UniverseReader {
 public:
  UniverseReader(Inventory& inventory, const ClientRuntime& runtime, ClientOptions client_options,
                 const ReadBackOptions& options)
      : inventory_(inventory),
        runtime_(runtime),
        options_(options),
        client_(runtime.loop, runtime.network, std::move(client_options)) {}

  // Reads until the inventory is empty. Other readers may share the work.
  Status read_inventory() {
    is_reading_inventory_ = true;
    return run_requests();
  }

  // `live_vessel_count` is the sum over all readers.
  Status finish_read_back(uint64_t live_vessel_count) {
    // Logins that expire meanwhile send messages, and so do the other parts of a run.
    SUBSPACE_RETURN_IF_ERROR(wait_until_idle());
    if (live_vessel_count == universe_.vessel_count() || options_.part_count > 1)
      return absl::OkStatus();
    SUBSPACE_RETURN_IF_ERROR(list_vessels());
    // The cleanup floor is read last, so that it covers every version found missing.
    return read_status();
  }

  uint64_t get_live_vessel_count() const { return live_vessel_count_; }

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

 private:
  Status read_status() {
    queue_.emplace_back().mutable_get_universe_status();
    return run_requests();
  }

  // Finds the vessels whose ids no client has learned.
  Status list_vessels() {
    SUBSPACE_ASSIGN_OR_RETURN(const auto bodies,
                              parse_bodies(client_.get_settings().bodies_toml()));
    const int64_t latest_time = std::max(inventory_.get_latest_time(), universe_.cleanup_floor());
    for (uint32_t body_id = 1; body_id <= bodies.size(); ++body_id) {
      v1::ListVesselsAtTime& request = *queue_.emplace_back().mutable_list_vessels();
      request.mutable_listing()->set_body_id(body_id);
      request.set_time(std::min(latest_time, (kMaxUniverseTime - kDay).value) + kDay.count());
    }
    return read_inventory();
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
        auto request = is_reading_inventory_ ? inventory_.take_request() : std::nullopt;
        if (!request) return;
        queue_.push_back(*std::move(request));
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
      inventory_.get_definitions().add_page(result, client_.get_settings().shard_count());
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
  bool is_reading_inventory_ = false;
  size_t pending_count_ = 0;
  uint64_t reply_count_ = 0;
  uint64_t live_vessel_count_ = 0;
  v1::UniverseStatus universe_;
  Status status_;
  Client client_;
};

// Passes `read` a reader with a connection and a stream of its own.
Status read_into_stream(const std::filesystem::path& directory, size_t stream_index,
                        const ConnectionFactory& make_connection, Inventory& inventory,
                        const ReadBackOptions& options,
                        const std::function<Status(UniverseReader&)>& read) {
  SUBSPACE_ASSIGN_OR_RETURN(
      const auto recorder,
      Recorder::open(directory, fmt::format("read-back{}-{}", options.part_index + 1, stream_index),
                     options.clock));
  SUBSPACE_ASSIGN_OR_RETURN(OperatorConnection connection, make_connection());
  connection.options.observer = recorder->add_read_back_observer();
  UniverseReader reader(inventory, connection.runtime, std::move(connection.options), options);
  SUBSPACE_RETURN_IF_ERROR(read(reader));
  return recorder->flush();
}

}  // namespace

Status read_back(const Record& record, Recorder& recorder, const ClientRuntime& runtime,
                 ClientOptions operator_options, const PlayerOptionsFactory& make_player_options,
                 const ReadBackOptions& options) {
  Inventory inventory;
  SUBSPACE_RETURN_IF_ERROR(inventory.add_record(record, 1));
  operator_options.observer = recorder.add_read_back_observer();
  UniverseReader reader(inventory, runtime, operator_options, options);
  SUBSPACE_RETURN_IF_ERROR(reader.wait_until_idle());
  SUBSPACE_RETURN_IF_ERROR(reader.read_inventory());
  SUBSPACE_RETURN_IF_ERROR(reader.finish_read_back(reader.get_live_vessel_count()));
  operator_options.observer = nullptr;
  return verify_definitions(inventory.get_definitions(), runtime, std::move(operator_options),
                            make_player_options);
}

Status read_back(const std::filesystem::path& directory, const ConnectionFactory& make_connection,
                 const PlayerOptionsFactory& make_player_options, size_t thread_count,
                 const ReadBackOptions& options) {
  SUBSPACE_ASSIGN_OR_RETURN(const Record record, open_record(directory));
  Inventory inventory;
  SUBSPACE_RETURN_IF_ERROR(inventory.add_record(record, thread_count));
  std::atomic<size_t> stream_count = 0;
  const auto run_reader = [&](const std::function<Status(UniverseReader&)>& read) {
    return read_into_stream(directory, stream_count++, make_connection, inventory, options, read);
  };
  SUBSPACE_RETURN_IF_ERROR(run_reader(&UniverseReader::wait_until_idle));

  const auto run_in_parallel = [&](const std::function<Status(size_t)>& run_part) {
    std::vector<Status> statuses(thread_count);
    run_on_threads(thread_count, thread_count,
                   [&](size_t index, size_t) { statuses[index] = run_part(index); });
    for (const Status& status : statuses) SUBSPACE_RETURN_IF_ERROR(status);
    return absl::OkStatus();
  };
  std::atomic<uint64_t> live_vessel_count = 0;
  SUBSPACE_RETURN_IF_ERROR(run_in_parallel([&](size_t) {
    return run_reader([&](UniverseReader& reader) {
      Status status = reader.read_inventory();
      live_vessel_count += reader.get_live_vessel_count();
      return status;
    });
  }));
  SUBSPACE_RETURN_IF_ERROR(run_reader(
      [&](UniverseReader& reader) { return reader.finish_read_back(live_vessel_count); }));
  SUBSPACE_RETURN_IF_ERROR(options.wait_for_other_parts());
  return run_in_parallel([&](size_t index) -> Status {
    SUBSPACE_ASSIGN_OR_RETURN(const OperatorConnection connection, make_connection());
    return verify_definitions(inventory.get_definitions(), connection.runtime, connection.options,
                              make_player_options, index * options.part_count + options.part_index,
                              thread_count * options.part_count);
  });
}

}  // namespace subspace::checker
