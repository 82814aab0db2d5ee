#include "checker/definition_batch_check.h"

#include <algorithm>

#include "checker/reply_check.h"

namespace subspace::checker {
namespace {

// Thinning may have deleted version `sequence`, but not the event whose attributes it has.
bool may_name_definition(const Vessel& vessel, uint64_t sequence, std::string_view hash) {
  const auto next = std::ranges::upper_bound(vessel.versions, sequence, {}, &Version::sequence);
  if (next == vessel.versions.begin()) return true;
  const Version& version = *std::prev(next);
  if (version.sequence != sequence && next == vessel.versions.end()) return true;
  return version.message == nullptr || version.message->attributes().definition_hash() == hash;
}

}  // namespace

void DefinitionBatchCheck::on_request_sent(const v1::Request& request, const ViewSample& view) {
  OpenRequest& open = open_requests_.emplace_back(OpenRequest{request.request_id()});
  for (const uint64_t vessel_id : request.get_view_definitions().vessel_ids()) {
    std::vector<uint64_t>& sequences = open.held_sequences[vessel_id];
    if (const auto held = view.versions.find(vessel_id); held != view.versions.end())
      sequences.push_back(held->second.sequence);
  }
}

void DefinitionBatchCheck::on_frame(const Read& read, const RecordedFrame& frame) {
  if (open_requests_.empty()) return;
  if (frame.has_view) {
    for (OpenRequest& open : open_requests_) {
      for (const VersionDigest& seen : frame.view.versions) {
        const auto held = open.held_sequences.find(seen.vessel_id);
        if (held != open.held_sequences.end()) held->second.push_back(seen.sequence);
      }
    }
  }
  for (const v1::Reply& reply : frame.replies) {
    const auto open =
        std::ranges::find(open_requests_, reply.request_id(), &OpenRequest::request_id);
    if (open == open_requests_.end()) continue;
    check_batch(*open, reply.definitions(), read);
    open_requests_.erase(open);
  }
}

void DefinitionBatchCheck::check_batch(const OpenRequest& request, const v1::DefinitionBatch& batch,
                                       Read read) {
  const SentRequest* sent = connection_.find_request(request.request_id);
  if (sent == nullptr) return;
  read.barrier = MonotonicTime::min();
  read.lag_ms = read.time;
  const auto& vessel_ids = sent->content.get_view_definitions().vessel_ids();
  auto vessel_id = vessel_ids.begin();
  for (const v1::Definition& definition : batch.definitions()) {
    findings_.add_count("definitions");
    if (definition.hash() != definition.content()) {
      findings_.report(kDurable, "{} returned content that does not match its hash",
                       describe(*sent));
    }
    const auto is_in_past = [&](uint64_t id) {
      const Vessel* vessel = run_.find_vessel(id);
      return vessel == nullptr ||
             may_have_definition(find_candidates(run_, *vessel, read), definition);
    };
    const auto is_held = [&](uint64_t id) {
      const Vessel* vessel = run_.find_vessel(id);
      return std::ranges::any_of(request.held_sequences.at(id), [&](uint64_t sequence) {
        return vessel == nullptr || may_name_definition(*vessel, sequence, definition.hash());
      });
    };
    if (std::none_of(vessel_id, vessel_ids.end(), is_in_past)) {
      return findings_.report(
          kNoFuture, "{} returned a definition that none of its remaining vessels has by time {}",
          describe(*sent), read.time);
    }
    vessel_id = std::find_if(vessel_id, vessel_ids.end(),
                             [&](uint64_t id) { return is_held(id) && is_in_past(id); });
    if (vessel_id == vessel_ids.end()) {
      return findings_.report(kCompleteView,
                              "{} returned a definition that the view has held for none of its "
                              "remaining vessels since it was sent",
                              describe(*sent));
    }
  }
}

}  // namespace subspace::checker
