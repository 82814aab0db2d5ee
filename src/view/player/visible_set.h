#pragma once

#include <algorithm>
#include <bit>
#include <limits>
#include <span>
#include <string>
#include <vector>

#include <absl/container/inlined_vector.h>

#include "view/output/view_writer.h"
#include "view/player/view_owner.h"
#include "view/table/relevancy.h"
#include "view/table/scene_table.h"

namespace subspace {

// Which changes a frame may carry.
enum class ChangeScope : uint8_t {
  kAll,
  // Newer versions of vessels that stay in view, unless they may reveal a two-vessel write.
  kIndependentVersions,
};

// The rows of a table that one player sees, and the version of each that the client holds. It is
// state, not a queue: a frame costs the same however many writes it is behind.
class VisibleSet final : private NearReader {
 public:
  explicit VisibleSet(ViewOwner& owner) : owner_(owner) {}
  VisibleSet(const VisibleSet&) = delete;
  VisibleSet& operator=(const VisibleSet&) = delete;
  ~VisibleSet() override;

  // The previous table must still exist, and `table` must last until the next call.
  void move_to_table(SceneTable& table);
  // No other row is relevant. Between ticks, rows stay near and enter as near, because a crowd that
  // is forming changes its order with every frame.
  void set_relevant_rows(std::span<const RowRelevance> rows, bool is_tick);
  size_t get_entry_count() const { return entries_.size(); }
  // Whether the client may hold a vessel that has no row. Only set_relevant_rows() finds its next.
  bool may_have_lost_rows() const { return may_have_lost_rows_; }
  // The index of the entry of `row`, which is valid until another is requested.
  uint32_t find_or_add_entry(RowIndex row);
  bool is_relevant(uint32_t index) const { return entries_[index].is_relevant; }
  void set_relevance(uint32_t index, Relevance relevance);

  // The client's version of `row`, if the row is near, and both lack exactly version `sequence`.
  const HeldVersion* find_base(RowIndex row, uint64_t sequence) const;
  // Delivers the successor of that base before the feed has reported it. The feed's report then
  // causes no frame.
  void add_early_version(RowIndex row, HeldVersionPtr version);

  void mark_changed_entries();
  void mark_events_after(uint32_t event_revision);
  void advance_near_rows();

  // The earliest stamp that a near vessel has ahead of it, and the log time of that write or zero.
  UniverseTime get_output_time() const { return output_time_; }
  ClusterTime get_output_log_time() const { return output_log_time_; }

  bool has_pair_change() const;
  bool has_changes(ChangeScope scope, UniverseTime player_time) const;
  // The client is assumed to get them.
  void take_changes(ChangeScope scope, UniverseTime player_time, ViewChanges& changes);

  // As Viewer::list_sent_definitions().
  std::vector<DefinitionReference> list_sent_definitions(
      std::span<const uint64_t> vessel_ids) const;

  void prefetch_all_entries() const {
    prefetch_bytes(entries_.data(), std::min(entries_.size() * sizeof(Entry), kMaxPrefetchBytes));
  }
  void prefetch_entries() const;
  void prefetch_rows() const;
  void prefetch_versions() const;
  // Of the differences that have yet to be encoded.
  void prefetch_payloads() const;
  // The base of the next early version, with levels 0 to 2, if its vessel is that of the last.
  void prefetch_early_base(int level) const;

 private:
  static constexpr uint32_t kNoEntry = std::numeric_limits<uint32_t>::max();

  // An entry is free if it is neither relevant nor sent.
  struct Entry {
    // Null if the client's view lacks the vessel.
    HeldVersionPtr sent;
    RowIndex row = kNoRow;
    bool is_relevant = false;
    bool is_near = false;
  };

  void prefetch_near_write(int level) const override;
  void on_near_write(uint32_t entry_index, const ReportedWrite& write) override;

  const CursorTable::Row& get_row(const Entry& entry) const {
    return table_->get_cursors().get_rows()[entry.row];
  }
  // Null if the client should not have the vessel.
  const HeldVersion* find_next_version(const Entry& entry) const;
  void set_row(uint32_t index, RowIndex row);
  // entries_.size() if `row` has none.
  uint32_t find_entry(RowIndex row) const;
  // The same. It tries the entry of the last early version first.
  uint32_t find_early_entry(RowIndex row) const;
  // The first free one from `index` on.
  uint32_t add_entry(RowIndex row, uint32_t index);
  void set_near(uint32_t index, bool is_near);

  void mark_entry(uint32_t index) { marks_[index / 64] |= uint64_t{1} << index % 64; }
  void visit_marked_entries(const auto& visit) const {
    for (uint32_t word = 0; word < marks_.size(); ++word) {
      for (uint64_t bits = marks_[word]; bits != 0; bits &= bits - 1)
        visit(64 * word + std::countr_zero(bits));
    }
  }

  ViewOwner& owner_;
  UniverseTime output_time_ = kEndOfTime;
  ClusterTime output_log_time_;
  // The entry of the last early version, and the low bits of its sequence.
  uint32_t early_index_ = kNoEntry;
  uint32_t early_sequence_ = 0;
  // A bit for each entry that may differ from its row, or is near and has a version ahead.
  absl::InlinedVector<uint64_t, 5> marks_;
  SceneTable* table_ = nullptr;
  std::vector<Entry> entries_;
  // Null once take_changes() has run.
  HeldVersionPtr early_version_;
  bool may_have_lost_rows_ = false;
  // A hash of each entry's row, which is zero only for kNoRow.
  std::string row_tags_;
};

}  // namespace subspace
