#pragma once

#include <functional>
#include <optional>

#include "bench/bot_network.h"
#include "bench/cluster_time_estimator.h"
#include "bench/impaired_connection.h"
#include "bench/meter.h"
#include "bench/plan.h"
#include "bench/view_decoder.h"
#include "bench/write_gap.h"
#include "client/client.h"
#include "common/prefetch.h"

namespace subspace::bench {

struct ClusterAccess;

// What the bots of one worker share.
struct BotEnvironment {
  EventLoop& loop;
  const Plan& plan;
  const ImportedIds& ids;
  const ClusterAccess& access;
  const SharedState& shared;
  DecodingWorkspace& decoding;
  ZipfDistribution station_distribution;
  ClusterTimeEstimator cluster_time;
  // PartClock::offset. A send time that other bots read includes it.
  Duration clock_offset{};
  // By cohort index.
  std::vector<Impairment> impairments;
  // Of the universe's settings, which each client holds in memory of its own.
  size_t near_set_size = 0;
  Milliseconds exact_retention{};
  // Reused, so that building an update allocates nothing.
  v1::Request update_request;
  // False once the server has refused GetViewDefinitions, as the releases up to 3f07c25 do.
  bool has_definition_batches = true;
  // Set when the measurement ends. Bots then only wait for what is outstanding.
  bool is_stopping = false;
};

// One bot's identity and client, and the timing of its requests. It outlives each login, and the
// loop must not run after its destruction.
class Session {
 public:
  Session(BotEnvironment& environment, const BotPlan& bot, Meter& meter, BotNetwork& network);

  BotEnvironment& get_environment() const { return environment_; }
  const Plan& get_plan() const { return environment_.plan; }
  const BotPlan& get_bot() const { return bot_; }
  const Cohort& get_cohort() const { return get_plan().scenario.cohorts[bot_.cohort_index]; }
  PlayerId get_player_id() const { return get_player_id(bot_.index); }
  // Of the account that any bot, in any worker, currently plays.
  PlayerId get_player_id(size_t bot_index) const {
    return get_plan().get_player_id(environment_.shared.get_account_index(bot_index));
  }
  void select_next_account();
  VesselId get_ship() const { return ship_; }
  // Until the next account.
  void set_ship(VesselId ship) { ship_ = ship; }
  std::span<const VesselId> get_imported_vessels() const;
  Meter& get_meter() const { return meter_; }
  const BotNetwork& get_network() const { return network_; }
  Random& get_random() { return random_; }
  MonotonicTime get_time() const { return environment_.loop.get_time(); }

  void start_client(ClientOptions options, ClientListener& listener) {
    client_.emplace(environment_.loop, network_, std::move(options), &listener);
  }
  bool has_client() const { return client_.has_value(); }
  Client& get_client() { return *client_; }
  const Client& get_client() const { return *client_; }
  // From a login's first complete view until its logout, reconnections included.
  bool is_online() const { return is_online_; }
  void set_online(bool is_online);

  // Runs task(time) at `time` unless the run is stopping, and records how late it ran.
  template <typename Function>
  void schedule_task(MonotonicTime time, Function task) {
    start_timer(time, [this, time, task = std::move(task)]() mutable {
      if (begin_task(time)) task(time);
    });
  }
  // The two halves of schedule_task(). The second returns false if the task must not run.
  void start_timer(MonotonicTime time, Task task) {
    environment_.loop.start_timer(std::max<Duration>(time - get_time(), 0s), std::move(task));
  }
  bool begin_task(MonotonicTime time) {
    if (environment_.is_stopping) return false;
    meter_.record_lag(get_time() - time);
    return true;
  }

  // Sends a request, and times its reply from `scheduled_time`, by default as the wait of its kind.
  // Does nothing while offline.
  template <typename Message>
  void send_request(Message message, MonotonicTime scheduled_time, ReplyHandler on_reply = nullptr,
                    std::optional<Wait> wait = {}) {
    send_timed_request(make_request(std::move(message)), scheduled_time, std::move(on_reply), wait);
  }
  // A hint that an update follows, after other work.
  void prefetch_update_state() const;
  // Fills BotEnvironment::update_request. The caller sends it, and calls record_update_reply().
  v1::Request& prepare_update(VesselId vessel, const Motion& motion, uint64_t attitude,
                              MonotonicTime scheduled_time);
  void record_update_reply(const v1::Reply& reply, MonotonicTime scheduled_time);
  // They tell the viewers in all workers which updates are due.
  AcknowledgedUpdates& get_acknowledged_updates() const { return acknowledged_updates_; }
  // Records the write gap that is open, if any.
  void close_write_gap();

 private:
  void send_timed_request(v1::Request request, MonotonicTime scheduled_time, ReplyHandler on_reply,
                          std::optional<Wait> wait);
  void record_write_gap(MonotonicTime start, MonotonicTime end);
  void record_reply(const v1::Reply& reply, Wait wait, MonotonicTime scheduled_time);

  BotEnvironment& environment_;
  const BotPlan& bot_;
  Meter& meter_;
  BotNetwork& network_;
  AcknowledgedUpdates& acknowledged_updates_;
  Random random_;
  VesselId ship_;
  std::optional<Client> client_;
  bool is_online_ = false;
  std::string payload_;
  MonotonicTime previous_update_time_;
  UniverseTime previous_update_stamp_;
  uint8_t repeated_stamp_count_ = 0;
  WriteGapTracker write_gaps_{
      [this](MonotonicTime start, MonotonicTime end) { record_write_gap(start, end); }};
};

// True if the request failed for a reason of the server's own, as opposed to a rule of the game.
bool is_server_failure(const v1::Reply& reply);

}  // namespace subspace::bench
