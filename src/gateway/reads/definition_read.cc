#include "gateway/reads/definition_read.h"

#include <memory>
#include <utility>

#include "gateway/admission/cpu_costs.h"

namespace subspace {

DefinitionRead::DefinitionRead(GatewayContext& context, AccountBudgets& budgets, VesselId vessel,
                               UniverseTime time, ReplyCallback on_reply)
    : context_(context),
      budgets_(budgets),
      vessel_(vessel),
      time_(time),
      reservation_(context.stalled_reads),
      reply_timer_(
          context.loop, [this, on_reply = std::move(on_reply)]() mutable { on_reply(*reply_); },
          SchedulingClass::kRead),
      tasks_(context.loop) {
  look_up_vessel();
}

void DefinitionRead::look_up_vessel() {
  context_.views.get_vessel(
      vessel_, time_, tasks_.guard([this](v1::Reply reply) { accept_vessel(std::move(reply)); }));
}

void DefinitionRead::accept_vessel(v1::Reply reply) {
  const auto& attributes = reply.vessel().version().attributes();
  // In advance, so that closing the connection does not avoid the charge.
  budgets_.charge_cpu_time(estimate_lookup_cost(2) +
                           estimate_transfer_cost(attributes.definition_size()));
  hash_ = attributes.definition_hash();
  if (hash_.empty()) {
    if (!reply.has_error()) reply.mutable_definition();
    return schedule_reply(std::make_shared<const v1::Reply>(std::move(reply)));
  }
  reservation_.run_when_granted(attributes.definition_size(), [this] { read_content(); });
}

void DefinitionRead::read_content() {
  const auto on_read = [this](DefinitionCache::ReplyPtr reply) {
    if (reply == nullptr) return look_up_vessel();
    if (reservation_.accept_reply(*reply)) schedule_reply(std::move(reply));
  };
  context_.definitions.read_definition(hash_, vessel_, time_, tasks_.guard(on_read));
}

void DefinitionRead::schedule_reply(DefinitionCache::ReplyPtr reply) {
  reply_ = std::move(reply);
  reply_timer_.start(Duration::zero());
}

}  // namespace subspace
