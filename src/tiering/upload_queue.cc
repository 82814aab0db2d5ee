#include "tiering/upload_queue.h"

#include "storage/key_prefix.h"
#include "tiering/segment_catalog.h"

namespace subspace {
namespace {

constexpr size_t kBackfillSliceBytes = size_t{1} << 20;

}  // namespace

UploadQueue::UploadQueue(ShardId shard, ColdKind kind)
    : prefix_(make_tiering_prefix(shard, TieringRecordKind::kUploadQueue) +
              static_cast<char>(kind)) {}

void UploadQueue::add_entry(WriteBatch& batch, std::string_view name, std::string value) const {
  batch.put(Table::kQueues, std::string(prefix_).append(name), std::move(value));
}

void UploadQueue::erase_entry(WriteBatch& batch, std::string_view name) const {
  batch.erase(Table::kQueues, std::string(prefix_).append(name));
}

Status UploadQueue::visit_entries(const KeyValueReader& store, EntryVisitor visit) const {
  const std::unique_ptr<Cursor> cursor = store.create_cursor(Table::kQueues);
  for (cursor->seek_at_or_after(prefix_ + '\0'); is_at_prefix(*cursor, prefix_);
       cursor->move_next()) {
    SUBSPACE_ASSIGN_OR_RETURN(const bool continues,
                              visit(cursor->get_key().substr(prefix_.size()), cursor->get_value()));
    if (!continues) break;
  }
  return cursor->get_status();
}

Status UploadQueue::continue_backfill(const Backfill& backfill, const KeyValueReader& store,
                                      WriteBatch& batch) const {
  SUBSPACE_ASSIGN_OR_RETURN(const auto position, store.get(Table::kQueues, prefix_));
  if (position && !backfill.has_object_store) {
    std::string end_key = prefix_;
    ++end_key.back();
    batch.erase_range(Table::kQueues, prefix_, std::move(end_key));
  }
  if (!backfill.has_object_store || (position && position->empty())) return absl::OkStatus();

  const std::unique_ptr<Cursor> cursor = store.create_cursor(backfill.table);
  cursor->seek_at_or_after(position.value_or(backfill.key_prefix));
  size_t scanned_bytes = 0;
  while (scanned_bytes < kBackfillSliceBytes && is_at_prefix(*cursor, backfill.key_prefix)) {
    SUBSPACE_ASSIGN_OR_RETURN(const size_t record_bytes, backfill.scan_record(*cursor));
    scanned_bytes += record_bytes;
  }
  SUBSPACE_RETURN_IF_ERROR(cursor->get_status());
  batch.put(Table::kQueues, prefix_,
            std::string(is_at_prefix(*cursor, backfill.key_prefix) ? cursor->get_key() : ""));
  return absl::OkStatus();
}

}  // namespace subspace
