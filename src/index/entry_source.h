#pragma once

#include <span>
#include <unordered_map>
#include <vector>

#include <absl/functional/function_ref.h>

#include "index/entry_filter.h"
#include "index/probe.h"

namespace subspace {

using EntryPointers = std::vector<const IndexEntry*>;

inline EntryPointers make_entry_pointers(std::span<const IndexEntry> entries) {
  EntryPointers pointers;
  pointers.reserve(entries.size());
  for (const IndexEntry& entry : entries) pointers.push_back(&entry);
  return pointers;
}

// Holds the entries that one source has decoded for a caller, by their index in that source.
using DecodedEntries = std::unordered_map<uint32_t, IndexEntry>;

using CandidateVisitor = absl::FunctionRef<void(const EntryPointers&)>;

class CandidateSource {
 public:
  virtual ~CandidateSource() = default;

  // Passes at least the entries that meet `query` during the arc of `probe` to `visit`, in batches.
  // `visit` may shrink the radius of `probe`, which later batches then follow. Landed entries tend
  // to come nearest first.
  virtual void visit_candidates(const Tube& query, const Probe& probe, DecodedEntries& storage,
                                CandidateVisitor visit) const = 0;

  // The same for the entries with a radius above zero that share the body and a time of `query`.
  virtual void visit_fitted_candidates(const Tube& query, CandidateVisitor visit) const {
    DecodedEntries storage;
    visit_candidates(query, make_shell_probe(), storage, visit);
  }

  // The same for the entries that share the body and a time of `query`, and pass `filter`. `visit`
  // may narrow the slots of `filter`. Returns how many rows it has skipped one by one.
  virtual size_t visit_filtered_candidates(const Tube& query, const EntryFilter& filter,
                                           CandidateVisitor visit) const {
    DecodedEntries storage;
    visit_candidates(query, make_shell_probe(filter.get_distances()), storage, visit);
    return 0;
  }
};

// Entries in memory. Pointers to them stay valid until it is changed or destroyed.
class EntrySource : public CandidateSource {
 public:
  virtual size_t get_entry_count() const = 0;
  virtual void append_all_entries(EntryPointers& output) const = 0;

  // False only if no entry is in `range`.
  virtual bool may_contain(VesselRange /*range*/) const { return true; }
  // If not, a Segment of the same entries would be much faster to search.
  virtual bool is_indexed() const { return false; }
};

}  // namespace subspace
