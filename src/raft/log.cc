#include "raft/log.h"

#include <algorithm>

#include "common/check.h"

namespace subspace {

RaftLog::RaftLog(const SnapshotMetadata& snapshot)
    : configurations_{snapshot.configuration}, commit_index_(snapshot.position.index) {
  records_.push_back({{snapshot.position.term, snapshot.position.index, snapshot.time}});
}

const RaftLog::Record& RaftLog::get_record(LogIndex index) const {
  SUBSPACE_CHECK(get_base_index() <= index && index <= get_last_index());
  return records_[index.value - get_base_index().value];
}

const RaftEntry& RaftLog::get_entry(LogIndex index) const {
  SUBSPACE_CHECK(index > get_base_index() && is_loaded(index));
  return get_record(index).entry;
}

bool RaftLog::contains(LogPosition position) const {
  return get_base_index() <= position.index && position.index <= get_last_index() &&
         get_position(position.index) == position;
}

std::optional<LogPosition> RaftLog::find_possible_match(LogPosition limit) const {
  const auto end = std::ranges::partition_point(records_, [&](const Record& record) {
    return record.entry.term <= limit.term && record.entry.index <= limit.index;
  });
  if (end == records_.begin()) return std::nullopt;
  return std::prev(end)->entry.get_position();
}

size_t RaftLog::count_bytes(LogIndex after, LogIndex last) const {
  return get_record(last).cumulative_bytes - get_record(after).cumulative_bytes;
}

size_t RaftLog::find_configuration(LogIndex index) const {
  size_t offset = configurations_.size() - 1;
  while (configurations_[offset].index > index) --offset;
  return offset;
}

const RaftConfiguration& RaftLog::get_committed_configuration() const {
  return configurations_[find_configuration(commit_index_)];
}

SnapshotMetadata RaftLog::get_snapshot_metadata(LogIndex index) const {
  const RaftEntry& entry = get_record(index).entry;
  return {entry.get_position(), entry.time, configurations_[find_configuration(index)]};
}

void RaftLog::append(RaftEntry entry) {
  SUBSPACE_CHECK(entry.index == get_last_index() + 1 && entry.term >= get_last_position().term);
  if (entry.type == RaftEntryType::kConfiguration) {
    ByteReader reader(entry.get_data());
    auto configuration = decode_configuration(reader);
    SUBSPACE_CHECK(configuration);
    // A leader proposes a configuration only after the previous one is committed.
    commit_through(get_configuration().index);
    configurations_.push_back(*std::move(configuration));
  }
  const size_t bytes = records_.back().cumulative_bytes + sizeof(Record) + entry.get_data().size();
  records_.push_back({std::move(entry), bytes});
}

void RaftLog::truncate_from(LogIndex index) {
  SUBSPACE_CHECK(index > commit_index_);
  while (get_last_index() >= index) records_.pop_back();
  configurations_.resize(find_configuration(get_last_index()) + 1);
}

void RaftLog::commit_through(LogIndex index) {
  SUBSPACE_CHECK(index <= get_last_index());
  commit_index_ = std::max(commit_index_, index);
}

void RaftLog::compact_through(LogIndex index) {
  SUBSPACE_CHECK(index <= commit_index_);
  while (get_base_index() < index) records_.pop_front();
  records_.front().entry.data = nullptr;
  configurations_.erase(configurations_.begin(),
                        configurations_.begin() + find_configuration(get_base_index()));
}

void RaftLog::unload_entries(LogIndex after, LogIndex last) {
  SUBSPACE_CHECK(last <= commit_index_);
  for (LogIndex index = std::max(after, get_base_index()) + 1; index <= last; index = index + 1) {
    Record& record = records_[index.value - get_base_index().value];
    record.entry.data = nullptr;
    record.is_loaded = false;
  }
}

void RaftLog::reload_entries(std::span<const RaftEntry> entries) {
  for (const RaftEntry& entry : entries) {
    if (entry.index <= get_base_index()) continue;
    SUBSPACE_CHECK(contains(entry.get_position()));
    Record& record = records_[entry.index.value - get_base_index().value];
    record.entry.data = entry.data;
    record.is_loaded = true;
  }
}

}  // namespace subspace
