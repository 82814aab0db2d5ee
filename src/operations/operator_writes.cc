#include "operations/operator_writes.h"

#include <algorithm>

#include "model/definition_frame.h"
#include "model/reply.h"
#include "shard_link/reference_coordinator.h"

namespace subspace {
namespace {

constexpr int kMinPacedVesselCount = 256;

bool is_refusal(const v1::Reply& reply) {
  return reply.has_error() && reply.error().code() != v1::OUTCOME_UNKNOWN;
}

// The request as a whole is refused only if no shard applied its part. Each shard repeats its
// decision to a retry, so the result is final once all have decided.
v1::Reply combine_outcomes(const std::vector<v1::Reply>& replies) {
  uint64_t account_count = 0;
  for (const v1::Reply& reply : replies) {
    if (reply.error().code() == v1::OUTCOME_UNKNOWN) {
      return make_error_reply(make_error(
          v1::OUTCOME_UNKNOWN, "the request may be applied in part: {}", reply.error().message()));
    }
    account_count += reply.operator_result().account_count();
  }
  if (const auto refusal = std::ranges::find_if(replies, is_refusal); refusal != replies.end()) {
    if (std::ranges::all_of(replies, is_refusal)) return *refusal;
    return make_error_reply(make_error(
        v1::PARTLY_APPLIED, "{} of {} shards refused their part of the request: {}",
        std::ranges::count_if(replies, is_refusal), replies.size(), refusal->error().message()));
  }
  v1::Reply combined;
  combined.mutable_operator_result()->set_account_count(account_count);
  return combined;
}

// A shard that already had all its accounts has applied nothing, so another's refusal stays true.
v1::Reply combine_account_outcomes(const std::vector<v1::Reply>& replies) {
  const auto refusal = std::ranges::find_if(replies, is_refusal);
  const bool has_no_effect = std::ranges::all_of(replies, [](const v1::Reply& reply) {
    return reply.has_error() ? is_refusal(reply) : reply.operator_result().account_count() == 0;
  });
  return refusal != replies.end() && has_no_effect ? *refusal : combine_outcomes(replies);
}

ReplyCollector::DoneCallback reply_with_combined_outcome(ReplyCallback on_reply) {
  return [on_reply = std::move(on_reply)](const auto& replies) mutable {
    on_reply(combine_outcomes(replies));
  };
}

Refusal check_floor(const OperatorCommand& command, UniverseTime floor) {
  for (const v1::NewAccount& account : command.request.create_accounts().accounts()) {
    const UniverseTime time =
        account.has_subspace_id()
            ? get_subspace_time(SubspaceId(account.subspace_id()), command.receive_time)
            : UniverseTime(account.time());
    if (time < floor) {
      return make_error(v1::TARGET_IN_PAST, "time {} of player {} is before the cleanup floor {}",
                        time, account.player_id(), floor);
    }
  }
  return {};
}

// The first accounts of a universe define its reference time, and their players may act at once.
ReplyCallback reply_after_median_update(ShardClient& shards, ReplyCallback on_reply) {
  return [&shards, on_reply = std::move(on_reply)](const v1::Reply& reply) mutable {
    if (reply.has_error()) return on_reply(reply);
    update_median_subspace(
        shards, [reply, on_updated = std::move(on_reply)](uint64_t) mutable { on_updated(reply); });
  };
}

void move_to_host(const v1::VesselVersion& host, v1::VesselVersion& visitor) {
  *visitor.mutable_state()->mutable_motion() = host.state().motion();
  visitor.mutable_attributes()->clear_flight_plan();
  if (host.attributes().has_flight_plan())
    *visitor.mutable_attributes()->mutable_flight_plan() = host.attributes().flight_plan();
  visitor.set_stamp(std::max(visitor.stamp(), host.stamp()));
  visitor.set_state_age_ms(visitor.stamp() - host.stamp() + host.state_age_ms());
}

v1::Reply make_unknown_outcome(v1::Reply failure) {
  failure.mutable_error()->set_code(v1::OUTCOME_UNKNOWN);
  return failure;
}

}  // namespace

void OperatorWrites::execute_write(OperatorCommand command, ReplyCallback on_reply) {
  const v1::OperatorRequest& request = command.request;
  const auto run_on = [&](const auto& key) {
    run_on_slot(get_slot(key), command, std::move(on_reply));
  };
  if (const VesselId vessel = get_changed_vessel(request); vessel != VesselId())
    return run_on(vessel);
  switch (request.kind_case()) {
    case v1::OperatorRequest::kCreateAccounts:
      return create_accounts(std::move(command), std::move(on_reply));
    case v1::OperatorRequest::kCreateVessels:
      return create_vessels(std::move(command), std::move(on_reply));
    case v1::OperatorRequest::kSetEvent:
      return set_event(std::move(command), std::move(on_reply));
    case v1::OperatorRequest::kRelaunch:
      return relaunch_vessel(std::move(command), std::move(on_reply));
    case v1::OperatorRequest::kUndockVessel:
      return run_on(PlayerId());
    case v1::OperatorRequest::kAnnounce:
      if (!request.announce().has_channel()) {
        command.request.mutable_announce()->mutable_channel()->set_announcements(true);
      }
      return run_on(request.announce().channel());
    case v1::OperatorRequest::kChangeAccount:
      return run_on(PlayerId(request.change_account().player_id()));
    case v1::OperatorRequest::kConfigureChannel:
      return run_on(request.configure_channel().channel());
    case v1::OperatorRequest::kRedactChat:
      return run_on(request.redact_chat().channel());
    case v1::OperatorRequest::kEraseAccount:
      return erase_account(std::move(command), std::move(on_reply));
    default:
      SUBSPACE_CHECK(request.has_advance_idle_accounts());
      return run_after_first_shard(command, copy_to_all_shards(request),
                                   reply_with_combined_outcome(std::move(on_reply)));
  }
}

// Each shard checks the floor too. Checking first keeps one bad account from splitting the request.
void OperatorWrites::create_accounts(OperatorCommand command, ReplyCallback on_reply) {
  auto on_status = [this, command = std::move(command),
                    on_reply = std::move(on_reply)](const v1::Reply& status) mutable {
    const UniverseTime floor(status.operator_result().universe_status().cleanup_floor());
    command.receive_time =
        std::max(command.receive_time,
                 ClusterTime(status.operator_result().universe_status().cluster_time()));
    if (!command.refusal) command.refusal = check_floor(command, floor);
    if (!status.has_error() &&
        !status.operator_result().universe_status().has_median_subspace_id()) {
      on_reply = reply_after_median_update(shards_, std::move(on_reply));
    }
    RequestsByShard parts;
    for (const v1::NewAccount& account : command.request.create_accounts().accounts()) {
      const ShardId shard = get_shard(get_slot(PlayerId(account.player_id())), shard_count_);
      *parts[shard].mutable_create_accounts()->add_accounts() = account;
    }
    run_after_first_shard(std::move(command), std::move(parts),
                          [on_reply = std::move(on_reply)](const auto& replies) mutable {
                            on_reply(combine_account_outcomes(replies));
                          });
  };
  shards_.read_shard_status(ShardId(), std::move(on_status));
}

void OperatorWrites::create_vessels(OperatorCommand command, ReplyCallback on_reply) {
  auto& vessels = *command.request.mutable_create_vessels()->mutable_vessels();
  const int vessel_count = vessels.size();
  RequestsByShard parts;
  std::map<ShardId, std::vector<int>> indexes_by_shard;
  for (int index = 0; index < vessel_count; ++index) {
    const PlayerId owner(vessels[index].owner_id());
    // A retry must send each ownerless vessel to the same shard.
    const ShardId shard = owner == PlayerId() ? ShardId((command.request_id + index) % shard_count_)
                                              : get_shard(get_slot(owner), shard_count_);
    *parts[shard].mutable_create_vessels()->add_vessels() = std::move(vessels[index]);
    indexes_by_shard[shard].push_back(index);
  }
  auto on_done = [this, vessel_count, indexes_by_shard = std::move(indexes_by_shard),
                  on_reply = std::move(on_reply)](const std::vector<v1::Reply>& replies) mutable {
    v1::Reply combined = combine_outcomes(replies);
    if (combined.has_error()) return on_reply(combined);
    auto& ids = *combined.mutable_operator_result()->mutable_vessel_ids();
    ids.Resize(vessel_count, 0);
    auto reply = replies.begin();
    for (const auto& [shard, indexes] : indexes_by_shard) {
      const auto& created_ids = (reply++)->operator_result().vessel_ids();
      if (created_ids.size() != std::ssize(indexes)) {
        return on_reply(make_error_reply(
            make_error(v1::OUTCOME_UNKNOWN, "request_id was already used for another request")));
      }
      for (int position = 0; position < created_ids.size(); ++position)
        ids[indexes[position]] = created_ids[position];
    }
    reply_after_checkpoints(std::move(combined), std::move(on_reply));
  };
  run_after_first_shard(std::move(command), std::move(parts), std::move(on_done));
}

// New vessels stay in memory until a checkpoint stores them, which is slower than applying them.
// An importer therefore waits for the checkpoints that are queued on this node.
void OperatorWrites::reply_after_checkpoints(v1::Reply reply, ReplyCallback on_reply) {
  if (reply.operator_result().vessel_ids_size() < kMinPacedVesselCount) return on_reply(reply);
  scope_.run_in_background(
      BackgroundQueue::kStore, [reply = std::move(reply)] { return reply; }, std::move(on_reply));
}

// Shard 0 decides. The other shards answer once its message has reached them.
void OperatorWrites::set_event(OperatorCommand command, ReplyCallback on_reply) {
  auto on_decided = [this, command,
                     on_reply = std::move(on_reply)](const v1::Reply& decision) mutable {
    if (decision.has_error()) return on_reply(decision);
    command.refusal.reset();
    run_on_shards(command, copy_to_all_shards(command.request),
                  [decision, on_reply = std::move(on_reply)](const auto& replies) mutable {
                    const v1::Reply combined = combine_outcomes(replies);
                    on_reply(combined.has_error() ? combined : decision);
                  });
  };
  shards_.run_operator_command(ShardId(), command, std::move(on_decided));
}

// The player's shard answers once the player can send no more chat, and all of it has arrived.
void OperatorWrites::erase_account(OperatorCommand command, ReplyCallback on_reply) {
  auto on_erased = [this, command, on_reply = std::move(on_reply)](const v1::Reply& reply) mutable {
    if (reply.has_error()) return on_reply(combine_outcomes({reply}));
    run_on_shards(command, copy_to_all_shards(command.request),
                  reply_with_combined_outcome(std::move(on_reply)));
  };
  run_on_slot(get_slot(PlayerId(command.request.erase_account().player_id())), command,
              std::move(on_erased));
}

// Only the shard refuses a relaunch, because only it knows whether an earlier attempt took effect.
void OperatorWrites::relaunch_vessel(OperatorCommand command, ReplyCallback on_reply) {
  const v1::Relaunch relaunch = command.request.relaunch();
  v1::ListVersions listing;
  listing.set_vessel_id(relaunch.vessel_id());
  listing.set_after_sequence(relaunch.sequence() - 1);
  listing.set_limit(1);
  views_.list_versions(listing, [this, relaunch, command = std::move(command),
                                 on_reply = std::move(on_reply)](const v1::Reply& reply) mutable {
    if (reply.has_error()) return on_reply(make_unknown_outcome(reply));
    const auto& versions = reply.operator_result().versions();
    if (!versions.empty() && versions[0].sequence() == relaunch.sequence() &&
        versions[0].write_kind() != v1::WRITE_KIND_REMOVE) {
      command.retained_version = versions[0];
    }
    relaunch_from_host(std::move(command), std::move(on_reply));
  });
}

// A docked visitor is wherever its host is; its own motion dates from before the dock.
void OperatorWrites::relaunch_from_host(OperatorCommand command, ReplyCallback on_reply) {
  const VesselId host(command.retained_version.attributes().host_id());
  const UniverseTime stamp(command.retained_version.stamp());
  if (host == VesselId()) return relaunch_with_definition(std::move(command), std::move(on_reply));
  auto on_host = [this, host, command = std::move(command),
                  on_reply = std::move(on_reply)](const v1::Reply& reply) mutable {
    if (reply.error().code() == v1::UNAVAILABLE) return on_reply(make_unknown_outcome(reply));
    if (reply.has_error()) {
      return relaunch_from_host_history(host, {}, std::move(command), std::move(on_reply));
    }
    move_to_host(reply.vessel().version(), command.retained_version);
    relaunch_with_definition(std::move(command), std::move(on_reply));
  };
  views_.get_vessel(host, stamp, std::move(on_host));
}

// The host may have been removed at the visitor's stamp; its version before that counts. Or cleanup
// has erased its version at that stamp. The first one that is left is then in effect at the floor,
// as is the visitor's.
void OperatorWrites::relaunch_from_host_history(VesselId host, v1::VesselVersion candidate,
                                                OperatorCommand command, ReplyCallback on_reply) {
  v1::ListVersions listing;
  listing.set_vessel_id(host.value);
  listing.set_after_sequence(candidate.sequence());
  auto on_page = [this, host, candidate = std::move(candidate), command = std::move(command),
                  on_reply = std::move(on_reply)](const v1::Reply& reply) mutable {
    if (reply.has_error()) return on_reply(make_unknown_outcome(reply));
    bool needs_next_page = reply.operator_result().has_more_versions();
    for (const v1::VesselVersion& version : reply.operator_result().versions()) {
      if (candidate.sequence() != 0 && (version.stamp() > command.retained_version.stamp() ||
                                        version.write_kind() == v1::WRITE_KIND_REMOVE)) {
        needs_next_page = false;
        break;
      }
      candidate = version;
    }
    if (needs_next_page) {
      return relaunch_from_host_history(host, std::move(candidate), std::move(command),
                                        std::move(on_reply));
    }
    if (candidate.sequence() != 0) {
      move_to_host(candidate, command.retained_version);
    } else {
      command.retained_version.Clear();
    }
    relaunch_with_definition(std::move(command), std::move(on_reply));
  };
  views_.list_versions(listing, std::move(on_page));
}

void OperatorWrites::relaunch_with_definition(OperatorCommand command, ReplyCallback on_reply) {
  const VesselId vessel(command.request.relaunch().vessel_id());
  const v1::VesselAttributes& attributes = command.retained_version.attributes();
  const DefinitionReference definition{vessel, attributes.definition_hash(),
                                       attributes.definition_size()};
  const Slot slot = get_slot(vessel);
  if (definition.hash.empty()) return run_on_slot(slot, command, std::move(on_reply));

  auto on_read = [this, slot, command = std::move(command), on_reply = std::move(on_reply)](
                     const DefinitionFrame& frame, const Refusal& refusal) mutable {
    if (refusal && refusal->code() == v1::NOT_FOUND) {
      // Cleanup has erased the version meanwhile.
      command.retained_version.Clear();
      return run_on_slot(slot, command, std::move(on_reply));
    }
    auto content = frame ? decompress_definition_frame(*frame) : std::nullopt;
    if (!content) {
      return on_reply(make_unknown_outcome(make_error_reply(
          refusal.value_or(make_error(v1::UNAVAILABLE, "the stored definition is malformed")))));
    }
    command.retained_definition = *std::move(content);
    run_on_slot(slot, command, std::move(on_reply));
  };
  views_.read_definition(definition, std::move(on_read));
}

void OperatorWrites::run_on_slot(Slot slot, const OperatorCommand& command,
                                 ReplyCallback on_reply) {
  shards_.run_operator_command(get_shard(slot, shard_count_), command, std::move(on_reply));
}

void OperatorWrites::run_on_shards(OperatorCommand command, RequestsByShard parts,
                                   ReplyCollector::DoneCallback on_done) {
  const ReplyCollector collector(parts.size(), std::move(on_done));
  command.settings_version.reset();
  size_t index = 0;
  for (auto& [shard, request] : parts) {
    command.request = std::move(request);
    shards_.run_operator_command(shard, command, collector.make_callback(index++));
  }
}

// A limit may change between two attempts. The first shard repeats its decision to every retry, so
// the others follow that, and not this attempt's validation. The same holds for the receive_time,
// which turns a time into a subspace. The cleanup floor applies to each part.
void OperatorWrites::run_after_first_shard(OperatorCommand command, RequestsByShard parts,
                                           ReplyCollector::DoneCallback on_done) {
  if (parts.empty()) return on_done({});
  auto first = parts.extract(parts.begin());
  OperatorCommand first_command = command;
  first_command.request = std::move(first.mapped());
  if (command.refusal && command.refusal->code() != v1::TARGET_IN_PAST) command.refusal.reset();
  auto on_decided = [this, command = std::move(command), parts = std::move(parts),
                     on_done = std::move(on_done)](const v1::Reply& decision) mutable {
    // Another shard may have applied its part before an upgrade, which then shows in its reply.
    if (decision.error().code() == v1::TARGET_IN_PAST) {
      command.refusal = decision.error();
    } else if (decision.has_error()) {
      return on_done({decision});
    }
    if (const auto& result = decision.operator_result(); result.has_universe_status())
      command.receive_time = ClusterTime(result.universe_status().cluster_time());
    run_on_shards(std::move(command), std::move(parts),
                  [decision, on_all = std::move(on_done)](std::vector<v1::Reply> replies) mutable {
                    replies.insert(replies.begin(), decision);
                    on_all(replies);
                  });
  };
  shards_.run_operator_command(first.key(), first_command, std::move(on_decided));
}

OperatorWrites::RequestsByShard OperatorWrites::copy_to_all_shards(
    const v1::OperatorRequest& request) const {
  RequestsByShard parts;
  for (uint32_t index = 0; index < shard_count_; ++index) parts[ShardId(index)] = request;
  return parts;
}

}  // namespace subspace
