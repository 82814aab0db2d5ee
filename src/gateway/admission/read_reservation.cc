#include "gateway/admission/read_reservation.h"

#include <algorithm>
#include <utility>

namespace subspace {

void ReadReservation::run_when_granted(size_t max_reply_bytes, MonotonicTime now,
                                       std::function<void()> read) {
  set_bytes(0);
  max_reply_bytes_ = max_reply_bytes;
  read_ = read;
  auto on_granted = [this, read = std::move(read)](MonotonicTime grant_time) {
    start_time_ = grant_time;
    sequence_ = output_.get_admission().add_read(*this, grant_time);
    read();
  };
  output_.run_when_granted(max_reply_bytes, now, std::move(on_granted));
}

bool ReadReservation::accept_reply(size_t reply_bytes) {
  BufferAdmission& admission = output_.get_admission();
  admission.reads_by_sequence_.erase(sequence_);
  stalled_.set_bytes(0);
  if (reply_bytes == 0) return true;
  admission.min_succeeded_sequence_ = std::min(admission.min_succeeded_sequence_, sequence_);
  if (output_.get_bytes() == max_reply_bytes_) return true;
  reply_bytes = std::min(reply_bytes, max_reply_bytes_);
  if (!admission.can_grant(BufferPool::kOutput, reply_bytes)) return false;
  output_.set_bytes(reply_bytes);
  return true;
}

void ReadReservation::repeat_read(MonotonicTime now) {
  output_.run_when_granted(max_reply_bytes_, now, [read = read_](MonotonicTime) { read(); });
}

void ReadReservation::set_bytes(size_t byte_count) {
  output_.get_admission().reads_by_sequence_.erase(std::exchange(sequence_, 0));
  stalled_.set_bytes(0);
  output_.set_bytes(byte_count);
}

}  // namespace subspace
