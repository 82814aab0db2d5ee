#include "history/tubes/closed_tubes.h"

#include "history/records/keys.h"
#include "history/records/record_format.h"

namespace subspace {

void write_closed_tube(ArchiveContext& context, const IndexEntry& entry) {
  std::string value = begin_record();
  append_tube(value, entry.tube, entry.tube.interval.end);
  context.batch.put(Table::kTubes,
                    make_closed_tube_key(context.shard, entry.tube.interval.end, entry.vessel),
                    std::move(value));
  ++context.counters.closed_tube_count;
}

Status erase_closed_tubes(ArchiveContext& context) {
  const std::string end_key =
      make_closed_tube_key(context.shard, context.cleanup_floor, VesselId());
  const std::unique_ptr<Cursor> cursor = context.store.create_cursor(Table::kTubes);
  cursor->seek_at_or_after(make_index_prefix(context.shard, IndexKind::kClosedTube));
  while (context.has_cleanup_budget() && cursor->is_valid() && cursor->get_key() < end_key) {
    context.erase_record(Table::kTubes, cursor->get_key(), cursor->get_value().size());
    cursor->move_next();
  }
  return cursor->get_status();
}

StatusOr<ClosedTubePage> read_closed_tubes(const KeyValueReader& store, ShardId shard,
                                           const std::string& start_key, size_t limit) {
  ClosedTubePage page;
  const std::string prefix = make_index_prefix(shard, IndexKind::kClosedTube);
  const std::unique_ptr<Cursor> cursor = store.create_cursor(Table::kTubes);
  cursor->seek_at_or_after(start_key.empty() ? prefix : start_key);
  for (; is_at_prefix(*cursor, prefix); cursor->move_next()) {
    if (page.entries.size() == limit) {
      page.next_key = cursor->get_key();
      break;
    }
    const VesselId vessel = parse_trailing_vessel(cursor->get_key());
    SUBSPACE_ASSIGN_OR_RETURN(ByteReader reader, open_record(cursor->get_value(), "tube"));
    page.entries.push_back({vessel, read_tube(reader, parse_closed_tube_end(cursor->get_key()))});
    if (reader.has_failed()) return make_malformed_error("tube", vessel);
  }
  SUBSPACE_RETURN_IF_ERROR(cursor->get_status());
  return page;
}

}  // namespace subspace
