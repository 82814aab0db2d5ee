#pragma once

#include <memory>
#include <span>
#include <vector>

#include "index/entry_source.h"

namespace subspace {

// The first `entry_count` entries of a vector, unindexed. Another thread may go on appending
// to the vector within its capacity.
class EntryBuffer final : public EntrySource {
 public:
  EntryBuffer(std::shared_ptr<const std::vector<IndexEntry>> storage, size_t entry_count)
      : storage_(std::move(storage)), entries_(storage_->data(), entry_count) {}

  size_t get_entry_count() const override { return entries_.size(); }

  void append_all_entries(EntryPointers& output) const override {
    for (const IndexEntry& entry : entries_) output.push_back(&entry);
  }

  void visit_candidates(const Tube& query, const Probe&, DecodedEntries& /*storage*/,
                        CandidateVisitor visit) const override {
    EntryPointers candidates;
    for (const IndexEntry& entry : entries_) {
      if (share_body_and_time(query, entry.tube)) candidates.push_back(&entry);
    }
    visit(candidates);
  }

 private:
  std::shared_ptr<const std::vector<IndexEntry>> storage_;
  std::span<const IndexEntry> entries_;
};

}  // namespace subspace
