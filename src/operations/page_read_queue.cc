#include "operations/page_read_queue.h"

#include "model/refusal.h"
#include "model/reply.h"

namespace subspace {
namespace {

constexpr Duration kPageReadPollInterval = 2ms;

}  // namespace

void PageReadQueue::add_read(Callback<void(ReplyCallback)> start, ReplyCallback on_reply) {
  if (waiting_reads_.empty() && start_times_by_sequence_.empty()) window_.reset_size();
  waiting_reads_.push_back({std::move(start), std::move(on_reply), loop_.get_time()});
  if (!timer_.is_running()) start_reads();
}

void PageReadQueue::start_reads() {
  const MonotonicTime now = loop_.get_time();
  const Milliseconds timeout(settings_.request_timeout_ms());
  std::erase_if(start_times_by_sequence_,
                [now](const auto& entry) { return now - entry.second >= kStalledReadAge; });
  while (!waiting_reads_.empty()) {
    const bool has_expired = now - waiting_reads_.front().arrival_time >= timeout;
    if (!has_expired && start_times_by_sequence_.size() >= window_.get_size()) {
      return timer_.start(kPageReadPollInterval);
    }
    Read read = std::move(waiting_reads_.front());
    waiting_reads_.pop_front();
    if (has_expired) {
      read.on_reply(make_error_reply(make_error(
          v1::UNAVAILABLE, "the read waited behind other operator reads for request_timeout_ms {}",
          timeout.count())));
      continue;
    }
    start_times_by_sequence_[++last_sequence_] = now;
    read.start(tasks_.guard([this, sequence = last_sequence_,
                             on_reply = std::move(read.on_reply)](const v1::Reply& reply) mutable {
      start_times_by_sequence_.erase(sequence);
      window_.record_reply(reply);
      on_reply(reply);
    }));
  }
}

}  // namespace subspace
