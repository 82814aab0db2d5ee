#include <algorithm>
#include <mutex>
#include <set>

#include "checker/checks.h"

namespace subspace::checker {
namespace {

// A vessel that a request would create.
struct Creation {
  const SentRequest* request = nullptr;
  int64_t stamp = 0;
  const v1::NewVessel* initial = nullptr;
  const v1::ImportedVessel* imported = nullptr;
};

// By stamp and state hash. Relaunches and splits are under {0, 0}.
using UnknownCreations = std::multimap<std::pair<int64_t, uint32_t>, Creation>;

std::vector<Creation> get_creations(const SentRequest& sent) {
  const v1::Request& request = sent.content;
  if (request.has_launch()) return {{&sent, request.launch().stamp(), &request.launch().vessel()}};
  if (request.has_separate()) {
    return {{&sent, request.separate().stamp(), &request.separate().part()}};
  }
  if (request.operator_request().has_relaunch() || request.has_split()) return {{&sent}};
  std::vector<Creation> creations;
  for (const v1::ImportedVessel& imported : request.operator_request().create_vessels().vessels()) {
    creations.push_back({&sent, imported.stamp(), &imported.vessel(), &imported});
  }
  return creations;
}

auto to_comparable(const v1::Grant& grant) {
  return std::tuple(grant.everyone(),
                    std::set(grant.player_ids().begin(), grant.player_ids().end()),
                    std::set(grant.group_ids().begin(), grant.group_ids().end()));
}

auto to_comparable(const v1::AccessPolicy& access) {
  return std::tuple(to_comparable(access.piloting()), to_comparable(access.docking()),
                    to_comparable(access.trading()), to_comparable(access.merging()),
                    access.lead_limit_ms(), access.hides_cargo(), access.is_unlisted());
}

auto to_comparable(const google::protobuf::RepeatedPtrField<v1::Offer>& offers) {
  std::set<std::tuple<uint32_t, int, int, bool, uint64_t>> summaries;
  for (const v1::Offer& offer : offers) {
    summaries.emplace(offer.offer_id(), offer.gives_size(), offer.takes_size(), offer.is_standing(),
                      offer.player_id());
  }
  return summaries;
}

bool has_requested_name(const v1::VesselAttributes& attributes, const v1::RenameVessel& request) {
  if (request.module_id() == 0) return attributes.name() == request.name();
  return std::ranges::any_of(attributes.modules(), [&](const v1::Module& module) {
    return module.module_id() == request.module_id() && module.name() == request.name();
  });
}

// Whether `sent` asks for the retained event `version` of a vessel that already existed.
bool matches_request(const Version& version, const SentRequest& sent) {
  const v1::Request& request = sent.content;
  if (get_vessel_write_kind(request, version.vessel_id) != version.kind) return false;
  const v1::VesselVersion& message = *version.message;
  const v1::VesselAttributes& attributes = message.attributes();
  if (message.actor_id() != sent.player_id || !matches_station_fields(version, request))
    return false;
  if (const auto named = get_named_vessels(request); named.size() == 2) {
    return message.partner_id() == (named[0] == version.vessel_id ? named[1] : named[0]);
  }
  switch (request.kind_case()) {
    case v1::Request::kSeparate:
      return version.stamp == request.separate().stamp() &&
             version.state_hash == hash_state(request.separate().state(), Form::kCompact) &&
             are_plans_equal(version.plan, find_plan(request.separate()));
    case v1::Request::kChangeDefinition:
      return attributes.definition_hash() == request.change_definition().definition();
    case v1::Request::kTransferOwnership:
      return attributes.owner_id() == request.transfer_ownership().new_owner_id();
    case v1::Request::kRename:
      return attributes.name() == request.rename().name();
    case v1::Request::kOperatorRequest:
      return version.kind != v1::WRITE_KIND_RENAME ||
             has_requested_name(attributes, request.operator_request().rename_vessel());
    case v1::Request::kSetAccess:
      return to_comparable(attributes.access()) == to_comparable(request.set_access().access());
    case v1::Request::kSetOffers:
      return to_comparable(attributes.offers()) == to_comparable(request.set_offers().offers());
    default:
      return true;
  }
}

bool matches_creation(const Version& version, const Creation& creation) {
  if (get_write_kind(creation.request->content) != version.kind) return false;
  if (creation.initial == nullptr) {
    return version.message->actor_id() == creation.request->player_id &&
           matches_station_fields(version, creation.request->content);
  }
  const v1::NewVessel& initial = *creation.initial;
  const v1::VesselAttributes& attributes = version.message->attributes();
  const uint64_t owner_id =
      creation.imported != nullptr ? creation.imported->owner_id() : creation.request->player_id;
  return version.stamp == creation.stamp && version.state_time == version.stamp &&
         version.state_hash == hash_state(initial.state(), Form::kCompact) &&
         are_plans_equal(version.plan, find_plan(initial)) &&
         version.message->actor_id() == creation.request->player_id &&
         attributes.name() == initial.name() && attributes.kind() == initial.kind() &&
         attributes.port_count() == initial.port_count() &&
         attributes.definition_hash() == initial.definition() &&
         (version.kind == v1::WRITE_KIND_SEPARATE || attributes.owner_id() == owner_id);
}

// A retried page lists its versions twice.
void sort_retained_versions(Vessel& vessel) {
  std::ranges::sort(vessel.versions, {}, [](const Version& version) {
    return std::pair(version.sequence, version.message == nullptr);
  });
  const auto duplicates = std::ranges::unique(vessel.versions, {}, &Version::sequence);
  vessel.versions.erase(duplicates.begin(), duplicates.end());
}

void index_send_times(Vessel& vessel) {
  MonotonicTime earliest = kNever;
  for (auto version = vessel.versions.rbegin(); version != vessel.versions.rend(); ++version) {
    if (version->write == nullptr) return;
    version->suffix_sent_at = earliest = std::min(earliest, version->write->sent_at);
  }
}

// What the threads of match_writes() share.
struct SharedMatches {
  // Guards `unknown_creations` and Run::inferred_requests.
  std::mutex mutex;
  UnknownCreations unknown_creations;
  // Acknowledged events that the read-back did not return, by vessel id. It is complete before
  // several threads run.
  HashMap<uint64_t, std::vector<Version>> dropped_events;
};

class WriteMatcher {
 public:
  WriteMatcher(Run& run, SharedMatches& shared, Findings& findings)
      : run_(run), shared_(shared), findings_(findings) {}

  // An event can write to several vessels, so this stage has one thread.
  void match_acknowledged_events() {
    for (const StreamStorage& stream : run_.streams) {
      for (const SentRequest& sent : stream.requests) {
        if (!get_write_kind(sent.content) || sent.is_refused) continue;
        add_creations(sent);
        if (sent.is_acknowledged() && sent.player_id != 0) add_acknowledged_event(sent);
      }
    }
    for (const Version& version : dropped_)
      shared_.dropped_events[version.vessel_id].push_back(version);
  }

  void match_other_writes(Vessel& vessel) {
    if (const auto found = shared_.dropped_events.find(vessel.id);
        found != shared_.dropped_events.end()) {
      dropped_ = found->second;
    }
    for (const SentUpdate* update : vessel.updates) {
      if (update->sequence != 0) add_acknowledged_update(vessel, *update);
    }
    match_unknown_updates(vessel);
    check_update_plans(vessel);
    match_unknown_events(vessel);
    merge_dropped_versions(vessel);
    derive_inherited_fields(vessel);
    index_send_times(vessel);
  }

 private:
  template <typename Predicate>
  void add_acknowledged(Vessel& vessel, const Version& expected, Predicate matches) {
    const auto found =
        std::ranges::lower_bound(vessel.versions, expected.sequence, {}, &Version::sequence);
    if (found == vessel.versions.end() || found->sequence != expected.sequence) {
      dropped_.push_back(expected);
    } else if (found->write != nullptr) {
      report_shared_sequence(*found, expected);
    } else if (found->stamp != expected.stamp || !matches(*found)) {
      findings_.report(kDurable, "{} reads back with other contents, as {}",
                       describe(*expected.write), describe(*found));
    } else {
      found->write = expected.write;
      if (found->motion == nullptr) found->motion = expected.motion;
    }
  }

  void report_shared_sequence(const Version& first, const Version& second) {
    findings_.report(kDurable, "{} was acknowledged to both {} and {}", describe(first),
                     describe(*first.write), describe(*second.write));
  }

  void set_state(Version& version, const auto& write) {
    const v1::VesselState& state = write.state();
    version.plan = find_plan(write);
    version.state_hash = hash_state(state, Form::kCompact);
    version.state_time = version.stamp;
    version.motion = &run_.motions.emplace_back(to_motion(state.motion()));
  }

  static void set_creation(Vessel& vessel, const Creation& creation) {
    vessel.creation = creation.request;
    vessel.initial = creation.initial;
    vessel.imported = creation.imported;
  }

  void add_creations(const SentRequest& sent) {
    const std::vector<Creation> creations = get_creations(sent);
    const auto& imported_ids = sent.reply.operator_result().vessel_ids();
    for (int index = 0; index < std::ssize(creations); ++index) {
      const Creation& creation = creations[index];
      if (sent.is_acknowledged()) {
        add_acknowledged_creation(creation, index < imported_ids.size()
                                                ? imported_ids[index]
                                                : sent.reply.write().vessel_id());
      } else {
        const uint32_t hash =
            creation.initial == nullptr ? 0 : hash_state(creation.initial->state(), Form::kCompact);
        shared_.unknown_creations.emplace(std::pair(creation.stamp, hash), creation);
      }
    }
  }

  void add_acknowledged_creation(const Creation& creation, uint64_t vessel_id) {
    Vessel& vessel = run_.get_or_add_vessel(vessel_id);
    if (vessel.creation != nullptr) {
      findings_.report(kDurable, "vessel id {} was given to both {} and {}", vessel_id,
                       describe(*vessel.creation), describe(*creation.request));
      return;
    }
    set_creation(vessel, creation);
    Version expected{{vessel_id, 1, creation.stamp, *get_write_kind(creation.request->content)}};
    expected.write = creation.request;
    const Version* retained = vessel.find_version(1);
    if (creation.initial == nullptr) {
      if (retained == nullptr) return;
      expected.stamp = retained->stamp;
    } else if (retained == nullptr) {
      set_state(expected, *creation.initial);
    }
    add_acknowledged(vessel, expected,
                     [&](const Version& found) { return matches_creation(found, creation); });
  }

  void add_acknowledged_event(const SentRequest& sent) {
    const v1::WriteResult& result = sent.reply.write();
    const std::vector<uint64_t> named = get_named_vessels(sent.content);
    for (size_t index = 0; index < named.size(); ++index) {
      const bool is_partner = index == 1 || sent.content.has_separate() || sent.content.has_split();
      Version expected{{named[index], is_partner ? result.partner_sequence() : result.sequence(),
                        result.stamp(), *get_vessel_write_kind(sent.content, named[index])}};
      expected.write = &sent;
      if (sent.content.has_separate()) set_state(expected, sent.content.separate());
      if (!is_partner) expected.host_id = sent.content.dock().host_id();
      Vessel& vessel = run_.get_or_add_vessel(named[index]);
      if (expected.is_paired() || sent.content.has_merge()) {
        vessel.pairs[expected.sequence] = is_partner
                                              ? std::pair(result.vessel_id(), result.sequence())
                                              : std::pair(named[1], result.partner_sequence());
      }
      add_acknowledged(vessel, expected,
                       [&](const Version& found) { return matches_request(found, sent); });
    }
  }

  void add_acknowledged_update(Vessel& vessel, const SentUpdate& update) {
    const RecordedUpdate& content = update.content;
    Version expected{
        {vessel.id, update.sequence, content.stamp, v1::WRITE_KIND_UPDATE, content.state_hash}};
    expected.state_time = content.stamp;
    expected.write = &update;
    expected.motion = &content.motion;
    expected.plan = content.plan;
    add_acknowledged(vessel, expected, [&](const Version& found) {
      return !found.is_event() && found.state_hash == content.state_hash;
    });
  }

  bool is_by_unrecorded_player(const Version& version) const {
    return run_.options.has_unrecorded_players && version.is_event() &&
           version.message->actor_id() != 0 && !run_.players.contains(version.message->actor_id());
  }

  void report_unexplained(const Vessel& vessel, const Version& version, const Outcome* similar) {
    if (similar != nullptr && !similar->is_refused) {
      findings_.report(kOnce, "{} is a second effect of {}", describe(version), describe(*similar));
    } else if (similar != nullptr) {
      findings_.report(kDurable, "{} is the effect of {}", describe(version), describe(*similar));
    } else if (is_by_unrecorded_player(version)) {
      findings_.add_count("unrecorded_events");
    } else if (run_.options.is_record_complete || vessel.creation != nullptr) {
      findings_.report(kDurable, "{} matches no write that was sent and not refused",
                       describe(version));
    }
  }

  // Matches updates whose sequence no reply gave, acknowledged ones first.
  void match_unknown_updates(Vessel& vessel) {
    std::multimap<std::pair<int64_t, uint32_t>, SentUpdate*> by_content;
    for (Version& version : vessel.versions) {
      if (version.write != nullptr || version.is_event()) continue;
      for (size_t index = by_content.size(); index < vessel.updates.size(); ++index) {
        const RecordedUpdate& content = vessel.updates[index]->content;
        by_content.emplace(std::pair(content.stamp, content.state_hash), vessel.updates[index]);
      }
      const auto [first, last] = by_content.equal_range({version.stamp, version.state_hash});
      const auto best = std::ranges::min_element(first, last, {}, [](const auto& entry) {
        const SentUpdate& update = *entry.second;
        return std::tuple(update.sequence != 0, update.is_refused, !update.is_acknowledged());
      });
      SentUpdate* update = best == last ? nullptr : best->second;
      if (update == nullptr || update->sequence != 0 || update->is_refused) {
        report_unexplained(vessel, version, update);
        continue;
      }
      update->sequence = version.sequence;
      version.write = update;
      version.motion = &update->content.motion;
    }
  }

  void check_update_plans(const Vessel& vessel) {
    for (const Version& version : vessel.versions) {
      if (version.write != nullptr && version.write->is_update &&
          !are_plans_equal(version.plan,
                           static_cast<const SentUpdate*>(version.write)->content.plan)) {
        findings_.report(kDurable, "{} differs from the flight plan of {}", describe(version),
                         describe(*version.write));
      }
    }
  }

  void match_unknown_creation(Vessel& vessel, Version& version) {
    const std::scoped_lock lock(shared_.mutex);
    for (const auto& key : {std::pair(version.stamp, version.state_hash), {0, 0}}) {
      for (auto [entry, last] = shared_.unknown_creations.equal_range(key); entry != last;
           ++entry) {
        if (!matches_creation(version, entry->second)) continue;
        set_creation(vessel, entry->second);
        // Any unknown relaunch or similar split matches, so its send time proves nothing.
        if (vessel.initial != nullptr) version.write = vessel.creation;
        shared_.unknown_creations.erase(entry);
        return;
      }
    }
    report_unexplained(vessel, version, nullptr);
  }

  // Matches events of unknown outcome, and those of operators, whose replies give no sequence.
  void match_unknown_events(Vessel& vessel) {
    std::vector<const SentRequest*> candidates;
    std::ranges::copy_if(vessel.requests, std::back_inserter(candidates), [](const auto* sent) {
      return sent->is_unknown() || (sent->player_id == 0 && sent->is_acknowledged());
    });
    const v1::VesselVersion* last_message = nullptr;
    for (Version& version : vessel.versions) {
      const v1::VesselVersion* previous = last_message;
      if (version.message != nullptr) last_message = version.message;
      if (version.write != nullptr || !version.is_event()) continue;
      const auto matches = [&](const SentRequest* sent) { return matches_request(version, *sent); };
      // A rename to the current name also matches the event of a rename with another target.
      auto found = std::ranges::find_if(candidates, [&](const SentRequest* sent) {
        return previous != nullptr && matches(sent) &&
               keeps_other_names(version, previous->attributes(), sent->content);
      });
      if (found == candidates.end()) found = std::ranges::find_if(candidates, matches);
      if (version.sequence == 1) {
        match_unknown_creation(vessel, version);
      } else if (found != candidates.end()) {
        const std::scoped_lock lock(shared_.mutex);
        // Several requests may match, so only the earliest send time is certain.
        version.write = &run_.inferred_requests.emplace_back(**found);
        run_.inferred_requests.back().acknowledged_at = kNever;
        candidates.erase(found);
      } else {
        const auto similar = std::ranges::find_if(vessel.requests, matches);
        report_unexplained(vessel, version, similar == vessel.requests.end() ? nullptr : *similar);
      }
    }
  }

  void merge_dropped_versions(Vessel& vessel) {
    if (dropped_.empty()) return;
    std::vector<Version>& versions = vessel.versions;
    versions.reserve(versions.size() + dropped_.size());
    versions.insert(versions.end(), dropped_.begin(), dropped_.end());
    std::ranges::sort(versions, {}, &Version::sequence);
    const auto duplicates = std::ranges::unique(versions, [&](const auto& left, const auto& right) {
      if (left.sequence == right.sequence) report_shared_sequence(left, right);
      return left.sequence == right.sequence;
    });
    versions.erase(duplicates.begin(), duplicates.end());
  }

  void derive_inherited_fields(Vessel& vessel) const {
    for (size_t index = 0; index < vessel.versions.size(); ++index) {
      Version& version = vessel.versions[index];
      if (version.message != nullptr) {
        version.host_id = version.message->attributes().host_id();
        if (version.is_paired()) {
          vessel.pairs[version.sequence] = {version.message->partner_id(),
                                            version.message->partner_sequence()};
        }
        continue;
      }
      if (index == 0) continue;
      const Version& previous = vessel.versions[index - 1];
      const bool has_gap = vessel.has_gap_before(index);
      if (!version.is_event()) {
        if (!has_gap || previous.stamp > run_.cleanup_floor) version.message = previous.message;
      } else if (version.motion == nullptr && !has_gap && version.kind != v1::WRITE_KIND_UNDOCK &&
                 version.kind != v1::WRITE_KIND_DETACH) {
        version.motion = previous.motion;
        version.plan = previous.plan;
        version.state_time = previous.state_time;
        if (version.host_id == 0) version.host_id = previous.host_id;
      }
    }
  }

  Run& run_;
  SharedMatches& shared_;
  Findings& findings_;
  // Acknowledged versions that the read-back did not return.
  std::vector<Version> dropped_;
};

}  // namespace

void match_writes(Run& run, Findings& findings) {
  findings.run_in_parallel(run.vessels.size(), [&](size_t index, Findings&) {
    sort_retained_versions(run.vessels[index]);
    std::ranges::stable_sort(run.vessels[index].requests, {}, &Outcome::sent_at);
  });
  SharedMatches shared;
  WriteMatcher(run, shared, findings).match_acknowledged_events();
  findings.run_in_parallel(run.vessels.size(), [&](size_t index, Findings& thread_findings) {
    WriteMatcher(run, shared, thread_findings).match_other_writes(run.vessels[index]);
  });
}

}  // namespace subspace::checker
