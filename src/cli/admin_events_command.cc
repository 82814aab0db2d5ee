#include <filesystem>
#include <thread>

#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include "cli/admin_session.h"
#include "cli/time_text.h"
#include "cli/vessel_text.h"
#include "config/text_file.h"
#include "deployment/cluster_calls.h"

namespace subspace {
namespace {

constexpr Duration kEventPollInterval = 500ms;

std::string format_event(const v1::VesselEvent& event) {
  const v1::VesselVersion& version = event.version();
  std::string text =
      fmt::format("{} {} vessel={} sequence={} actor={} stamp={} name=\"{}\"",
                  format_real_time(version.real_time_ms()), format_write_kind(version),
                  version.vessel_id(), version.sequence(), format_actor(version),
                  format_time(version.stamp()), escape_text(version.attributes().name()));
  if (version.partner_id() != 0) text += fmt::format(" partner={}", version.partner_id());
  for (const v1::CargoChange& change : event.cargo_changes()) {
    text += fmt::format(" good{}={:+}", change.good_id(), change.quantity_change());
  }
  return text + "\n";
}

StatusOr<v1::ReadEvents> choose_start(const AdminSession& session) {
  v1::ReadEvents request;
  if (session.starts_at_latest) request.set_latest(true);
  if (session.file.empty()) return request;
  const StatusOr<std::string> text = read_text_file(session.file);
  if (absl::IsNotFound(text.status())) return request;
  SUBSPACE_RETURN_IF_ERROR(text.status());
  const std::string cursor(absl::StripAsciiWhitespace(*text));
  if (!cursor.empty()) request.set_cursor(cursor);
  return request;
}

// The cursor is saved after the output, so an interruption repeats events and loses none.
Status print_page(const AdminSession& session, const v1::EventPage& page, v1::ReadEvents& request) {
  if (page.expired_count() != 0) {
    fmt::print(stderr, "warning: {} events expired before they were read\n", page.expired_count());
  }
  std::string text;
  for (const v1::VesselEvent& event : page.events()) {
    text += session.prints_json ? encode_json_line(event) : format_event(event);
  }
  SUBSPACE_RETURN_IF_ERROR(print_text(text));
  if (page.next_cursor() == request.cursor()) return absl::OkStatus();
  request.set_cursor(page.next_cursor());
  return session.file.empty() ? absl::OkStatus()
                              : write_text_file(session.file, page.next_cursor() + "\n");
}

Status print_events(const AdminSession& session) {
  v1::OperatorRequest request;
  SUBSPACE_ASSIGN_OR_RETURN(*request.mutable_read_events(), choose_start(session));
  for (Status reported_status;;) {
    const StatusOr<v1::OperatorResult> result = session.send_request(request);
    Status status = result.status();
    if (result.ok()) {
      const v1::EventPage& page = result->events();
      SUBSPACE_RETURN_IF_ERROR(print_page(session, page, *request.mutable_read_events()));
      if (page.has_more()) continue;
      if (page.unavailable_shard_count() != 0) {
        status = absl::UnavailableError(
            fmt::format("{} shards are unreachable, so their events are delayed",
                        page.unavailable_shard_count()));
      }
    }
    if (!session.is_following || !(status.ok() || is_transient_failure(status))) return status;
    if (std::exchange(reported_status, status) != status && !status.ok()) {
      fmt::print(stderr, "warning: {}\n", std::string(status.message()));
    }
    std::this_thread::sleep_for(kEventPollInterval);
  }
}

}  // namespace

void add_event_stream_command(CommandLine& admin) {
  AdminCommand command = add_admin_command(
      admin, "events", "Print the launches, docks, trades and other events of all vessels",
      print_events);
  command.add_flag("--follow", command.arguments.is_following, "Keep printing new events");
  command.add_flag("--latest", command.arguments.starts_at_latest,
                   "Without a saved cursor, skip all events so far");
  command.add_option("--cursor-file", command.arguments.file,
                     "Resume from the cursor in this file, and update it after each page");
}

}  // namespace subspace
