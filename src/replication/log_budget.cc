#include "replication/log_budget.h"

namespace subspace {
namespace {

constexpr size_t kBulkCommandBytes = size_t{64} << 10;

}  // namespace

void SpillUsage::operator+=(const SpillUsage& other) {
  file_bytes += other.file_bytes;
  entry_count += other.entry_count;
  loaded_bytes += other.loaded_bytes;
}

void SpillUsage::operator-=(const SpillUsage& other) {
  file_bytes -= other.file_bytes;
  entry_count -= other.entry_count;
  loaded_bytes -= other.loaded_bytes;
}

void LogBudget::update_usage(LogUsage& group, const LogUsage& usage) {
  for (const auto field :
       {&LogUsage::retained_bytes, &LogUsage::committed_bytes, &LogUsage::checkpointing_bytes,
        &LogUsage::uncommitted_bytes, &LogUsage::proposed_bytes}) {
    total_.*field += usage.*field - group.*field;
  }
  group = usage;
}

size_t LogBudget::get_used_bytes() const {
  return total_.retained_bytes + 2 * (total_.committed_bytes + total_.uncommitted_bytes);
}

bool LogBudget::can_propose(const LogUsage& group, size_t entry_bytes, size_t command_bytes) const {
  if (total_.proposed_bytes >= max_proposed_bytes_ &&
      group.proposed_bytes + entry_bytes > get_reserve(max_proposed_bytes_)) {
    return false;
  }
  if (fits_in_reserve(group, entry_bytes)) return true;
  // Bulk data is checkpointed at once, so a longer queue for the store would gain nothing.
  if (command_bytes > kBulkCommandBytes && total_.checkpointing_bytes > capacity_bytes_ / 16) {
    return false;
  }
  // Leaders stop before followers do, because a refused append is sent again and again.
  return total_.committed_bytes < max_committed_bytes_ / 4 * 3;
}

// A group that cannot checkpoint frees nothing, so it leaves half of the limit to the others.
bool LogBudget::can_append(const LogUsage& group, size_t byte_count, bool can_checkpoint) const {
  return total_.committed_bytes < max_committed_bytes_ / (can_checkpoint ? 1 : 2) ||
         fits_in_reserve(group, byte_count);
}

bool LogBudget::can_apply(const LogUsage& group) const {
  return total_.committed_bytes < max_committed_bytes_ || fits_in_reserve(group, 0) ||
         total_.checkpointing_bytes <= max_committed_bytes_ / 4;
}

bool LogBudget::has_excess_retention() const {
  return total_.retained_bytes > get_min_retained_bytes() &&
         get_used_bytes() > capacity_bytes_ / 8 * 5;
}

bool LogBudget::may_need_early_checkpoint() const {
  return total_.committed_bytes > total_.checkpointing_bytes + max_committed_bytes_ / 8;
}

// Leaders stop only an eighth above the total at which checkpoints start. A hot group must not wait
// for that total: its checkpoint would take longer than that eighth lasts.
bool LogBudget::needs_early_checkpoint(size_t byte_count) const {
  return byte_count > max_committed_bytes_ / 8 ||
         (total_.committed_bytes > total_.checkpointing_bytes + max_committed_bytes_ / 8 * 5 &&
          byte_count > get_reserve(max_committed_bytes_) / 2);
}

bool LogBudget::record_checkpoint(size_t byte_count) {
  unflushed_bytes_ += byte_count;
  if (unflushed_bytes_ <= capacity_bytes_ / 2) return false;
  on_flush_queued();
  return true;
}

}  // namespace subspace
