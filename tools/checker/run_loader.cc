#include <algorithm>

#include "checker/stream_loader.h"

namespace subspace::checker {
namespace {

template <typename Element>
void move_elements(std::vector<Element>& source, std::vector<Element>& target) {
  if (target.empty()) return target.swap(source);
  target.insert(target.end(), source.begin(), source.end());
}

void merge_vessel(Vessel& part, Vessel& vessel) {
  move_elements(part.versions, vessel.versions);
  move_elements(part.updates, vessel.updates);
  move_elements(part.requests, vessel.requests);
  vessel.has_head |= part.has_head;
}

void merge_player(Player& part, Player& player) {
  move_elements(part.connections, player.connections);
  move_elements(part.clock_requests, player.clock_requests);
  move_elements(part.clocks, player.clocks);
}

void merge_channel(Channel& part, Channel& channel) {
  channel.name = part.name;
  for (const SentRequest* sent : part.sends) {
    channel.acknowledgement_times.emplace(sent->reply.chat().sequence(), sent->acknowledged_at);
  }
  move_elements(part.sends, channel.sends);
  channel.redaction_requests.merge(part.redaction_requests);
  channel.newest_sequence = std::max(channel.newest_sequence, part.newest_sequence);
  channel.expired_sequence = std::max(channel.expired_sequence, part.expired_sequence);
  channel.messages.merge(part.messages);
}

void merge_run(Run& part, Run& run) {
  for (Vessel& vessel : part.vessels) merge_vessel(vessel, run.get_or_add_vessel(vessel.id));
  for (auto& [player_id, player] : part.players) merge_player(player, run.players[player_id]);
  for (auto& [hash, channel] : part.channels) merge_channel(channel, run.channels[hash]);
  if (!part.epochs.empty()) run.settings = part.settings;
  run.epochs.merge(part.epochs);
  run.erased_player_ids.merge(part.erased_player_ids);
  run.service_player_ids.merge(part.service_player_ids);
  run.group_memberships.merge(part.group_memberships);
  run.group_removals.merge(part.group_removals);
  move_elements(part.advances, run.advances);
  move_elements(part.events, run.events);
  move_elements(part.settings_changes, run.settings_changes);
  move_elements(part.role_changes, run.role_changes);
  if (part.origin_real_time < run.origin_real_time) {
    run.origin_real_time = part.origin_real_time;
    run.origin_cluster_time = part.origin_cluster_time;
  }
  run.frame_count += part.frame_count;
  run.landing_count += part.landing_count;
  run.listing_count += part.listing_count;
  run.focus_request_count += part.focus_request_count;
  if (part.read_back_end != kNever &&
      (run.read_back_end == kNever || part.read_back_end > run.read_back_end)) {
    run.final_status = part.final_status;
    run.read_back_end = part.read_back_end;
  }
}

Status load_streams(const Record& record, Run& run, Findings& findings) {
  run.streams.resize(record.size());
  std::vector<std::unique_ptr<Run>> parts(record.size());
  std::vector<Status> statuses(record.size());
  findings.run_in_parallel(record.size(), [&](size_t index, Findings& thread_findings) {
    parts[index] = std::make_unique<Run>(run.options);
    statuses[index] =
        load_stream(record[index], *parts[index], run.streams[index], thread_findings);
  });
  for (size_t index = 0; index < record.size(); ++index) {
    SUBSPACE_RETURN_IF_ERROR(statuses[index]);
    merge_run(*std::exchange(parts[index], nullptr), run);
  }
  return absl::OkStatus();
}

void find_interruptible_players(Run& run) {
  HashSet<uint64_t>& ids = run.interruptible_player_ids;
  for (const StreamStorage& stream : run.streams) {
    for (const SentRequest& sent : stream.requests) {
      const v1::OperatorRequest& operation = sent.content.operator_request();
      if (sent.content.set_offline_clock().stops_offline()) ids.insert(sent.player_id);
      if (const auto& change = operation.change_account(); change.kick() || change.is_banned()) {
        ids.insert(change.player_id());
      }
      for (const v1::NewAccount& account : operation.create_accounts().accounts()) {
        if (account.stops_offline()) ids.insert(account.player_id());
      }
    }
  }
}

// Shards learn a new floor at different moments, but none passes the earliest account.
int64_t get_latest_floor(const v1::UniverseStatus& status) {
  std::optional<int64_t> earliest;
  for (const v1::Account& account : status.floor_holders()) {
    earliest = std::min(earliest.value_or(account.clock().time()), account.clock().time());
  }
  return std::max(status.cleanup_floor(), earliest.value_or(0));
}

}  // namespace

Status load_run(const Record& record, Run& run, Findings& findings) {
  SUBSPACE_RETURN_IF_ERROR(load_streams(record, run, findings));
  if (run.read_back_end == kNever)
    return absl::FailedPreconditionError("the record has no read-back");
  if (run.epochs.size() > 1) {
    return absl::FailedPreconditionError(fmt::format(
        "the record spans {} epochs, but the guarantees hold within one", run.epochs.size()));
  }
  for (auto& [player_id, player] : run.players) {
    std::ranges::stable_sort(player.clocks, {}, &ObservedClock::received_at);
  }
  find_interruptible_players(run);
  run.cleanup_floor = get_latest_floor(run.final_status);
  SUBSPACE_ASSIGN_OR_RETURN(auto bodies, parse_bodies(run.settings.bodies_toml()));
  run.propagator = Propagator(std::move(bodies));
  return absl::OkStatus();
}

}  // namespace subspace::checker
