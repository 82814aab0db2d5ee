#include "checker/chat_check.h"
#include "checker/checks.h"
#include "checker/clock_check.h"
#include "checker/definition_batch_check.h"
#include "checker/grant_check.h"
#include "checker/reply_check.h"
#include "checker/stamp_check.h"
#include "checker/view_check.h"
#include "common/check.h"

namespace subspace::checker {
namespace {

struct ConnectionChecks {
  ConnectionChecks(const Run& run, const Connection& connection, std::vector<ViewSample>& samples,
                   Findings& findings)
      : time(run, connection, findings),
        grant(run, connection, findings),
        view(run, connection, clock, samples, findings),
        definitions(run, connection, findings),
        chat(run, connection.player_id, findings),
        stamp(run, connection, clock, findings) {}

  StatedClock clock;
  TimeCheck time;
  GrantCheck grant;
  ViewCheck view;
  DefinitionBatchCheck definitions;
  ChatReaderCheck chat;
  StampCheck stamp;
};

// The connections of one stream whose index is `index` modulo `count`.
struct StreamPart {
  size_t stream_index = 0;
  size_t index = 0;
  size_t count = 1;
  std::vector<ViewSample> samples;
};

// Each part decodes its whole stream, which costs less than checking it.
std::vector<StreamPart> divide_streams(const Record& record, size_t thread_count) {
  size_t total_bytes = 1;
  for (const Stream& stream : record) total_bytes += stream.bytes.size();
  std::vector<StreamPart> parts;
  for (size_t stream_index = 0; stream_index < record.size(); ++stream_index) {
    const size_t count = record[stream_index].bytes.size() * thread_count / total_bytes + 1;
    for (size_t index = 0; index < count; ++index) parts.push_back({stream_index, index, count});
  }
  return parts;
}

class FrameChecker final : public StreamVisitor {
 public:
  FrameChecker(const Run& run, StreamPart& part, Findings& findings)
      : run_(run),
        connections_(run.streams[part.stream_index].connections),
        part_(part),
        findings_(findings),
        checks_(connections_.size()) {}

  void on_login(const EntryHeader&, const v1::Login& login, bool) override {
    login_focuses_.push_back(login.focus());
  }

  void on_request(const EntryHeader& header, const v1::Request& request) override {
    const auto& checks = checks_[header.connection_index];
    if (!checks) return;
    if (request.has_join_channel())
      checks->chat.on_join_sent(request.request_id(), request.join_channel());
    if (request.has_leave_channel()) checks->chat.on_leave_sent(request.leave_channel());
    if (request.has_get_view_definitions())
      checks->definitions.on_request_sent(request, checks->view.get_view());
    if (request.has_track()) checks->view.on_track_sent(request.request_id(), header.real_time);
    if (request.has_set_focus())
      checks->view.on_focus_sent(request.set_focus().focus(), header.real_time);
    if (request.sync().has_focus())
      checks->view.on_focus_sent(request.sync().focus(), header.real_time);
  }

  void on_frame(const EntryHeader& header, const RecordedFrame& frame) override {
    const Connection& connection = connections_[header.connection_index];
    auto& checks = checks_[header.connection_index];
    if (frame.welcome && connection.player_id != 0 &&
        header.connection_index % part_.count == part_.index) {
      checks = std::make_unique<ConnectionChecks>(run_, connection, part_.samples, findings_);
      checks->view.on_focus_sent(login_focuses_[header.connection_index], connection.login_sent_at);
    }
    if (!checks) return;
    checks->clock.on_frame(frame);
    checks->time.on_frame(header.real_time, frame.universe_time, checks->clock.get_clock());
    checks->grant.on_frame(header.real_time, frame);
    checks->view.on_frame(header.real_time, frame);
    const Read read{"reply", connection.player_id, frame.universe_time, header.real_time};
    check_replies(connection, read, frame, *checks);
    for (const ChatDigest& message : frame.chat_messages) {
      checks->chat.on_message(message, header.real_time);
    }
    for (const ChatDigest& message : frame.chat_redactions) checks->chat.check_content(message);
    if (!frame.disconnect && is_sampled(run_.options, read, run_.frame_count)) {
      checks->view.check_lag();
      if (run_.options.checks_lag) checks->chat.check_lag(header.real_time);
    }
    delivery_count_ +=
        frame.tracked_versions.size() + (frame.has_view ? frame.view.versions.size() : 0);
  }

  uint64_t get_delivery_count() const { return delivery_count_; }

 private:
  void check_replies(const Connection& connection, const Read& read, const RecordedFrame& frame,
                     ConnectionChecks& checks) {
    checks.stamp.on_frame(read, frame);
    checks.definitions.on_frame(read, frame);
    for (const v1::Reply& reply : frame.replies) {
      const Outcome* request = connection.find_outcome(reply.request_id());
      if (request == nullptr) continue;
      if (reply.has_chat() && !request->is_update) {
        checks.chat.on_result(static_cast<const SentRequest&>(*request), reply.chat(),
                              read.received_at);
      } else {
        check_reply(run_, connection, *request, reply, read, findings_);
      }
    }
  }

  const Run& run_;
  const std::deque<Connection>& connections_;
  StreamPart& part_;
  Findings& findings_;
  // By connection index. Null for operators and other parts, and before the Welcome.
  std::vector<std::unique_ptr<ConnectionChecks>> checks_;
  // By connection index.
  std::vector<v1::Focus> login_focuses_;
  uint64_t delivery_count_ = 0;
};

}  // namespace

void check_frames(const Run& run, const Record& record, Findings& findings) {
  std::vector<StreamPart> parts = divide_streams(record, run.options.thread_count);
  findings.run_in_parallel(parts.size(), [&](size_t index, Findings& thread_findings) {
    FrameChecker checker(run, parts[index], thread_findings);
    // The first pass has read the same bytes.
    const Status status = read_stream(record[parts[index].stream_index], checker);
    SUBSPACE_CHECK(status.ok());
    thread_findings.add_count("deliveries", checker.get_delivery_count());
  });
  const ScanIndex scan_index(run);
  std::vector<const ViewSample*> samples;
  for (const StreamPart& part : parts) {
    for (const ViewSample& sample : part.samples) samples.push_back(&sample);
  }
  findings.run_in_parallel(samples.size(), [&](size_t index, Findings& thread_findings) {
    scan_view(run, scan_index, *samples[index], thread_findings);
  });
}

}  // namespace subspace::checker
