#include "operations/page_read_queue.h"

#include "model/refusal.h"
#include "model/reply.h"

namespace subspace {
namespace {

constexpr Duration kPageReadPollInterval = 2ms;

}  // namespace

void PageReadQueue::add_read(Callback<void(ReplyCallback)> start, ReplyCallback on_reply) {
  reads_.add_item({std::move(start), std::move(on_reply)}, loop_.get_time());
  if (!timer_.is_running()) start_reads();
}

void PageReadQueue::start_reads() {
  const MonotonicTime now = loop_.get_time();
  const Milliseconds timeout(settings_.request_timeout_ms());
  while (std::optional<Read> read = reads_.take_expired_item(now, timeout)) {
    read->on_reply(make_error_reply(make_error(
        v1::UNAVAILABLE, "the read waited behind other operator reads for request_timeout_ms {}",
        timeout.count())));
  }
  while (reads_.count_startable_items(now) > 0) {
    auto [read, permit] = reads_.start_item(now);
    read.start(tasks_.guard([this, permit = permit,
                             on_reply = std::move(read.on_reply)](const v1::Reply& reply) mutable {
      reads_.finish_item(permit, reply);
      on_reply(reply);
    }));
  }
  if (reads_.has_waiting_items()) timer_.start(kPageReadPollInterval);
}

}  // namespace subspace
