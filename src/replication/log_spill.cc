#include "replication/log_spill.h"

#include <algorithm>

#include "common/log.h"
#include "common/path_counter.h"
#include "storage/checked_block.h"
#include "storage/expendable_file.h"

namespace subspace {
namespace {

// Their positions take 64 MiB.
constexpr size_t kMaxEntryCount = size_t{1} << 20;
// The read-ahead of all groups, beyond which no further block is loaded.
constexpr size_t kMaxLoadedBytes = size_t{16} << 20;

}  // namespace

class LogSpill::SpillFile {
 public:
  SpillFile(FileSystem& files, ShardId shard)
      : files_(files), name_(fmt::format("{}spill-{}", kExpendableFilePrefix, shard)) {}

  StatusOr<std::vector<Block>> append_entries(std::span<const RaftEntry> entries,
                                              size_t block_bytes) {
    if (!file_) {
      SUBSPACE_ASSIGN_OR_RETURN(file_, files_.open_file(name_));
      SUBSPACE_RETURN_IF_ERROR(files_.remove_file(name_));
    }
    std::vector<Block> blocks;
    std::string payload;
    LogIndex after = entries.front().index - 1;
    for (const RaftEntry& entry : entries) {
      encode_raft_entry(entry, payload);
      if (payload.size() < block_bytes && &entry != &entries.back()) continue;
      const std::string bytes = encode_checked_block(payload);
      SUBSPACE_RETURN_IF_ERROR(file_->write(size_, bytes));
      blocks.push_back({std::exchange(after, entry.index), entry.index, size_, bytes.size()});
      size_ += bytes.size();
      payload.clear();
    }
    return blocks;
  }

  StatusOr<std::vector<RaftEntry>> read_entries(const Block& block) {
    SUBSPACE_ASSIGN_OR_RETURN(const std::string bytes, file_->read(block.offset, block.size));
    ByteReader block_reader(bytes);
    ByteReader reader(decode_checked_block(block_reader).value_or(std::string_view()));
    std::vector<RaftEntry> entries;
    for (LogIndex index = block.after + 1; index <= block.last; index = index + 1) {
      std::optional<RaftEntry> entry = decode_raft_entry(reader);
      if (!entry || entry->index != index)
        return absl::DataLossError(fmt::format("the block at offset {} is corrupt", block.offset));
      entries.push_back(*std::move(entry));
    }
    return entries;
  }

 private:
  FileSystem& files_;
  const std::string name_;
  std::unique_ptr<File> file_;
  uint64_t size_ = 0;
};

LogSpill::LogSpill(ReplicaHostContext& host, ShardId shard, Raft& raft, Task on_failure)
    : host_(host),
      shard_(shard),
      raft_(raft),
      on_failure_(std::move(on_failure)),
      scope_(host.loop) {}

LogIndex LogSpill::get_last_index() const {
  return std::max(last_index_, raft_.get_log().get_base_index());
}

bool LogSpill::can_spill_through(LogIndex index) const {
  const RaftLog& log = raft_.get_log();
  const SpillUsage& total = host_.spill_usage;
  return total.file_bytes + log.count_bytes(get_last_index(), index) <=
             host_.options.max_spilled_log_bytes &&
         total.entry_count + (index.value - get_last_index().value) <= kMaxEntryCount;
}

void LogSpill::spill_through(LogIndex index) {
  const RaftLog& log = raft_.get_log();
  const LogIndex after = get_last_index();
  if (index <= after) return;
  SUBSPACE_COUNT_PATH("retained_log_spilled");
  const SpillUsage added{.file_bytes = log.count_bytes(after, index),
                         .entry_count = index.value - after.value};
  usage_ += added;
  host_.spill_usage += added;
  std::vector<RaftEntry> entries;
  entries.reserve(added.entry_count);
  for (LogIndex next = after + 1; next <= index; next = next + 1)
    entries.push_back(log.get_entry(next));
  raft_.unload_entries(after, index);
  last_index_ = index;

  if (!file_) file_ = std::make_shared<SpillFile>(host_.files, shard_);
  scope_.run_in_background(
      BackgroundQueue::kStore,
      [file = file_, entries = std::move(entries),
       block_bytes = host_.options.max_inflight_bytes / 2]() mutable {
        return file->append_entries(std::exchange(entries, {}), block_bytes);
      },
      [this, file = std::weak_ptr(file_)](const StatusOr<std::vector<Block>>& blocks) {
        if (!file_ || file.lock() != file_) return;
        if (!blocks.ok()) return report_failure(blocks.status());
        blocks_.insert(blocks_.end(), blocks->begin(), blocks->end());
      });
}

void LogSpill::read_ahead(std::span<const LogIndex> sent_indexes) {
  const auto is_next = [&](const Block& block) {
    return std::ranges::any_of(sent_indexes, [&](LogIndex sent_index) {
      return block.after <= sent_index && sent_index < block.last;
    });
  };
  bool follows_next = false;
  for (Block& block : blocks_) {
    const bool is_needed = std::exchange(follows_next, is_next(block)) || follows_next;
    if (!is_needed && block.state == Block::State::kLoaded) unload_block(block);
    if (is_needed && block.state == Block::State::kUnloaded &&
        host_.spill_usage.loaded_bytes < kMaxLoadedBytes)
      load_block(block);
  }
}

void LogSpill::load_block(Block& block) {
  block.state = Block::State::kLoading;
  usage_.loaded_bytes += block.size;
  host_.spill_usage.loaded_bytes += block.size;
  scope_.run_in_background(
      BackgroundQueue::kStore, [file = file_, block] { return file->read_entries(block); },
      [this, last = block.last](StatusOr<std::vector<RaftEntry>> entries) {
        finish_load(last, std::move(entries));
      });
}

void LogSpill::finish_load(LogIndex last, StatusOr<std::vector<RaftEntry>> entries) {
  const auto block = std::ranges::find(blocks_, last, &Block::last);
  if (block == blocks_.end()) return;
  if (!entries.ok()) return report_failure(entries.status());
  SUBSPACE_COUNT_PATH("spilled_log_loaded");
  block->state = Block::State::kLoaded;
  raft_.reload_entries(*entries);
  host_.schedule_group(shard_);
}

void LogSpill::unload_block(Block& block) {
  if (std::exchange(block.state, Block::State::kUnloaded) == Block::State::kUnloaded) return;
  raft_.unload_entries(block.after, block.last);
  usage_.loaded_bytes -= block.size;
  host_.spill_usage.loaded_bytes -= block.size;
}

void LogSpill::discard_compacted_blocks() {
  if (is_empty()) return close_file();
  const LogIndex base_index = raft_.get_log().get_base_index();
  for (; !blocks_.empty() && blocks_.front().last <= base_index; blocks_.pop_front())
    unload_block(blocks_.front());
}

void LogSpill::report_failure(const Status& status) {
  SUBSPACE_COUNT_PATH("spilled_log_failed");
  log_warning("shard {}: the entries kept for an absent replica are dropped: {}", shard_,
              status.ToString());
  on_failure_();
}

void LogSpill::close_file() {
  if (!file_) return;
  blocks_.clear();
  host_.spill_usage -= std::exchange(usage_, {});
  // Freeing the file's blocks takes milliseconds.
  host_.loop.run_in_background(
      BackgroundQueue::kStore, [file = std::move(file_)]() mutable { file.reset(); }, [] {});
}

}  // namespace subspace
