#include "shard/vessels/vessel_service.h"

#include "common/path_counter.h"
#include "shard/clocks/lead_limit.h"
#include "shard/records/payload_patch.h"
#include "shard/requests/replies.h"
#include "shard/requests/request_kinds.h"
#include "shard/vessels/authority_rules.h"
#include "shard/vessels/module_rules.h"
#include "shard/vessels/vendor_rules.h"
#include "shard/vessels/write_rules.h"

namespace subspace {

bool VesselService::can_write_now(VesselId vessel) const {
  return context_.get_shard(get_slot(vessel)) == context_.shard && !locks_.is_locked(vessel);
}

bool VesselService::restore_payload(const VesselUpdate& update, std::string& payload) const {
  const VersionPtr head = vessels_.borrow_head(update.vessel);
  return head != nullptr && apply_payload_patch(head->payload, update.payload, payload);
}

Refusal VesselService::apply_update(const Actor& actor, const VesselUpdate& update,
                                    const v1::FlightPlan* plan, uint64_t& sequence) {
  const WriteContext write = vessels_.begin_write(actor, update.motion.epoch);
  const VesselSnapshot vessel =
      vessels_.read_vessel(update.vessel, actor.player, vessels_.borrow_head(update.vessel));
  SUBSPACE_RETURN_IF_REFUSED(check_update(write, vessel, update));
  SUBSPACE_RETURN_IF_REFUSED(check_next_state(write, *vessel.head, update.motion,
                                              plan ? *plan : v1::FlightPlan::default_instance()));
  sequence = vessel.head->sequence + 1;
  vessels_.append_update(write, vessel, update, plan);
  return std::nullopt;
}

std::optional<PlayerId> VesselService::find_owner_to_read(const Actor& actor,
                                                          const v1::Error& refusal) const {
  if (refusal.code() != v1::TOO_FAR_AHEAD) return std::nullopt;
  return find_unread_owner(vessels_.begin_write(actor),
                           vessels_.read_vessel(VesselId(refusal.vessel_id()), actor.player),
                           refusal);
}

void VesselService::accept_request(VesselRequest message) {
  const VesselId vessel = get_named_vessels(message.request).vessel.id;
  if (locks_.is_locked(vessel)) {
    locks_.enqueue_request(vessel, std::move(message));
  } else if (is_pair_write(message.request)) {
    pair_writes_.prepare_write(std::move(message));
  } else if (message.request.has_detach()) {
    apply_detach(message);
  } else {
    v1::Reply reply;
    if (Refusal refusal = apply_request(message, reply)) {
      if (const std::optional<PlayerId> owner = find_owner_to_read(message.actor, *refusal)) {
        SUBSPACE_COUNT_PATH("write_awaited_owner_clock");
        locks_.lock_ordering(vessel, std::move(message));
        return mailboxes_.send(context_.get_shard(get_slot(*owner)),
                               OwnerClockQuery{vessel, *owner, context_.shard});
      }
      reply = make_error_reply(*std::move(refusal));
    }
    mailboxes_.send_answer(message.get_reply_address(), std::move(reply));
  }
}

void VesselService::accept_decision(Decision decision) {
  for (VesselRequest& held : pair_writes_.resolve_write(std::move(decision))) {
    accept_request(std::move(held));
  }
}

void VesselService::accept_owner_clock(OwnerClockAnswer answer) {
  OwnerClockQuery& query = answer.query;
  if (answer.clock) {
    vessels_.record_owner_clock(query.vessel, query.owner, *answer.clock, answer.read_time);
  }
  const OwnerClock owner_clock{query.owner, answer.clock};
  if (query.pair_write) {
    query.pair_write->write.actor.owner_clocks.push_back(owner_clock);
    return pair_writes_.decide_write(*query.pair_write);
  }
  std::optional<LockTable::Lock> lock = locks_.unlock_vessel(query.vessel);
  if (!lock) return;
  for (size_t index = 0; index < lock->queued_requests.size(); ++index) {
    VesselRequest& queued = lock->queued_requests[index];
    // A later request may have been sent after the clock was read.
    if (index < lock->initial_request_count) queued.actor.owner_clocks = {owner_clock};
    accept_request(std::move(queued));
  }
}

Refusal VesselService::apply_request(const VesselRequest& message, v1::Reply& reply) {
  const Actor& actor = message.actor;
  const v1::Request& request = message.request;
  if (request.has_launch()) {
    reply = apply_launch(actor, request.launch());
    return std::nullopt;
  }
  if (request.has_update()) {
    uint64_t sequence = 0;
    const v1::FlightPlan* plan = context_.rules.stores_flight_plans && has_plan_update(request)
                                     ? &request.update().flight_plan()
                                     : nullptr;
    SUBSPACE_RETURN_IF_REFUSED(
        apply_update(actor, decode_update(request.update()), plan, sequence));
    reply = make_update_reply(sequence);
    return std::nullopt;
  }
  const WriteContext write = vessels_.begin_write(actor, get_client_stamp(request));
  const VesselSnapshot vessel =
      vessels_.read_vessel(get_named_vessels(request).vessel.id, actor.player);
  if (request.has_take_control()) {
    SUBSPACE_RETURN_IF_REFUSED(check_take_control(write, vessel));
    controls_.grant_control(vessel.id, actor);
    return std::nullopt;
  }
  if (request.has_release_control()) {
    SUBSPACE_RETURN_IF_REFUSED(
        check_release_control(write, vessel, vessels_.find_ownership_stamp(vessel.id)));
    controls_.release_control(vessel.id);
    return std::nullopt;
  }
  return apply_event(write, vessel, message, reply);
}

void VesselService::apply_detach(const VesselRequest& message) {
  const VesselSnapshot visitor =
      vessels_.read_vessel(VesselId(message.request.detach().visitor_id()), message.actor.player);
  const HostReading reading = message.host_reading.value_or(HostReading());
  EventDraft draft;
  if (Refusal refusal =
          decide_detach(vessels_.begin_write(message.actor), visitor, reading, draft)) {
    return mailboxes_.send_answer(message.get_reply_address(),
                                  make_error_reply(*std::move(refusal)));
  }
  const VersionPtr version = vessels_.append_draft(std::move(draft));
  mailboxes_.send(context_.get_shard(get_slot(reading.host)),
                  DetachNotice{reading.host,
                               {visitor.id, version->stamp},
                               {message.get_reply_address(), make_write_reply(*version)}});
}

void VesselService::accept_detach_notice(DetachNotice notice) {
  vessels_.record_detached_visitor(notice.host, notice.visitor);
  mailboxes_.send_answer(notice.answer.address, std::move(notice.answer.reply));
}

v1::Reply VesselService::apply_launch(const Actor& actor, const v1::Launch& launch) {
  const WriteContext write = vessels_.begin_write(actor, UniverseTime(launch.stamp()));
  EventDraft draft =
      EventDraft::create_vessel(write, launch.vessel(), actor.player, v1::WRITE_KIND_LAUNCH);
  draft.version.vessel = vessels_.allocate_vessel_id(get_slot(actor.player));
  controls_.grant_control(draft.version.vessel, actor);
  return make_write_reply(*vessels_.append_draft(std::move(draft)));
}

Refusal VesselService::apply_event(const WriteContext& write, const VesselSnapshot& vessel,
                                   const VesselRequest& message, v1::Reply& reply) {
  const v1::Request& request = message.request;
  const HostReading reading = message.host_reading.value_or(HostReading());
  EventDecision decision;
  if (request.has_purchase()) {
    SUBSPACE_RETURN_IF_REFUSED(
        decide_purchase(write, vessel, request.purchase(), reading, decision.draft));
  } else if (request.has_split()) {
    SUBSPACE_RETURN_IF_REFUSED(decide_split(write, vessel, request.split(), reading, decision));
  } else {
    SUBSPACE_RETURN_IF_REFUSED(decide_event(write, vessel, request, decision));
  }
  if (decision.ends_control) controls_.release_control(vessel.id);
  if (request.has_remove()) {
    mailboxes_.send_refund({PlayerId(decision.draft.attributes.launcher_id()), write.stamp});
  }
  if (decision.part) {
    decision.part->version.vessel = vessels_.allocate_vessel_id(get_slot(vessel.id));
    pair_drafts(decision.draft, *decision.part);
    if (request.has_separate() || decision.part->attributes.owner_id() == write.actor.player.value)
      controls_.grant_control(decision.part->version.vessel, write.actor);
  }
  VersionPtr version = vessels_.append_draft(std::move(decision.draft));
  if (decision.part) version = vessels_.append_draft(*std::move(decision.part));
  reply = make_write_reply(*version);
  return std::nullopt;
}

void VesselService::accept_clock_change(const PilotClockChange& message) {
  controls_.set_pilot_clock(message.address.player, message.clock);
  send_confirmation(message.address);
}

void VesselService::accept_groups_change(const PilotGroupsChange& message) {
  locks_.set_queued_groups(message.pilot, message.groups);
  const Actor pilot{.player = message.pilot, .groups = message.groups};
  for (const VesselId vessel : controls_.list_vessels(message.pilot)) {
    if (!has_right(pilot, vessels_.borrow_head(vessel)->attributes->decode(), Right::kPiloting)) {
      controls_.release_control(vessel);
    }
  }
}

void VesselService::accept_logout(const PilotLogout& message) {
  controls_.release_login(message.address.player, message.first_login_id);
  send_confirmation(message.address);
}

void VesselService::send_confirmation(const ReplyAddress& address) {
  if (address.correlation_id == 0) return;
  mailboxes_.send(
      context_.get_shard(get_slot(address.player)),
      PilotConfirmation{address, context_.shard, controls_.has_controls(address.player)});
}

}  // namespace subspace
