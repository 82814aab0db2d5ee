#include "view/player/visible_set.h"

#include <algorithm>

#include <absl/container/fixed_array.h>

#include "view/tag_search.h"

namespace subspace {
namespace {

// A search for one row costs as much as a scan of this many entries.
constexpr size_t kEntriesPerSearch = 12;

char get_row_tag(RowIndex row) { return static_cast<char>(row == kNoRow ? 0 : 1 + row % 255); }

// After a move to another table, a row may be behind the client.
bool is_change(const HeldVersion* sent, const HeldVersion* next) {
  return sent != next && (sent == nullptr || next == nullptr || next->sequence > sent->sequence);
}

bool is_in_scope(const HeldVersion* sent, const HeldVersion* next, ChangeScope scope,
                 UniverseTime player_time) {
  return scope == ChangeScope::kAll ||
         (sent != nullptr && next != nullptr && next->stamp <= player_time &&
          !reveals_pair_write(sent, *next));
}

}  // namespace

VisibleSet::~VisibleSet() {
  for (uint32_t index = 0; index < entries_.size(); ++index) set_near(index, false);
}

std::vector<DefinitionReference> VisibleSet::list_sent_definitions(
    std::span<const uint64_t> vessel_ids) const {
  std::vector<const HeldVersion*> versions(vessel_ids.size());
  for (const Entry& entry : entries_) {
    if (!entry.sent) continue;
    const auto position = std::ranges::find(vessel_ids, entry.sent->vessel.value);
    if (position != vessel_ids.end()) versions[position - vessel_ids.begin()] = entry.sent.get();
  }
  std::vector<DefinitionReference> definitions;
  v1::VesselAttributes attributes;
  for (const HeldVersion* version : versions) {
    if (version == nullptr) continue;
    SUBSPACE_CHECK(attributes.ParseFromString(version->attributes->encoded));
    if (attributes.definition_hash().empty()) continue;
    definitions.push_back(
        {version->vessel, attributes.definition_hash(), attributes.definition_size()});
  }
  return definitions;
}

void VisibleSet::move_to_table(SceneTable& table) {
  std::vector<uint32_t> near_indexes;
  for (uint32_t index = 0; index < entries_.size(); ++index) {
    Entry& entry = entries_[index];
    const bool was_near = entry.is_near;
    set_near(index, false);
    if (!entry.sent) {
      entry = {};
      set_row(index, kNoRow);
      continue;
    }
    // A new scene omits a docked visitor, perhaps before its host's feed has reported the dock.
    const bool may_dock =
        entry.row != kNoRow && get_row(entry).is_in_event_list && table.get_scene();
    set_row(index, may_dock ? table.require_vessel(entry.sent->vessel)
                            : table.find_row(entry.sent->vessel));
    entry.is_relevant &= entry.row != kNoRow;
    if (was_near && entry.is_relevant) near_indexes.push_back(index);
  }
  table_ = &table;
  for (const uint32_t index : near_indexes) set_near(index, true);
}

void VisibleSet::set_relevant_rows(std::span<const RowRelevance> rows, bool is_tick) {
  absl::FixedArray<Relevance, 8192> unmatched(table_->get_cursors().get_rows().size(),
                                              Relevance::kNone);
  for (const auto [row, relevance] : rows) unmatched[row] = relevance;

  const auto take_relevance = [&](RowIndex row) {
    return row == kNoRow ? Relevance::kNone : std::exchange(unmatched[row], Relevance::kNone);
  };
  for (uint32_t index = 0; index < entries_.size(); ++index) {
    Entry& entry = entries_[index];
    Relevance relevance = take_relevance(entry.row);
    if (relevance == Relevance::kNone && entry.sent &&
        (entry.row == kNoRow || get_row(entry).state == CursorTable::RowState::kReleased)) {
      // The vessel may have gained a row since it lost one.
      set_near(index, false);
      set_row(index, table_->find_row(entry.sent->vessel));
      relevance = take_relevance(entry.row);
      may_have_lost_rows_ |= entry.row == kNoRow;
    }
    if (is_tick || !entry.is_near || relevance == Relevance::kNone) set_relevance(index, relevance);
  }

  if (entries_.empty()) entries_.reserve(rows.size() + rows.size() / 4);
  uint32_t index = 0;
  for (const auto [row, relevance] : rows) {
    if (unmatched[row] == Relevance::kNone) continue;
    index = add_entry(row, index);
    set_relevance(index, is_tick ? relevance : Relevance::kNear);
  }
}

void VisibleSet::set_row(uint32_t index, RowIndex row) {
  if (std::exchange(entries_[index].row, row) != row) row_tags_[index] = get_row_tag(row);
}

uint32_t VisibleSet::find_entry(RowIndex row) const {
  return find_tagged_index(row_tags_, get_row_tag(row),
                           [&](size_t index) { return entries_[index].row == row; });
}

uint32_t VisibleSet::find_or_add_entry(RowIndex row) {
  const uint32_t index = find_entry(row);
  return index < entries_.size() ? index : add_entry(row, 0);
}

uint32_t VisibleSet::add_entry(RowIndex row, uint32_t index) {
  index = find_tagged_index(
      row_tags_, get_row_tag(kNoRow),
      [this](size_t other) { return !entries_[other].is_relevant && !entries_[other].sent; },
      index);
  if (index == entries_.size()) {
    entries_.emplace_back();
    row_tags_.push_back(get_row_tag(kNoRow));
    marks_.resize(index / 64 + 1);
  }
  set_row(index, row);
  if (index == early_index_) early_index_ = kNoEntry;
  return index;
}

uint32_t VisibleSet::find_early_entry(RowIndex row) const {
  return early_index_ != kNoEntry && entries_[early_index_].row == row ? early_index_
                                                                       : find_entry(row);
}

const HeldVersion* VisibleSet::find_base(RowIndex row, uint64_t sequence) const {
  const uint32_t index = find_early_entry(row);
  if (index == entries_.size()) return nullptr;
  const Entry& entry = entries_[index];
  if (!entry.is_near || !entry.sent || entry.sent->sequence + 1 != sequence) return nullptr;
  const HeldVersion* head = get_row(entry).head;
  return head != nullptr && head->sequence >= sequence ? nullptr : entry.sent.get();
}

void VisibleSet::add_early_version(RowIndex row, HeldVersionPtr version) {
  early_index_ = find_early_entry(row);
  early_sequence_ = static_cast<uint32_t>(version->sequence);
  early_version_ = std::move(version);
  mark_entry(early_index_);
}

void VisibleSet::set_relevance(uint32_t index, Relevance relevance) {
  Entry& entry = entries_[index];
  const bool is_relevant = relevance != Relevance::kNone;
  set_near(index, relevance == Relevance::kNear);
  entry.is_relevant = is_relevant;
  if (is_relevant != (entry.sent != nullptr)) mark_entry(index);
  if (!is_relevant && !entry.sent) set_row(index, kNoRow);
}

void VisibleSet::set_near(uint32_t index, bool is_near) {
  Entry& entry = entries_[index];
  if (std::exchange(entry.is_near, is_near) == is_near) return;
  if (!is_near) return table_->get_cursors().remove_near_reader(entry.row, *this);
  table_->get_cursors().add_near_reader(entry.row, *this, index);
  mark_entry(index);
}

void VisibleSet::mark_changed_entries() {
  const UniverseTime look_ahead_end = table_->get_cursors().get_look_ahead_end();
  for (uint32_t index = 0; index < entries_.size(); ++index) {
    const Entry& entry = entries_[index];
    if (!entry.is_relevant) continue;
    const CursorTable::Row& row = get_row(entry);
    if (row.version != entry.sent || (entry.is_near && row.change_time <= look_ahead_end))
      mark_entry(index);
  }
}

void VisibleSet::mark_events_after(uint32_t event_revision) {
  const CursorTable& cursors = table_->get_cursors();
  const uint32_t event_count = cursors.get_event_revision() - event_revision;
  if (event_count <= CursorTable::kLoggedRevisionCount &&
      event_count * kEntriesPerSearch < entries_.size()) {
    while (event_revision != cursors.get_event_revision()) {
      const uint32_t index = find_entry(cursors.get_revised_row(++event_revision));
      if (index < entries_.size()) mark_entry(index);
    }
    return;
  }
  const std::span<const uint32_t> revisions = cursors.get_row_revisions();
  for (const Entry& entry : entries_) {
    if (entry.row < revisions.size() && revisions[entry.row] > event_revision)
      mark_entry(&entry - entries_.data());
  }
}

void VisibleSet::advance_near_rows() {
  UniverseTime output_time = kEndOfTime;
  visit_marked_entries([&](uint32_t index) {
    const Entry& entry = entries_[index];
    if (!entry.is_near) return;
    table_->get_cursors().advance_row(entry.row);
    output_time = std::min(output_time, get_row(entry).change_time);
  });
  if (output_time > table_->get_cursors().get_look_ahead_end()) output_time = kEndOfTime;
  if (std::exchange(output_time_, output_time) != output_time) output_log_time_ = {};
}

void VisibleSet::prefetch_near_write(int level) const {
  constexpr size_t kOwnerBytes = 112;
  if (output_time_ != kEndOfTime) return;
  level == 0 ? prefetch_bytes(&owner_, kOwnerBytes) : owner_.prefetch_host();
}

void VisibleSet::on_near_write(uint32_t entry_index, const ReportedWrite& write) {
  mark_entry(entry_index);
  if (entry_index == early_index_ && write.head != nullptr &&
      static_cast<uint32_t>(write.head->sequence) == early_sequence_) {
    return;
  }
  if (write.stamp >= output_time_) return;
  output_time_ = write.stamp;
  output_log_time_ = write.log_time;
  owner_.on_output_earlier();
}

const HeldVersion* VisibleSet::find_next_version(const Entry& entry) const {
  const HeldVersion* version = entry.is_relevant ? get_row(entry).version.get() : nullptr;
  if (version == nullptr || version->is_removal) return nullptr;
  const bool has_early_version = early_version_ && entry.sent &&
                                 early_version_->vessel == version->vessel &&
                                 early_version_->sequence > version->sequence;
  return has_early_version ? early_version_.get() : version;
}

bool VisibleSet::has_pair_change() const {
  bool has_change = false;
  visit_marked_entries([&](uint32_t index) {
    const HeldVersion* sent = entries_[index].sent.get();
    const HeldVersion* next = find_next_version(entries_[index]);
    has_change |= next != nullptr && is_change(sent, next) && reveals_pair_write(sent, *next);
  });
  return has_change;
}

bool VisibleSet::has_changes(ChangeScope scope, UniverseTime player_time) const {
  bool has_change = false;
  visit_marked_entries([&](uint32_t index) {
    if (has_change) return;
    const HeldVersion* sent = entries_[index].sent.get();
    const HeldVersion* next = find_next_version(entries_[index]);
    has_change = is_change(sent, next) && is_in_scope(sent, next, scope, player_time);
  });
  return has_change;
}

void VisibleSet::take_changes(ChangeScope scope, UniverseTime player_time, ViewChanges& changes) {
  const UniverseTime look_ahead_end = table_->get_cursors().get_look_ahead_end();
  visit_marked_entries([&](uint32_t index) {
    const Entry& entry = entries_[index];
    __builtin_prefetch(entry.sent.get());
    if (entry.is_relevant) __builtin_prefetch(get_row(entry).version.get());
  });
  visit_marked_entries([&](uint32_t index) {
    Entry& entry = entries_[index];
    const HeldVersion* next = find_next_version(entry);
    if (is_change(entry.sent.get(), next)) {
      if (!is_in_scope(entry.sent.get(), next, scope, player_time)) return;
      changes.push_back({std::exchange(entry.sent, next), next, entry.is_near});
      if (!entry.is_relevant) set_row(index, kNoRow);
    }
    if (!entry.is_near || get_row(entry).change_time > look_ahead_end)
      marks_[index / 64] &= ~(uint64_t{1} << index % 64);
  });
  early_version_.reset();
  may_have_lost_rows_ &= scope != ChangeScope::kAll;
  table_->record_deliveries(changes.size());
}

void VisibleSet::prefetch_entries() const {
  visit_marked_entries([this](uint32_t index) { prefetch_object(&entries_[index]); });
}

void VisibleSet::prefetch_rows() const {
  visit_marked_entries([this](uint32_t index) {
    if (entries_[index].is_near) table_->prefetch_row(entries_[index].row);
  });
}

void VisibleSet::prefetch_versions() const {
  visit_marked_entries([this](uint32_t index) {
    if (!entries_[index].is_near) return;
    __builtin_prefetch(entries_[index].sent.get());
    CursorTable::prefetch_versions(get_row(entries_[index]));
  });
}

void VisibleSet::prefetch_early_base(int level) const {
  if (early_index_ == kNoEntry) return;
  const Entry& entry = entries_[early_index_];
  if (level == 0) return prefetch_object(&entry);
  if (!entry.is_near || !entry.sent) return;
  if (level == 1) {
    table_->prefetch_row(entry.row);
    prefetch_bytes(entry.sent.get(), HeldVersion::kPrefetchBytes);
  } else if (level == 2) {
    __builtin_prefetch(get_row(entry).head);
    __builtin_prefetch(entry.sent->attributes.get());
  }
}

void VisibleSet::prefetch_payloads() const {
  visit_marked_entries([this](uint32_t index) {
    const Entry& entry = entries_[index];
    if (!entry.is_near || !entry.sent) return;
    const HeldVersion* head = get_row(entry).head;
    if (head == nullptr || head == entry.sent ||
        entry.sent->sequence + head->difference.sequence_step == head->sequence) {
      return;
    }
    prefetch_bytes(entry.sent.get(), HeldVersion::kPrefetchBytes);
    prefetch_bytes(head + 1, HeldVersion::kPrefetchBytes - sizeof(HeldVersion));
  });
}

}  // namespace subspace
