#include "bench/session.h"

#include "bench/update_tag.h"
#include "model/version.h"

namespace subspace::bench {
namespace {

constexpr uint64_t kFirstSessionStream = uint64_t{4} << 32;

Wait get_wait(v1::Request::KindCase kind, const v1::Reply& reply) {
  switch (kind) {
    case v1::Request::kLaunch:
    case v1::Request::kDock:
    case v1::Request::kUndock:
    case v1::Request::kTrade:
    case v1::Request::kMerge:
    case v1::Request::kSplit:
    case v1::Request::kPurchase:
    case v1::Request::kWarp:
      return Wait::kCommand;
    case v1::Request::kSync:
      // Following a warp is a warp request. Its landing is timed when the warp ends.
      return reply.clock().is_warping() ? Wait::kCommand : Wait::kLanding;
    case v1::Request::kGetDefinition:
      return Wait::kDefinition;
    default:
      return Wait::kOtherRequest;
  }
}

std::optional<Counter> find_success_counter(v1::Request::KindCase kind) {
  if (kind == v1::Request::kLaunch) return Counter::kLaunches;
  if (kind == v1::Request::kDock) return Counter::kDocks;
  if (kind == v1::Request::kTrade) return Counter::kTrades;
  if (kind == v1::Request::kSync) return Counter::kSyncs;
  if (kind == v1::Request::kGetDefinition) return Counter::kDefinitions;
  if (kind == v1::Request::kSendChat) return Counter::kChatMessages;
  return std::nullopt;
}

bool is_station_request(v1::Request::KindCase kind) {
  return kind == v1::Request::kDock || kind == v1::Request::kUndock || kind == v1::Request::kTrade;
}

}  // namespace

bool is_server_failure(const v1::Reply& reply) {
  if (!reply.has_error()) return false;
  const v1::ErrorCode code = reply.error().code();
  return code == v1::OUTCOME_UNKNOWN || code == v1::UNAVAILABLE || code == v1::OVERLOADED ||
         code == v1::RATE_LIMITED || code == v1::LIMIT_EXCEEDED;
}

Session::Session(BotEnvironment& environment, const BotPlan& bot, Meter& meter, BotNetwork& network)
    : environment_(environment),
      bot_(bot),
      meter_(meter),
      network_(network),
      acknowledged_updates_(environment.shared.get_acknowledged_updates()[bot.index]),
      random_(environment.plan.seed, kFirstSessionStream + bot.index),
      ship_(environment.ids.ships[bot.index]),
      payload_(environment.plan.scenario.universe.payload_bytes, '\0') {
  for (char& byte : payload_) byte = static_cast<char>(random_.draw_bits());
  write_writer_index(bot.index, payload_);
}

void Session::select_next_account() {
  std::atomic<uint32_t>& account_index = environment_.shared.get_account_index(bot_.index);
  account_index = get_plan().accounts[account_index].next_account_index;
  ship_ = environment_.ids.ships[account_index];
}

std::span<const VesselId> Session::get_imported_vessels() const {
  const AccountPlan& account =
      get_plan().accounts[environment_.shared.get_account_index(bot_.index)];
  return std::span(environment_.ids.owned_vessels)
      .subspan(account.first_owned_vessel_index, get_cohort().owned_vessel_count);
}

void Session::set_online(bool is_online) {
  if (std::exchange(is_online_, is_online) == is_online) return;
  meter_.get_progress().online_count += is_online ? 1 : -1;
}

void Session::prefetch_update_state() const {
  prefetch_object(&bot_);
  prefetch_bytes(payload_.data(), payload_.size());
  prefetch_object(&client_->get_settings());
  network_.prefetch_connection();
}

v1::Request& Session::prepare_update(VesselId vessel, const Motion& motion, uint64_t attitude,
                                     MonotonicTime scheduled_time) {
  const Duration interval = scheduled_time - std::exchange(previous_update_time_, scheduled_time);
  if (std::exchange(previous_update_stamp_, motion.epoch) == motion.epoch) ++repeated_stamp_count_;
  UpdateTag(scheduled_time + environment_.clock_offset, interval, client_->get_subspace(),
            repeated_stamp_count_)
      .write_to(payload_);
  v1::Update& update = *environment_.update_request.mutable_update();
  update.set_vessel_id(vessel.value);
  update.set_stamp(motion.epoch.value);
  v1::VesselState& state = *update.mutable_state();
  encode_motion(motion, *state.mutable_motion());
  state.set_attitude(attitude);
  state.mutable_payload()->assign(payload_);
  meter_.add_count(Counter::kOfferedUpdates);
  return environment_.update_request;
}

// A server-stamped write may overtake a bot's update, and the STALE that follows is a committed
// decision. Any other refusal, such as NOT_PILOT after an outage, is a failure.
void Session::record_update_reply(const v1::Reply& reply, MonotonicTime scheduled_time) {
  write_gaps_.record_reply(reply.error().code(), scheduled_time, get_time());
  if (reply.has_error() && reply.error().code() != v1::STALE) {
    meter_.record_refusal(reply.error().code());
    meter_.record_infinite_wait(Wait::kUpdateAck);
    return;
  }
  if (!reply.has_error()) meter_.add_count(Counter::kUpdates);
  record_reply(reply, Wait::kUpdateAck, scheduled_time);
}

void Session::close_write_gap() { write_gaps_.close_gap(get_time()); }

void Session::record_write_gap(MonotonicTime start, MonotonicTime end) {
  if (get_cohort().is_measured) meter_.record_gap(&FaultGaps::write_gap, start, end);
}

void Session::send_timed_request(v1::Request request, MonotonicTime scheduled_time,
                                 ReplyHandler on_reply, std::optional<Wait> wait) {
  if (!is_online_ || environment_.is_stopping) return;
  client_->send_in_place(request, [this, kind = request.kind_case(), scheduled_time, wait,
                                   on_reply = std::move(on_reply)](const v1::Reply& reply) mutable {
    record_reply(reply, wait.value_or(get_wait(kind, reply)), scheduled_time);
    const std::optional<Counter> counter = find_success_counter(kind);
    if (counter && !reply.has_error()) meter_.add_count(*counter);
    if (is_station_request(kind) && !is_server_failure(reply))
      meter_.add_count(Counter::kStationDecisions);
    if (on_reply) on_reply(reply);
  });
}

void Session::record_reply(const v1::Reply& reply, Wait wait, MonotonicTime scheduled_time) {
  const MonotonicTime now = get_time();
  if (reply.has_error()) meter_.record_refusal(reply.error().code());
  meter_.record_wait(wait, is_server_failure(reply) ? Duration::max() : now - scheduled_time);
  if (wait == Wait::kUpdateAck && !reply.has_error()) {
    environment_.cluster_time.add_round_trip(now - scheduled_time);
  }
  if (wait == Wait::kUpdateAck || wait == Wait::kCommand) record_write_gap(scheduled_time, now);
}

}  // namespace subspace::bench
