#include "view/reads/vessel_reads.h"

#include <algorithm>
#include <set>

#include "common/slot.h"
#include "model/history_errors.h"
#include "model/protocol.h"
#include "model/reply.h"
#include "model/version.h"
#include "view/output/release.h"

namespace subspace {
namespace {

// Beyond it, make_motion() may clamp a coordinate.
constexpr double kMaxEncodedDistanceM = 4.6e15;
// Estimates of CPU time, as in gateway/admission/cpu_costs.h.
constexpr Duration kRepeatedPageCost = 1ms;
constexpr Duration kDroppedVisitorCost = 8us;

// A vessel that was removed, or is launched later, reads exactly like one that never existed.
Refusal check_exists(const std::vector<HeldVersionPtr>& versions, VesselId vessel) {
  if (!versions.empty() && !versions[0]->is_removal) return {};
  v1::Error error = make_error(v1::NOT_FOUND, "vessel {} does not exist at this time", vessel);
  error.set_vessel_id(vessel.value);
  return error;
}

// Only operators read before the floor, where the absence of a version proves nothing.
Refusal check_floor(UniverseTime time, UniverseTime floor) {
  if (time >= floor) return {};
  return make_error(v1::TARGET_IN_PAST,
                    "time {} is before the cleanup floor {}, where history is incomplete", time,
                    floor);
}

// A node's cursor may be the id of a vessel that is unlisted for the player. This is the highest id
// up to it that is in the page or ends a slot, or zero.
VesselId find_public_cursor(const v1::VesselPage& page) {
  const uint64_t cursor = page.next_after_vessel_id();
  if (cursor == ~uint64_t{0}) return VesselId(cursor);
  const uint64_t slot_start = make_vessel_id(get_slot(VesselId(cursor + 1)), 0).value;
  const uint64_t last_id =
      page.vessels().empty() ? 0 : page.vessels().rbegin()->version().vessel_id();
  return VesselId(std::max(last_id, slot_start == 0 ? 0 : slot_start - 1));
}

std::set<uint64_t> list_hosts(const v1::VesselPage& page) {
  std::set<uint64_t> hosts;
  for (const v1::VesselRecord& record : page.vessels())
    hosts.insert(record.version().attributes().host_id());
  hosts.erase(0);
  return hosts;
}

}  // namespace

void VesselReads::get_vessel(VesselId vessel, UniverseTime time, ReplyCallback on_done,
                             bool is_for_write) {
  internal::ReadRequest request;
  request.set_is_for_write(is_for_write);
  request.set_time(time.value);
  request.mutable_get_vessel()->set_vessel_id(vessel.value);
  const auto make_reply = [this, vessel, time](Answer& answer) {
    if (const Refusal refusal = check_exists(answer.versions, vessel))
      return make_error_reply(check_floor(time, answer.cleanup_floor).value_or(*refusal));
    v1::Reply reply;
    *reply.mutable_vessel() = make_record(*answer.versions[0], time);
    return reply;
  };
  run_read({context_.feeds.get_vessel_shard(vessel)}, std::move(request), make_reply,
           std::move(on_done));
}

std::vector<ShardId> VesselReads::list_shards(VesselId vessel) const {
  std::vector<ShardId> shards;
  for (uint32_t index = context_.feeds.get_vessel_shard(vessel).value;
       index < context_.settings.shard_count(); ++index) {
    shards.emplace_back(index);
  }
  return shards;
}

void VesselReads::charge_answer(const Answer& answer, const Searcher& searcher) {
  for (const internal::ReadResponse& response : answer.responses)
    *searcher.cost += 1us * response.search_cost_us();
}

void VesselReads::list_vessels(const v1::ListVessels& listing, UniverseTime time,
                               const Searcher& searcher, ReplyCallback on_done) {
  const uint32_t limit = std::min(get_page_size(listing.limit()), kMaxVesselPageSize);
  internal::ReadRequest request;
  request.set_time(time.value);
  request.set_reader_id(searcher.player.value);
  *request.mutable_list_vessels() = listing;
  request.mutable_list_vessels()->set_limit(limit);
  continue_listing(std::make_shared<Listing>(std::move(request), searcher, std::move(on_done)));
}

void VesselReads::continue_listing(const ListingPtr& listing) {
  listing->dropped_visitor_count = 0;
  read_page_with_hosts(
      listing, {}, [this, listing](v1::Reply page) { finish_listing(listing, std::move(page)); });
}

void VesselReads::finish_listing(const ListingPtr& listing, v1::Reply page) {
  v1::ListVessels& request = *listing->request.mutable_list_vessels();
  const VesselId cursor(page.vessels().next_after_vessel_id());
  if (cursor == VesselId()) return listing->on_done(std::move(page));
  if (listing->dropped_visitor_count > request.limit() / 2 &&
      listing->request.hosts_read_time() == 0)
    return skip_visitors_elsewhere(listing);
  if (listing->searcher.player == PlayerId()) return listing->on_done(std::move(page));
  const VesselId public_cursor = find_public_cursor(page.vessels());
  if (public_cursor.value > request.after_vessel_id()) {
    page.mutable_vessels()->set_next_after_vessel_id(public_cursor.value);
    return listing->on_done(std::move(page));
  }
  *listing->searcher.cost += kRepeatedPageCost;
  request.set_after_vessel_id(cursor.value);
  continue_listing(listing);
}

// A visitor that was docked before its host was read, and still is afterwards, was at that host's
// body during the listing.
void VesselReads::skip_visitors_elsewhere(const ListingPtr& listing) {
  internal::ReadRequest request;
  request.set_time(listing->request.time());
  request.mutable_find_hosts_elsewhere()->set_body_id(listing->request.list_vessels().body_id());
  read_answer(
      list_shards(), std::move(request), [this, listing](const Refusal& refusal, Answer& answer) {
        if (refusal) return listing->on_done(make_error_reply(*refusal));
        charge_answer(answer, listing->searcher);
        *listing->searcher.cost += kRepeatedPageCost;
        for (const internal::ReadResponse& response : answer.responses)
          listing->request.mutable_skipped_host_ids()->MergeFrom(response.host_ids());
        listing->request.set_hosts_read_time(std::max<int64_t>(answer.low_watermark.value, 1));
        continue_listing(listing);
      });
}

// A removal is not in the page, so read_page() cannot see that it follows a visitor's undock or
// detach. Each repetition takes the removal of another host.
void VesselReads::read_page_with_hosts(const ListingPtr& listing, std::set<uint64_t> absent_hosts,
                                       ReplyCallback on_done) {
  auto on_page = [this, listing, absent_hosts = std::move(absent_hosts),
                  on_done = std::move(on_done)](v1::Reply page) mutable {
    const std::set<uint64_t> hosts = list_hosts(page.vessels());
    if (hosts.empty()) return on_done(std::move(page));
    const UniverseTime time(listing->request.time());
    auto on_hosts = [this, listing, absent_hosts, hosts, time, page = std::move(page),
                     on_checked = std::move(on_done)](const Refusal& refusal,
                                                      BodiesByVessel bodies) mutable {
      if (refusal) return on_checked(make_error_reply(*refusal));
      bool is_outdated = false;
      for (const uint64_t host : hosts)
        is_outdated |= !bodies.contains(host) && absent_hosts.insert(host).second;
      if (is_outdated) return read_page_with_hosts(listing, absent_hosts, std::move(on_checked));
      const v1::ListVessels& request = listing->request.list_vessels();
      if (request.has_owner_id()) return on_checked(std::move(page));
      auto on_filtered = [listing, count = page.vessels().vessels_size(),
                          on_checked = std::move(on_checked)](v1::Reply filtered) mutable {
        listing->dropped_visitor_count = count - filtered.vessels().vessels_size();
        *listing->searcher.cost += kDroppedVisitorCost * listing->dropped_visitor_count;
        on_checked(std::move(filtered));
      };
      filter_visitors(std::move(page), std::move(bodies), BodyId(request.body_id()), time,
                      std::move(on_filtered));
    };
    find_bodies(hosts, time, std::move(on_hosts));
  };
  read_page(listing, 0, std::move(on_page));
}

// The nodes read at different moments, so a write during the read may be on its host only. The page
// is then read again after that write. If others keep coming, it ends before such a host, or holds
// nothing else.
void VesselReads::read_page(const ListingPtr& listing, int64_t awaited_pair_time,
                            ReplyCallback on_done) {
  auto on_answer = [this, listing, awaited_pair_time, on_done = std::move(on_done)](
                       Refusal refusal, Answer& answer) mutable {
    const UniverseTime time(listing->request.time());
    charge_answer(answer, listing->searcher);
    if (!refusal) refusal = check_floor(time, answer.cleanup_floor);
    if (refusal) return on_done(make_error_reply(*refusal));
    truncate_page(answer, listing->request.list_vessels().limit());
    const auto& versions = answer.versions;
    const auto unresolved = std::ranges::find_if(versions, [&](const HeldVersionPtr& version) {
      return !is_below_low_watermark(*version, answer.low_watermark);
    });
    if (unresolved != versions.end() && awaited_pair_time == 0) {
      return read_page(listing,
                       std::ranges::max(versions, {}, &HeldVersion::pair_time)->pair_time.value,
                       std::move(on_done));
    }
    truncate_page(answer, std::max<size_t>(unresolved - versions.begin(), 1));
    on_done(make_page(answer, time));
  };
  internal::ReadRequest request = listing->request;
  request.set_awaited_pair_time(awaited_pair_time);
  read_answer(list_shards(VesselId(listing->request.list_vessels().after_vessel_id())),
              std::move(request), std::move(on_answer));
}

void VesselReads::find_approaches(const v1::FindApproaches& search, UniverseTime time,
                                  const Searcher& searcher, ReplyCallback on_done) {
  auto on_vessel = [this, search, time, searcher,
                    on_done = std::move(on_done)](v1::Reply reply) mutable {
    if (reply.has_error()) return on_done(std::move(reply));
    const Version version = decode_version(reply.vessel().version());
    if (version.attributes->is_docked()) {
      return on_done(make_error_reply(attribute_error(
          version.vessel, make_error(v1::DOCKED, "docked to host_id {}, so search from that vessel",
                                     version.attributes->get_host()))));
    }
    const size_t limit = search.limit() == 0 ? kDefaultApproachCount : search.limit();
    internal::ReadRequest request;
    request.set_time(time.value);
    request.set_reader_id(searcher.player.value);
    internal::ApproachSearch& message = *request.mutable_approach_search();
    *message.mutable_request() = search;
    message.mutable_request()->set_limit(limit);
    *message.mutable_path() = encode_legs({&version.motion, 1});
    message.mutable_path()->MergeFrom(encode_legs(version.get_path().legs));
    const auto make_reply = [this, limit, time, searcher](Answer& answer) {
      charge_answer(answer, searcher);
      const Refusal refusal = check_floor(time, answer.cleanup_floor);
      return refusal ? make_error_reply(*refusal) : make_approach_list(answer, limit, time);
    };
    run_read(list_shards(), std::move(request), make_reply, std::move(on_done));
  };
  get_vessel(VesselId(search.vessel_id()), time, std::move(on_vessel));
}

v1::Reply VesselReads::make_approach_list(const Answer& answer, size_t limit,
                                          UniverseTime time) const {
  std::vector<std::pair<const v1::Approach*, const HeldVersion*>> entries;
  for (const internal::ReadResponse& response : answer.responses) {
    for (const v1::Approach& approach : response.approaches()) {
      SUBSPACE_CHECK(entries.size() < answer.versions.size());
      entries.emplace_back(&approach, answer.versions[entries.size()].get());
    }
  }
  std::ranges::sort(entries, {}, [](const auto& entry) {
    return std::pair(entry.first->distance_m(), entry.second->vessel);
  });
  entries.resize(std::min(entries.size(), limit));
  v1::Reply reply;
  v1::ApproachList& list = *reply.mutable_approaches();
  for (const auto& [approach, version] : entries) {
    v1::Approach& message = *list.add_approaches() = *approach;
    *message.mutable_vessel() = make_record(*version, time);
  }
  return reply;
}

// The visitors are read again after their hosts. One that has left its host meanwhile has a
// position of its own, even if it has docked again.
void VesselReads::filter_visitors(v1::Reply page, BodiesByVessel host_bodies, BodyId body,
                                  UniverseTime time, ReplyCallback on_done) {
  std::set<uint64_t> visitors;
  for (const v1::VesselRecord& record : page.vessels().vessels()) {
    if (record.version().attributes().host_id() != 0) visitors.insert(record.version().vessel_id());
  }
  auto on_visitors = [page = std::move(page), host_bodies = std::move(host_bodies), body,
                      on_done = std::move(on_done)](const Refusal& refusal,
                                                    BodiesByVessel visitor_bodies) mutable {
    if (refusal) return on_done(make_error_reply(*refusal));
    const auto is_elsewhere = [&](const v1::VesselRecord& record) {
      const uint64_t host = record.version().attributes().host_id();
      if (host == 0) return false;
      const auto& [visitor, motion_epoch] = visitor_bodies[record.version().vessel_id()];
      const bool is_same_dock = visitor.host_id() == host &&
                                motion_epoch == decode_version(record.version()).motion.epoch;
      return (is_same_dock ? host_bodies[host].entry : visitor).body_id() != body.value;
    };
    auto& records = *page.mutable_vessels()->mutable_vessels();
    records.erase(std::remove_if(records.begin(), records.end(), is_elsewhere), records.end());
    on_done(std::move(page));
  };
  find_bodies(visitors, time, std::move(on_visitors));
}

void VesselReads::find_bodies(const std::set<uint64_t>& vessel_ids, UniverseTime time,
                              Callback<void(Refusal, BodiesByVessel)> on_done) {
  std::set<ShardId> shards;
  for (const uint64_t id : vessel_ids) shards.insert(context_.feeds.get_vessel_shard(VesselId(id)));
  internal::ReadRequest request;
  request.set_time(time.value);
  request.mutable_find_bodies()->mutable_vessel_ids()->Add(vessel_ids.begin(), vessel_ids.end());
  auto on_answer = [time, on_done = std::move(on_done)](const Refusal& refusal,
                                                        Answer& answer) mutable {
    BodiesByVessel bodies;
    for (const internal::ReadResponse& response : answer.responses) {
      for (const internal::VesselBody& entry : response.bodies())
        bodies[entry.vessel_id()].entry = entry;
    }
    for (const HeldVersionPtr& version : answer.versions) {
      if (version) bodies[version->vessel.value].motion_epoch = version->motion.epoch;
    }
    on_done(refusal ? refusal : check_floor(time, answer.cleanup_floor), std::move(bodies));
  };
  read_answer({shards.begin(), shards.end()}, std::move(request), std::move(on_answer));
}

void VesselReads::list_versions(const v1::ListVersions& listing, ReplyCallback on_done) {
  internal::ReadRequest request;
  *request.mutable_list_versions() = listing;
  request.mutable_list_versions()->set_limit(get_page_size(listing.limit()));
  const auto make_reply = [](Answer& answer) {
    v1::Reply reply;
    v1::OperatorResult& result = *reply.mutable_operator_result();
    for (const HeldVersionPtr& version : answer.versions)
      *result.add_versions() = release_message(*version, kEndOfTime);
    result.set_has_more_versions(answer.responses[0].has_more_versions());
    return reply;
  };
  run_read({context_.feeds.get_vessel_shard(VesselId(listing.vessel_id()))}, std::move(request),
           make_reply, std::move(on_done));
}

void VesselReads::finalize_refusal(const v1::Error& provisional, ReplyCallback on_done) {
  const VesselId vessel(provisional.vessel_id());
  internal::ReadRequest request;
  request.set_is_for_write(true);
  request.set_time(kMaxUniverseTime.value);
  request.mutable_get_vessel()->set_vessel_id(vessel.value);
  const auto make_reply = [provisional](Answer& answer) {
    if (answer.versions.empty() || !answer.versions[0]->is_removal)
      return make_error_reply(finalize_error(provisional, nullptr));
    // Of a removal in the player's future, the error states only the stamp.
    const v1::VesselVersion removal = release_message(*answer.versions[0], kEndOfTime);
    return make_error_reply(finalize_error(provisional, &removal));
  };
  run_read({context_.feeds.get_vessel_shard(vessel)}, std::move(request), make_reply,
           std::move(on_done));
}

void VesselReads::run_read(std::vector<ShardId> shards, internal::ReadRequest request,
                           Callback<v1::Reply(Answer&)> make_reply, ReplyCallback on_done) {
  read_answer(std::move(shards), std::move(request),
              [make_reply = std::move(make_reply), on_done = std::move(on_done)](
                  const Refusal& refusal, Answer& answer) mutable {
                on_done(refusal ? make_error_reply(*refusal) : make_reply(answer));
              });
}

void VesselReads::read_answer(std::vector<ShardId> shards, internal::ReadRequest request,
                              Callback<void(Refusal, Answer&)> on_answer) {
  ++context_.statistics.read_count;
  auto on_responses = [this, on_answer = std::move(on_answer)](
                          std::vector<internal::ReadResponse> responses) mutable {
    Answer answer = decode_responses(std::move(responses));
    if (std::ranges::count(answer.versions, HeldVersionPtr()) > 0) answer.responses.clear();
    on_answer(client_.check_responses(answer.responses), answer);
  };
  client_.start_read(std::move(shards), std::move(request), std::move(on_responses));
}

VesselReads::Answer VesselReads::decode_responses(std::vector<internal::ReadResponse> responses) {
  Answer answer{.responses = std::move(responses)};
  for (const internal::ReadResponse& response : answer.responses) {
    const uint64_t end = response.next_after_vessel_id();
    if (end != 0 && (answer.cursor == 0 || end < answer.cursor)) answer.cursor = end;
    answer.low_watermark = std::min(answer.low_watermark, ClusterTime(response.resolved_time()));
    answer.cleanup_floor = std::max(answer.cleanup_floor, UniverseTime(response.cleanup_floor()));
  }
  for (const internal::ReadResponse& response : answer.responses) {
    for (ByteReader reader(response.versions()); !reader.is_empty();) {
      const VersionRecord record = read_version_record(reader);
      if (reader.has_failed() || !record.attributes) {
        answer.versions.emplace_back();
      } else if (answer.cursor == 0 || record.header.vessel.value <= answer.cursor) {
        answer.versions.push_back(
            decoder_.decode_version(record, decoder_.decode_attributes(*record.attributes)));
      }
    }
  }
  return answer;
}

void VesselReads::truncate_page(Answer& answer, size_t limit) {
  std::ranges::sort(answer.versions, {}, &HeldVersion::vessel);
  if (answer.versions.size() <= limit) return;
  answer.versions.resize(limit);
  answer.cursor = answer.versions.back()->vessel.value;
}

v1::Reply VesselReads::make_page(const Answer& answer, UniverseTime time) const {
  v1::Reply reply;
  reply.mutable_vessels()->set_next_after_vessel_id(answer.cursor);
  for (const HeldVersionPtr& version : answer.versions)
    *reply.mutable_vessels()->add_vessels() = make_record(*version, time);
  return reply;
}

v1::VesselRecord VesselReads::make_record(const HeldVersion& version, UniverseTime time) const {
  v1::VesselRecord record;
  *record.mutable_version() = release_message(version, time);
  record.set_time(time.value);
  const Motion& motion = version.get_path().get_motion(time);
  if (version.is_docked) {
    record.set_status(v1::VESSEL_STATUS_DOCKED);
  } else if (motion.is_landed) {
    record.set_status(v1::VESSEL_STATUS_LANDED);
    encode_motion(motion, *record.mutable_motion());
  } else if (const Location location = locate(context_.system, motion, time); location.is_crashed) {
    record.set_status(v1::VESSEL_STATUS_CRASHED);
  } else if (norm(location.state.position) <= kMaxEncodedDistanceM) {
    encode_motion(make_motion(location.body, time, location.state), *record.mutable_motion());
  }
  return record;
}

}  // namespace subspace
