#include "checker/checker.h"

#include <algorithm>

#include "checker/chat_check.h"
#include "checker/checks.h"
#include "checker/clock_check.h"

namespace subspace::checker {
namespace {

// So few requests may all fail for valid reasons.
constexpr uint64_t kMinRequestsForProgress = 20;

void check_final_status(const Run& run, Findings& findings) {
  const v1::UniverseStatus& status = run.final_status;
  if (status.intent_count() != 0 || status.unconfirmed_message_count() != 0) {
    findings.report(kLiveness, "{} intents and {} unconfirmed messages remain",
                    status.intent_count(), status.unconfirmed_message_count());
  }
  if (run.options.expects_no_pilots && status.piloted_vessel_count() != 0) {
    findings.report(kLiveness, "{} vessels still have a pilot", status.piloted_vessel_count());
  }
  const uint64_t live_count = std::ranges::count_if(run.vessels, [](const Vessel& vessel) {
    return vessel.has_head && !vessel.versions.back().is_removal();
  });
  if (run.options.has_unrecorded_players ? live_count > status.vessel_count()
                                         : live_count != status.vessel_count()) {
    findings.report(kDurable, "the universe counts {} vessels, but {} read back",
                    status.vessel_count(), live_count);
  }
}

// A server that refuses everything breaks no other guarantee.
template <typename Sent, typename Predicate>
void check_progress(const Run& run, StableVector<Sent> StreamStorage::* requests,
                    std::string_view name, Predicate is_selected, Findings& findings) {
  uint64_t sent_count = 0;
  bool has_acknowledgement = false;
  for (const StreamStorage& stream : run.streams) {
    for (const Sent& sent : stream.*requests) {
      if (sent.player_id == 0 || !std::invoke(is_selected, sent.content)) continue;
      ++sent_count;
      has_acknowledgement |= sent.is_acknowledged();
      if (!sent.is_unknown() || sent.has_late_retry) continue;
      findings.add_count("unknown_outcomes");
      if (run.options.expects_all_outcomes) {
        findings.report(kLiveness, "{} has no outcome", describe(sent));
      }
    }
  }
  if (sent_count >= kMinRequestsForProgress && !has_acknowledgement) {
    findings.report(kLiveness, "none of {} {} was acknowledged", sent_count, name);
  }
}

void check_liveness(const Run& run, Findings& findings) {
  check_progress(
      run, &StreamStorage::updates, "updates", [](const auto&) { return true; }, findings);
  check_progress(run, &StreamStorage::requests, "events", get_write_kind, findings);
  check_progress(run, &StreamStorage::requests, "chat messages", &v1::Request::has_send_chat,
                 findings);
  if (run.focus_request_count >= kMinRequestsForProgress &&
      findings.get_result().counts["views"] == 0) {
    findings.report(kLiveness, "none of {} requests for a focus led to a complete view",
                    run.focus_request_count);
  }
}

}  // namespace

StatusOr<CheckResult> check_record(const Record& record, const CheckOptions& options) {
  Findings findings(options);
  Run run(options);
  SUBSPACE_RETURN_IF_ERROR(load_run(record, run, findings));
  for (const char* name : {"writes", "views", "chat_messages", "refusals"})
    findings.add_count(name, 0);
  findings.add_count("frames", run.frame_count);
  findings.add_count("listings", run.listing_count);
  findings.add_count("sampling_seed", options.sampling_seed);

  match_writes(run, findings);
  findings.run_in_parallel(run.vessels.size(), [&](size_t index, Findings& thread_findings) {
    check_history(run, run.vessels[index], thread_findings);
    check_events(run, run.vessels[index], thread_findings);
    check_permissions(run, run.vessels[index], thread_findings);
    check_authority(run, run.vessels[index], thread_findings);
  });
  for (const auto& [hash, channel] : run.channels) check_channel(run, channel, findings);
  for (const auto& [player_id, player] : run.players) {
    check_clocks(run, player_id, player, findings);
    check_login_fences(player, findings);
  }
  check_frames(run, record, findings);
  check_final_status(run, findings);
  check_liveness(run, findings);
  return findings.get_result();
}

}  // namespace subspace::checker
