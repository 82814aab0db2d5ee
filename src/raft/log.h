#pragma once

#include <deque>
#include <span>
#include <vector>

#include "raft/entry.h"

namespace subspace {

// The entries that follow the last compaction, and the configurations that they hold.
class RaftLog {
 public:
  explicit RaftLog(const SnapshotMetadata& snapshot);

  // The last compacted entry. Its term is known, but get_entry() starts after it.
  LogIndex get_base_index() const { return records_.front().entry.index; }
  LogIndex get_last_index() const { return records_.back().entry.index; }
  LogPosition get_last_position() const { return records_.back().entry.get_position(); }
  ClusterTime get_last_time() const { return records_.back().entry.time; }
  LogPosition get_position(LogIndex index) const { return get_record(index).entry.get_position(); }
  ClusterTime get_time(LogIndex index) const { return get_record(index).entry.time; }
  bool is_loaded(LogIndex index) const { return get_record(index).is_loaded; }
  // Requires is_loaded().
  const RaftEntry& get_entry(LogIndex index) const;
  bool contains(LogPosition position) const;
  // The last position that exceeds `limit` in neither term nor index, unless it is compacted.
  std::optional<LogPosition> find_possible_match(LogPosition limit) const;
  // The memory used by the entries in (`after`, `last`] while they are loaded.
  size_t count_bytes(LogIndex after, LogIndex last) const;

  LogIndex get_commit_index() const { return commit_index_; }
  // A configuration takes effect when it is appended.
  const RaftConfiguration& get_configuration() const { return configurations_.back(); }
  const RaftConfiguration& get_committed_configuration() const;
  SnapshotMetadata get_snapshot_metadata(LogIndex index) const;

  void append(RaftEntry entry);
  // Removes the entries from `index` on, which must be uncommitted.
  void truncate_from(LogIndex index);
  void commit_through(LogIndex index);
  void compact_through(LogIndex index);
  // Frees the data of the committed entries in (`after`, `last`]. Both skip compacted entries.
  void unload_entries(LogIndex after, LogIndex last);
  void reload_entries(std::span<const RaftEntry> entries);

 private:
  struct Record {
    RaftEntry entry;
    size_t cumulative_bytes = 0;
    bool is_loaded = true;
  };

  const Record& get_record(LogIndex index) const;
  size_t find_configuration(LogIndex index) const;

  std::deque<Record> records_;                     // starts with the base
  std::vector<RaftConfiguration> configurations_;  // starts with the one in effect at the base
  LogIndex commit_index_;
};

}  // namespace subspace
