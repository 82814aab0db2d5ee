#include "bench/part_group.h"

#include <set>
#include <sstream>

#include <fmt/ranges.h>

#include "client/blocking_client.h"

namespace subspace::bench {
namespace {

// At up to 21 bytes each, they fit the default max_chat_bytes.
constexpr size_t kMaxValuesPerMessage = 90;
constexpr Duration kPollInterval = 100ms;
constexpr Duration kExchangeTimeout = 30min;
constexpr int kClockReadingCount = 40;

MonotonicTime get_time() { return std::chrono::steady_clock::now(); }

// An operator's connection to one chat channel.
class ChannelClient {
 public:
  static StatusOr<std::unique_ptr<ChannelClient>> open(const ClusterAccess& access, uint64_t run_id,
                                                       std::string_view stage) {
    SUBSPACE_ASSIGN_OR_RETURN(ClientRuntime runtime, access.make_runtime());
    SUBSPACE_ASSIGN_OR_RETURN(ClientOptions options, access.make_operator_options());
    return std::make_unique<ChannelClient>(std::move(runtime), std::move(options),
                                           fmt::format("bench-{}-{}", run_id, stage));
  }
  ChannelClient(ClientRuntime runtime, ClientOptions options, const std::string& name)
      : client_(std::move(runtime), std::move(options)), channel_(make_channel(name)) {}

  StatusOr<v1::ChatResult> send_message(const std::string& text) {
    v1::OperatorRequest request;
    *request.mutable_announce()->mutable_channel() = channel_;
    request.mutable_announce()->set_text(text);
    return call_operator(std::move(request));
  }
  StatusOr<v1::ChatResult> read_messages(uint64_t after_sequence, uint32_t limit = 0) {
    v1::OperatorRequest request;
    v1::ReadChat& read = *request.mutable_read_chat();
    *read.mutable_channel() = channel_;
    read.set_after_sequence(after_sequence);
    read.set_limit(limit);
    return call_operator(std::move(request));
  }
  void run_for(Duration duration) { client_.run_for(duration); }

 private:
  StatusOr<v1::ChatResult> call_operator(v1::OperatorRequest request) {
    const auto result = client_.call_operator(std::move(request));
    if (result.ok()) return result->chat();
    return absl::UnavailableError(
        fmt::format("channel {}: {}", channel_.name(), RequestError(result.error()).what()));
  }

  BlockingClient client_;
  v1::Channel channel_;
};

// A message is the part's number, 1 if it is the part's last or else 0, and some of its values.
Status send_values(ChannelClient& channel, uint32_t part_number, std::span<const int64_t> values) {
  do {
    const auto chunk = values.first(std::min(values.size(), kMaxValuesPerMessage));
    values = values.subspan(chunk.size());
    SUBSPACE_RETURN_IF_ERROR(channel
                                 .send_message(fmt::format("{} {:d} {}", part_number,
                                                           values.empty(), fmt::join(chunk, " ")))
                                 .status());
  } while (!values.empty());
  return absl::OkStatus();
}

class ValueCollector {
 public:
  explicit ValueCollector(size_t part_count) : values_(part_count) {
    for (size_t number = 1; number <= part_count; ++number) missing_parts_.insert(number);
  }

  Status add_message(const v1::ChatMessage& message) {
    // Players may write to a public channel too.
    if (message.sender_id() != 0) return absl::OkStatus();
    std::istringstream text(message.text());
    size_t number = 0;
    bool is_last = false;
    if (!(text >> number >> is_last) || !missing_parts_.contains(number)) {
      return absl::FailedPreconditionError(fmt::format(
          "channel {} has an unexpected message from part {}; each part needs its own number in "
          "--partition, and each run a new --first-player-id",
          message.channel().name(), number));
    }
    for (int64_t value = 0; text >> value;) values_[number - 1].push_back(value);
    if (is_last) missing_parts_.erase(number);
    return absl::OkStatus();
  }
  const std::set<size_t>& get_missing_parts() const { return missing_parts_; }
  const std::vector<PartGroup::Values>& get_values() const { return values_; }

 private:
  std::vector<PartGroup::Values> values_;
  std::set<size_t> missing_parts_;
};

}  // namespace

void OffsetBounds::add_reading(MonotonicTime start, MonotonicTime end, Milliseconds remote_time) {
  min_offset_ = std::max<Duration>(min_offset_, remote_time - end.time_since_epoch());
  max_offset_ = std::min<Duration>(max_offset_, remote_time + 1ms - start.time_since_epoch());
}

PartClock OffsetBounds::get_estimate() const {
  return {(min_offset_ + max_offset_) / 2, std::chrono::abs(max_offset_ - min_offset_) / 2};
}

StatusOr<std::vector<PartGroup::Values>> PartGroup::exchange_values(std::string_view stage,
                                                                    const Values& values) const {
  if (!part_) return std::vector<Values>{values};
  SUBSPACE_ASSIGN_OR_RETURN(const auto channel, ChannelClient::open(access_, run_id_, stage));
  if (!part_->is_observer()) SUBSPACE_RETURN_IF_ERROR(send_values(*channel, part_->number, values));
  ValueCollector collector(part_->count);
  const MonotonicTime deadline = get_time() + kExchangeTimeout;
  for (uint64_t sequence = 0; !is_interrupted_;) {
    SUBSPACE_ASSIGN_OR_RETURN(const v1::ChatResult page, channel->read_messages(sequence));
    for (const v1::ChatMessage& message : page.messages()) {
      SUBSPACE_RETURN_IF_ERROR(collector.add_message(message));
      sequence = message.sequence();
    }
    if (collector.get_missing_parts().empty()) return collector.get_values();
    if (get_time() > deadline) {
      return absl::DeadlineExceededError(fmt::format(
          "parts {} did not reach the stage {} within {} s",
          fmt::join(collector.get_missing_parts(), ", "), stage, kExchangeTimeout / 1s));
    }
    if (page.messages().empty()) channel->run_for(kPollInterval);
  }
  return absl::CancelledError("interrupted");
}

Status PartGroup::announce_stage(std::string_view stage) const {
  if (!part_ || part_->is_observer()) return absl::OkStatus();
  SUBSPACE_ASSIGN_OR_RETURN(const auto channel, ChannelClient::open(access_, run_id_, stage));
  return send_values(*channel, part_->number, {});
}

Status PartGroup::join_run(const Plan& plan) const {
  const Values summary{
      plan.part.count,        static_cast<int64_t>(plan.seed),     std::ssize(plan.bots),
      std::ssize(plan.sites), plan.scenario.universe.vessel_count, plan.scenario.duration_s};
  SUBSPACE_ASSIGN_OR_RETURN(const auto summaries, exchange_values("join", summary));
  for (size_t index = 0; index < summaries.size(); ++index) {
    if (summaries[index] == summary) continue;
    return absl::InvalidArgumentError(fmt::format(
        "the counts of parts, the seeds, the counts of bots, sites and vessels, and the durations "
        "are {} in part {}, but {} here",
        summaries[index], index + 1, summary));
  }
  return absl::OkStatus();
}

Status PartGroup::share_stations(const Plan& plan, std::vector<VesselId>& stations) const {
  Values local_ids;
  for (size_t index = 0; index < stations.size(); ++index) {
    if (plan.is_local_site(index)) local_ids.push_back(static_cast<int64_t>(stations[index].value));
  }
  SUBSPACE_ASSIGN_OR_RETURN(const auto ids, exchange_values("stations", local_ids));
  for (size_t index = 0; index < stations.size(); ++index)
    stations[index] = VesselId(ids[index % ids.size()].at(index / ids.size()));
  return absl::OkStatus();
}

StatusOr<PartClock> PartGroup::synchronize_clocks(std::string_view stage) {
  if (!part_) return PartClock();
  SUBSPACE_ASSIGN_OR_RETURN(PartClock clock, measure_cluster_clock());
  cluster_offset_ = clock.offset;
  SUBSPACE_ASSIGN_OR_RETURN(const auto offsets, exchange_values(stage, {clock.offset / 1ns}));
  clock.offset -= Duration(offsets.front().at(0));
  return clock;
}

StatusOr<Duration> PartGroup::measure_drift() const {
  if (!part_) return Duration();
  SUBSPACE_ASSIGN_OR_RETURN(const PartClock clock, measure_cluster_clock());
  return clock.offset - cluster_offset_;
}

// All parts use one channel, so one leader's clock stamps all their messages.
StatusOr<PartClock> PartGroup::measure_cluster_clock() const {
  SUBSPACE_ASSIGN_OR_RETURN(const auto channel, ChannelClient::open(access_, run_id_, "clock"));
  OffsetBounds bounds;
  for (int index = 0; index < kClockReadingCount; ++index) {
    const MonotonicTime start = get_time();
    SUBSPACE_ASSIGN_OR_RETURN(const v1::ChatResult sent, channel->send_message("clock"));
    const MonotonicTime end = get_time();
    SUBSPACE_ASSIGN_OR_RETURN(const v1::ChatResult page,
                              channel->read_messages(sent.sequence() - 1, 1));
    if (page.messages().empty())
      return absl::FailedPreconditionError("chat_retention_ms is too short for --partition");
    bounds.add_reading(start, end, Milliseconds(page.messages(0).cluster_time()));
    // Varies the phase against the leader's replication rounds.
    channel->run_for(index * 250us);
  }
  return bounds.get_estimate();
}

}  // namespace subspace::bench
