#include "history/tubes/tube_journal.h"

#include "history/records/keys.h"
#include "history/records/record_format.h"

namespace subspace {
namespace {

std::string make_journal_key(ShardId shard, uint64_t sequence) {
  std::string key = make_index_prefix(shard, IndexKind::kTubeJournal);
  append_big_endian(key, sequence);
  return key;
}

}  // namespace

void write_tube_journal(ArchiveContext& context, const TubeJournalChange& change,
                        std::span<const IndexEntry> entries) {
  for (uint64_t sequence = change.old_first_sequence; sequence < change.new_first_sequence;
       ++sequence) {
    context.batch.erase(Table::kQueues, make_journal_key(context.shard, sequence));
  }
  if (entries.empty()) return;
  std::string value = begin_record();
  append_big_endian(value, change.old_position.writer_id);
  for (const IndexEntry& entry : entries) {
    append_big_endian(value, entry.vessel.value);
    append_tube(value, entry.tube);
  }
  context.batch.put(Table::kQueues, make_journal_key(context.shard, change.old_position.sequence),
                    std::move(value));
}

StatusOr<std::vector<TubeJournalRecord>> read_tube_journal(const KeyValueReader& store,
                                                           ShardId shard) {
  std::vector<TubeJournalRecord> records;
  const std::string prefix = make_index_prefix(shard, IndexKind::kTubeJournal);
  const std::unique_ptr<Cursor> cursor = store.create_cursor(Table::kQueues);
  for (cursor->seek_at_or_after(prefix); is_at_prefix(*cursor, prefix); cursor->move_next()) {
    SUBSPACE_ASSIGN_OR_RETURN(ByteReader reader, open_record(cursor->get_value(), "tube journal"));
    TubeJournalRecord& record = records.emplace_back();
    record.position = {
        ByteReader(cursor->get_key().substr(prefix.size())).read_big_endian<uint64_t>(),
        reader.read_big_endian<uint64_t>()};
    while (!reader.is_empty()) {
      const VesselId vessel(reader.read_big_endian<uint64_t>());
      record.entries.push_back({vessel, read_tube(reader)});
      if (reader.has_failed()) return make_malformed_error("tube journal", vessel);
    }
  }
  SUBSPACE_RETURN_IF_ERROR(cursor->get_status());
  return records;
}

}  // namespace subspace
