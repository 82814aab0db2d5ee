#include "checker/chat_check.h"
#include "checker/checks.h"
#include "checker/clock_check.h"
#include "checker/reply_check.h"
#include "checker/view_check.h"
#include "common/check.h"

namespace subspace::checker {
namespace {

struct ConnectionChecks {
  TimeCheck time;
  ViewCheck view;
  ChatReaderCheck chat;
};

class FrameChecker final : public StreamVisitor {
 public:
  FrameChecker(const Run& run, size_t stream_index, ViewSampler& sampler, Findings& findings)
      : run_(run),
        connections_(run.connections[stream_index]),
        sampler_(sampler),
        findings_(findings),
        checks_(connections_.size()) {}

  void on_request(const EntryHeader& header, const v1::Request& request) override {
    const auto& checks = checks_[header.connection_index];
    if (checks && request.has_join_channel()) checks->chat.on_join_sent(request.join_channel());
  }

  void on_frame(const EntryHeader& header, const RecordedFrame& frame) override {
    const Connection& connection = connections_[header.connection_index];
    auto& checks = checks_[header.connection_index];
    if (frame.welcome && connection.player_id != 0) {
      checks = std::make_unique<ConnectionChecks>(
          ConnectionChecks{{run_, connection, findings_},
                           {run_, connection, sampler_, findings_},
                           {run_, connection.player_id, findings_}});
    }
    if (!checks) return;
    checks->time.on_frame(header.real_time, frame);
    checks->view.on_frame(header.real_time, frame);
    check_replies(connection, header.real_time, frame, checks->chat);
    for (const ChatDigest& message : frame.chat_messages) checks->chat.on_message(message);
    for (const ChatDigest& message : frame.chat_redactions) checks->chat.check_content(message);
    delivery_count_ +=
        frame.tracked_versions.size() + (frame.has_view ? frame.view.versions.size() : 0);
  }

  uint64_t get_delivery_count() const { return delivery_count_; }

 private:
  void check_replies(const Connection& connection, MonotonicTime received_at,
                     const RecordedFrame& frame, ChatReaderCheck& chat) {
    const Read read{"reply", connection.player_id, frame.universe_time, received_at};
    for (const UpdateAcknowledgement& acknowledgement : frame.acknowledgements) {
      const Outcome* request = run_.find_outcome(connection, acknowledgement.request_id);
      if (request != nullptr && request->is_update &&
          static_cast<const SentUpdate*>(request)->content.stamp > read.time) {
        findings_.report(kWriteRules, "{} accepts {}", describe(read), describe(*request));
      }
    }
    for (const v1::Reply& reply : frame.replies) {
      const Outcome* request = run_.find_outcome(connection, reply.request_id());
      if (request == nullptr) continue;
      if (reply.has_chat() && !request->is_update) {
        chat.on_result(static_cast<const SentRequest&>(*request), reply.chat());
      } else {
        check_reply(run_, connection, *request, reply, read, findings_);
      }
    }
  }

  const Run& run_;
  const std::deque<Connection>& connections_;
  ViewSampler& sampler_;
  Findings& findings_;
  // By connection index. Null for operators, and before the Welcome.
  std::vector<std::unique_ptr<ConnectionChecks>> checks_;
  uint64_t delivery_count_ = 0;
};

}  // namespace

void check_frames(const Run& run, const Record& record, Findings& findings) {
  std::vector<ViewSampler> samplers(record.size(), ViewSampler(run));
  findings.run_in_parallel(record.size(), [&](size_t index, Findings& thread_findings) {
    FrameChecker checker(run, index, samplers[index], thread_findings);
    // The first pass has read the same bytes.
    const Status status = read_stream(record[index], checker);
    SUBSPACE_CHECK(status.ok());
    thread_findings.add_count("deliveries", checker.get_delivery_count());
  });
  for (const ViewSampler& sampler : samplers) {
    const std::vector<ViewSample>& samples = sampler.get_samples();
    findings.run_in_parallel(samples.size(), [&](size_t index, Findings& thread_findings) {
      scan_view(run, samples[index], thread_findings);
    });
  }
}

}  // namespace subspace::checker
