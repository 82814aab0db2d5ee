#pragma once

#include <unordered_map>
#include <vector>

#include "index/index_entry.h"
#include "index/probe.h"

namespace subspace {

using EntryPointers = std::vector<const IndexEntry*>;

// Holds the entries that one source has decoded for a caller, by their index in that source.
using DecodedEntries = std::unordered_map<uint32_t, IndexEntry>;

// A container of entries. Pointers to them stay valid until it is changed or destroyed.
class EntrySource {
 public:
  virtual ~EntrySource() = default;

  virtual size_t get_entry_count() const = 0;
  virtual void append_all_entries(EntryPointers& output, DecodedEntries& storage) const = 0;
  // Appends at least the entries that meet `query` during the arc of `probe`.
  virtual void append_candidates(const Tube& query, const Probe& probe, EntryPointers& output,
                                 DecodedEntries& storage) const = 0;

  // False only if no entry is in `range`.
  virtual bool may_contain(VesselRange /*range*/) const { return true; }
  // Whether a new segment of the entries that end after `floor` would be much faster or smaller.
  virtual bool needs_rebuild(UniverseTime /*floor*/) const { return true; }
};

}  // namespace subspace
