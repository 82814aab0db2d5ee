#pragma once

#include <map>
#include <memory>
#include <string>
#include <string_view>

#include "storage/key_value_store.h"
#include "tiering/segment_builder.h"

namespace subspace {

// One kind of a shard's data that can move to the object store, as its leader sees it. Calls block,
// and `store` is a snapshot.
class ColdSource {
 public:
  virtual ~ColdSource() = default;

  // Adds data of the upload queue until `builder` is full.
  virtual Status collect_blocks(const KeyValueReader& store, ColdSegmentBuilder& builder) const = 0;
  // False only if no replica will need the block, whatever follows the snapshot in the log.
  virtual StatusOr<bool> is_block_live(const KeyValueReader& store, BlockReference reference,
                                       uint64_t tag) const = 0;
  // What a rewrite of its segment keeps of a live block. May be empty.
  virtual StatusOr<std::string> filter_block(const KeyValueReader& /*store*/,
                                             std::string_view payload) const {
    return std::string(payload);
  }
};

using ColdSources = std::map<ColdKind, std::shared_ptr<const ColdSource>>;

}  // namespace subspace
