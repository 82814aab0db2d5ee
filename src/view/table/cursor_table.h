#pragma once

#include <limits>
#include <optional>
#include <span>
#include <vector>

#include <absl/container/inlined_vector.h>

#include "view/view_context.h"

namespace subspace {

using RowIndex = uint32_t;
inline constexpr RowIndex kNoRow = std::numeric_limits<RowIndex>::max();

// Wants each version of some rows, and advances those rows itself.
class NearReader {
 public:
  // Covers what on_near_write() reads of the reader itself.
  static constexpr size_t kWriteBytes = 88;

  virtual ~NearReader() = default;
  // A hint that precedes on_near_write(), with level 0 and then 1.
  virtual void prefetch_near_write(int level) const = 0;
  virtual void on_near_write(uint32_t entry_index, const ReportedWrite& write) = 0;
};

// The versions of many vessels at one universe time, which only moves forward.
//
// Updates are applied lazily, so any number of them costs one step. Events are not: after
// apply_events(), every row of an exact table has all its events up to the table's time and below
// the low watermark. Any subset of its rows then shows each two-vessel write wholly or not at all.
class CursorTable final : private VesselObserver {
 public:
  class Owner {
   public:
    virtual ~Owner() = default;
    // get_event_time() or get_correction_deadline() has become earlier.
    virtual void on_due_earlier() = 0;
    // It must not add rows. `previous` may be null.
    virtual void on_version_changed(RowIndex row, const HeldVersion* previous) = 0;
    // Whether the row of a hidden vessel is known and has no version. Otherwise it is missing.
    virtual bool can_omit_hidden_vessels() const { return false; }
  };

  enum class RowState : uint8_t {
    kDormant,  // needs no version before its change_time
    kKnown,
    kMissing,  // keeps its previous version until a fetch returns
    kReleased,
  };

  struct Row {
    // `version` is known to be in effect before this time.
    UniverseTime change_time;
    // Null while the vessel does not exist, or is not known to.
    HeldVersionPtr version;
    // Null, or the timeline's head: a live row then advances without loading the timeline.
    const HeldVersion* head = nullptr;
    HeldVessel* vessel = nullptr;
    absl::InlinedVector<std::pair<NearReader*, uint32_t>, 1> near_readers;
    RowState state = RowState::kDormant;
    // The low watermark holds back a version.
    bool is_blocked = false;
    bool is_in_event_list = false;
    bool is_in_correction_list = false;
    // As its observation.
    bool is_muted = false;
  };

  static constexpr uint32_t kLoggedRevisionCount = 32;

  CursorTable(ViewContext& context, Owner& owner, UniverseTime time);
  CursorTable(const CursorTable&) = delete;
  CursorTable& operator=(const CursorTable&) = delete;
  ~CursorTable() override { clear_rows(); }

  // The row is dormant until `first_time`. `vessel` must be held until the row is released.
  RowIndex add_row(HeldVessel& vessel, UniverseTime first_time);
  void reserve_rows(size_t row_count) {
    rows_.reserve(row_count);
    row_revisions_.reserve(row_count);
  }
  void lower_first_time(RowIndex row, UniverseTime first_time);
  void release_row(RowIndex row);
  // For an owner that is being destroyed.
  void clear_rows();
  std::span<const Row> get_rows() const { return rows_; }
  bool is_large() const { return rows_.size() > context_.options.max_small_scene_size; }

  void add_near_reader(RowIndex row, NearReader& reader, uint32_t entry_index);
  void remove_near_reader(RowIndex row, const NearReader& reader);

  // A row is then told of one update until it advances. So a far vessel's jump waits for the tick.
  void set_degraded(bool is_degraded) { is_degraded_ = is_degraded; }

  UniverseTime get_time() const { return time_; }
  void set_time(UniverseTime time);

  static void prefetch_versions(const Row& row);
  void advance_row(RowIndex row) {
    if (rows_[row].change_time <= time_) select_version(row);
  }
  void advance_all_rows();

  // Fetches the versions before `end_time`, and finds the rows that have events until then.
  void look_ahead(UniverseTime end_time);
  UniverseTime get_look_ahead_end() const { return look_ahead_end_; }

  // When apply_events() has work.
  UniverseTime get_event_time() const { return event_time_; }
  void apply_events();
  // Rises by one whenever an event, a fetch or a correction changes a row.
  uint32_t get_event_revision() const { return event_revision_; }
  // The row that changed at `revision`, which is one of the last kLoggedRevisionCount.
  RowIndex get_revised_row(uint32_t revision) const {
    return revised_rows_[revision % kLoggedRevisionCount];
  }
  // For each row, the revision at which it last changed.
  std::span<const uint32_t> get_row_revisions() const { return row_revisions_; }

  ClusterTime get_correction_deadline() const { return correction_deadline_; }
  // Call apply_events() first.
  void apply_corrections();

  bool is_exact() const { return missing_count_ == 0 && time_ <= look_ahead_end_; }
  // The lowest pair time that the low watermark holds back.
  std::optional<ClusterTime> get_blocked_pair_time() const { return blocked_pair_time_; }
  // The visitors that only the versions that the low watermark holds back list.
  std::vector<VesselId> list_withheld_visitors() const;

  // The number of writes since the last call.
  uint32_t take_write_count() { return std::exchange(write_count_, 0); }

 private:
  void prefetch_write(uint32_t index, int level) const override;
  bool on_write(uint32_t index, const ReportedWrite& write) override;
  void on_range_added(uint32_t index) override;

  // Returns true if further updates would change nothing until the row advances.
  bool schedule_write(RowIndex index, const ReportedWrite& write);
  // Those whose version may change until `time`.
  absl::InlinedVector<RowIndex, 256> list_changing_rows(UniverseTime time) const;
  HeldVessel::Observation& find_observation(const Row& row) const;
  Timeline::Selection find_selection(const Row& row) const;
  void select_version(RowIndex index);
  void set_state(Row& row, RowState state);
  void revise_row(RowIndex index);
  void fetch_ahead(const Row& row);
  bool may_have_event(const Row& row) const;
  void add_to_event_list(RowIndex index);
  void lower_event_time(UniverseTime time);
  void stop_observing(const Row& row);

  // In the order of how often writes and frames read them.
  std::vector<Row> rows_;
  UniverseTime time_;
  UniverseTime look_ahead_end_;
  uint32_t write_count_ = 0;
  uint32_t missing_count_ = 0;
  uint32_t event_revision_ = 0;
  bool is_degraded_ = false;
  UniverseTime event_time_ = kEndOfTime;
  ClusterTime correction_deadline_ = kEndOfClusterTime;
  std::optional<ClusterTime> blocked_pair_time_;
  ViewContext& context_;
  Owner& owner_;
  std::vector<uint32_t> row_revisions_;
  // The rows that are missing or blocked, or may have an event by `look_ahead_end_`.
  std::vector<RowIndex> event_list_;
  std::vector<RowIndex> correction_list_;
  Waiter low_watermark_waiter_;
  // A ring, by revision.
  std::vector<RowIndex> revised_rows_ = std::vector<RowIndex>(kLoggedRevisionCount);
};

static_assert(sizeof(CursorTable::Row) <= 64);

}  // namespace subspace
