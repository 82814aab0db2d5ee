#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <span>
#include <string>
#include <vector>

#include "index/segment_builder.h"
#include "storage/file_system.h"

namespace subspace {

// An immutable set of entries in memory-mapped k-d trees, of about 50 bytes per entry. Any thread
// may search it. Opening reads only a summary, and each other part is verified at its first use.
class SegmentFile final : public CandidateSource {
 public:
  struct Sample {
    VesselId vessel;
    UniverseTime end;
  };

  // `entries` is not empty, and sorted by end time. Both calls block.
  static StatusOr<std::shared_ptr<const SegmentFile>> create(FileSystem& files, std::string name,
                                                             const SolarSystem& system,
                                                             std::span<const IndexEntry> entries);
  static StatusOr<std::shared_ptr<const SegmentFile>> open(FileSystem& files, std::string name);

  const std::string& get_name() const { return name_; }
  size_t get_entry_count() const { return entry_count_; }
  // Evenly spaced in the order of end time, from the first entry to the last.
  std::span<const Sample> get_samples() const { return samples_; }

  // These two skip any part that fails its checksum, so call get_status() after them.
  void visit_candidates(const Tube& query, const Probe& probe, DecodedEntries& storage,
                        CandidateVisitor visit) const override;
  void append_all_entries(std::vector<IndexEntry>& output) const;
  Status get_status() const;

 private:
  SegmentFile(std::string name, std::unique_ptr<MappedFile> mapping)
      : name_(std::move(name)), mapping_(std::move(mapping)) {}

  bool read_summary();
  bool verify_nodes() const;
  // Empty if the leaf is damaged.
  std::string_view get_verified_leaf(const KdNode& leaf) const;

  std::string name_;
  std::unique_ptr<MappedFile> mapping_;
  // In `mapping_`.
  std::span<const KdNode> nodes_;
  std::string_view leaves_;

  uint64_t nodes_checksum_ = 0;
  size_t entry_count_ = 0;
  // Contains the intervals of all trees.
  TimeInterval interval_ = KdNode().interval;
  std::vector<KdTree> trees_;
  std::vector<Sample> samples_;

  mutable std::once_flag nodes_verification_;
  // Indexed like `nodes_`, once those are verified.
  mutable std::vector<std::atomic<bool>> is_leaf_verified_;
  mutable std::atomic<bool> is_damaged_ = false;
};

}  // namespace subspace
