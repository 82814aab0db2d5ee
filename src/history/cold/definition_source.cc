#include "history/cold/definition_source.h"

#include "history/definitions/definitions.h"
#include "storage/key_prefix.h"
#include "tiering/upload_queue.h"

namespace subspace {

Status backfill_definition_queue(ArchiveContext& context) {
  const UploadQueue queue(context.shard, ColdKind::kDefinitions);
  const auto scan_definition = [&](Cursor& cursor) -> StatusOr<size_t> {
    if (!find_definition_reference(cursor.get_value())) {
      queue.add_entry(context.batch, cursor.get_key().substr(sizeof(ShardId)));
    }
    const size_t byte_count = cursor.get_key().size() + cursor.get_value().size();
    cursor.move_next();
    return byte_count;
  };
  return queue.continue_backfill({context.tiering.has_object_store, Table::kDefinitions,
                                  make_shard_prefix(context.shard), scan_definition},
                                 context.store, context.batch);
}

Status DefinitionSource::collect_blocks(const KeyValueReader& store,
                                        ColdSegmentBuilder& builder) const {
  const auto add_entry = [&](std::string_view hash, std::string_view) -> StatusOr<bool> {
    SUBSPACE_ASSIGN_OR_RETURN(const auto record,
                              store.get(Table::kDefinitions, make_definition_key(shard_, hash)));
    if (record && !find_definition_reference(*record)) {
      builder.add_block(*record, get_hash_prefix(hash), std::string(hash));
    }
    return !builder.is_full();
  };
  return UploadQueue(shard_, ColdKind::kDefinitions).visit_entries(store, add_entry);
}

// Replicas differ only in whether cleanup has erased a record yet, so one that does not refer to
// the block is needed by none.
StatusOr<bool> DefinitionSource::is_block_live(const KeyValueReader& store,
                                               BlockReference reference, uint64_t tag) const {
  const std::string prefix = make_definition_key_prefix(shard_, tag);
  const std::unique_ptr<Cursor> cursor = store.create_cursor(Table::kDefinitions);
  for (cursor->seek_at_or_after(prefix); is_at_prefix(*cursor, prefix); cursor->move_next()) {
    if (find_definition_reference(cursor->get_value()) == reference) return true;
  }
  SUBSPACE_RETURN_IF_ERROR(cursor->get_status());
  return false;
}

}  // namespace subspace
