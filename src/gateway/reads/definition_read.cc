#include "gateway/reads/definition_read.h"

#include <algorithm>
#include <utility>

#include "gateway/admission/cpu_costs.h"
#include "model/definition_frame.h"
#include "model/protocol.h"
#include "model/reply.h"

namespace subspace {
namespace {

// Longer than a usual fetch from the object store.
constexpr Duration kMaxBatchWait = 300ms;

}  // namespace

DefinitionRead::DefinitionRead(GatewayContext& context, AccountBudgets& budgets,
                               ReplyCallback on_reply)
    : context_(context),
      budgets_(budgets),
      reservation_(context.buffers),
      batch_timer_(context.loop, [this] { finish_reads(); }),
      reply_timer_(
          context.loop,
          [this, on_reply = std::move(on_reply)]() mutable { on_reply(make_reply()); },
          SchedulingClass::kRead) {}

void DefinitionRead::read_at_time(VesselId vessel, UniverseTime time) {
  budgets_.charge_cpu_time(estimate_lookup_cost(1));
  context_.views.get_vessel(vessel, time,
                            reads_.emplace(context_.loop).guard([this](const v1::Reply& reply) {
                              accept_vessel(reply);
                            }));
}

void DefinitionRead::accept_vessel(const v1::Reply& reply) {
  if (reply.has_error()) refusal_ = reply.error();
  const v1::VesselVersion& version = reply.vessel().version();
  const v1::VesselAttributes& attributes = version.attributes();
  if (!attributes.definition_hash().empty()) {
    entries_.push_back({{VesselId(version.vessel_id()), attributes.definition_hash(),
                         attributes.definition_size()}});
  }
  reserve_output();
}

void DefinitionRead::read_from_view(const v1::GetViewDefinitions& request, const Viewer& viewer) {
  is_batch_ = true;
  accepts_zstd_ = request.accepts_zstd();
  budgets_.charge_cpu_time(estimate_lookup_cost(1));
  size_t byte_count = 0;
  const std::span vessel_ids(request.vessel_ids().data(), request.vessel_ids().size());
  for (DefinitionReference& definition : viewer.list_sent_definitions(vessel_ids)) {
    const auto has_hash = [&](const Entry& entry) {
      return entry.definition.hash == definition.hash;
    };
    if (std::ranges::any_of(entries_, has_hash)) continue;
    byte_count += definition.size;
    if (byte_count > kMaxDefinitionBatchBytes && !entries_.empty()) break;
    entries_.push_back({std::move(definition)});
  }
  reserve_output();
}

void DefinitionRead::reserve_output() {
  if (entries_.empty()) return reply_timer_.start(Duration::zero());
  size_t byte_count = 0;
  for (const Entry& entry : entries_) byte_count += entry.definition.size;
  // In advance, so that closing the connection does not avoid the charge.
  budgets_.charge_cpu_time(estimate_definition_cost(entries_.size(), byte_count));
  reservation_.run_when_granted(byte_count, context_.loop.get_time(), [this] { read_frames(); });
}

void DefinitionRead::read_frames() {
  reads_.emplace(context_.loop);
  pending_count_ = entries_.size();
  for (Entry& entry : entries_) {
    if (const DefinitionFrame frame = context_.definitions.find_frame(entry.definition.hash)) {
      accept_frame(entry, frame, {});
      continue;
    }
    // The cache gets the frame even if this read has ended, because its client will ask again.
    auto on_read = [&cache = context_.definitions, hash = entry.definition.hash,
                    accept = reads_->guard(
                        std::bind_front(&DefinitionRead::accept_frame, this, std::ref(entry)))](
                       const DefinitionFrame& frame, const Refusal& refusal) mutable {
      if (frame) cache.insert_frame(hash, frame);
      accept(frame, refusal);
    };
    context_.views.read_definition(entry.definition, std::move(on_read));
  }
}

void DefinitionRead::accept_frame(Entry& entry, const DefinitionFrame& frame,
                                  const Refusal& refusal) {
  entry.frame = frame;
  if (frame) reply_bytes_ += accepts_zstd_ ? frame->size() : entry.definition.size;
  if (refusal) {
    // NOT_FOUND would be a statement about the vessel, which a new request finds out.
    refusal_ = refusal;
    refusal_->set_code(v1::UNAVAILABLE);
  }
  if (--pending_count_ == 0) return finish_reads();
  if (frame && !batch_timer_.is_running()) batch_timer_.start(kMaxBatchWait);
}

void DefinitionRead::finish_reads() {
  reads_.reset();
  batch_timer_.stop();
  if (reservation_.accept_reply(reply_bytes_)) return reply_timer_.start(Duration::zero());
  for (Entry& entry : entries_) entry.frame = nullptr;
  reply_bytes_ = 0;
  reservation_.repeat_read(context_.loop.get_time());
}

v1::Reply DefinitionRead::make_reply() const {
  if (refusal_ && std::ranges::none_of(entries_, [](const Entry& entry) { return !!entry.frame; }))
    return make_error_reply(*refusal_);
  v1::Reply reply;
  if (is_batch_) {
    reply.mutable_definitions();
  } else {
    reply.mutable_definition();
  }
  for (const auto& [reference, frame] : entries_) {
    if (!frame) continue;
    v1::Definition& definition =
        is_batch_ ? *reply.mutable_definitions()->add_definitions() : *reply.mutable_definition();
    definition.set_hash(reference.hash);
    if (accepts_zstd_) {
      definition.set_zstd_frame(*frame);
    } else if (std::optional<std::string> content = decompress_definition_frame(*frame)) {
      definition.set_content(*std::move(content));
    } else {
      return make_error_reply(make_error(
          v1::UNAVAILABLE, "the stored definition of vessel {} is malformed", reference.vessel));
    }
  }
  return reply;
}

}  // namespace subspace
