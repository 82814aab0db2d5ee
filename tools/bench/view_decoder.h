#pragma once

#include "bench/version_cache.h"
#include "checker/recorder.h"
#include "client/base_table.h"
#include "client/message_support.h"

namespace subspace::bench {

// What the ViewDecoders of one worker share.
struct DecodingWorkspace {
  explicit DecodingWorkspace(bool computes_digests) : cache(computes_digests) {}

  VersionCache cache;
  VersionSplitter splitter;
  // Of the view in the frame that was decoded last.
  std::vector<VersionPointer> versions;
  checker::ViewDigests digests;
};

// Parses the frames of one bot's connections, and decodes their views as a DifferenceDecoder would.
class ViewDecoder {
 public:
  explicit ViewDecoder(DecodingWorkspace& workspace) : workspace_(workspace) {}

  // The view of the result has no versions. They are in the workspace until its next frame.
  StatusOr<v1::ServerFrame*> decode_frame(std::string_view bytes,
                                          StackMessage<v1::ServerFrame>& storage);

 private:
  // The cache misses of a batch overlap.
  static constexpr size_t kBatchSize = 16;

  struct Batch {
    std::span<const EncodedVersion> versions;
    std::array<uint64_t, kBatchSize> hashes;
  };

  // Removes the batch from `versions`, and prefetches its slots.
  Batch take_batch(std::span<const EncodedVersion>& versions) const;
  Status decode_batch(const Batch& batch);

  DecodingWorkspace& workspace_;
  BaseTable<SharedBase> bases_;
};

}  // namespace subspace::bench
