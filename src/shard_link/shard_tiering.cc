#include "shard_link/shard_tiering.h"

#include "shard/chat/chat_source.h"

namespace subspace {

ShardTiering::ShardTiering(const ShardServerContext& context, const Shard& shard,
                           ProposalQueue& proposals)
    : shard_(shard),
      proposals_(proposals),
      context_{context.loop, context.store, context.history.get_cold_tier(), *this},
      uploader_(context_),
      branches_(context_, [this] { uploader_.commit_revision(); }),
      sweeper_(context_, branches_, [this] { uploader_.request_revision(); }) {}

ClusterTime ShardTiering::get_checkpoint_time() const {
  return shard_.get_history().get_checkpoint_time();
}

uint64_t ShardTiering::get_catalog_revision() const {
  return shard_.get_history().get_catalog_revision();
}

ColdSources ShardTiering::create_sources() const {
  ColdSources sources = shard_.get_history().create_cold_sources();
  const auto min_age = std::chrono::ceil<Milliseconds>(context_.tier.get_options().min_chat_age);
  sources[ColdKind::kChat] = std::make_shared<ChatSource>(get_id(), get_log_time() - min_age);
  return sources;
}

bool ShardTiering::propose_change(const SegmentChange& change) {
  return proposals_.propose_command(encode_command({}, change));
}

}  // namespace subspace
