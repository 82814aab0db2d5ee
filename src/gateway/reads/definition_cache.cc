#include "gateway/reads/definition_cache.h"

#include "common/slot.h"

namespace subspace {
namespace {

size_t get_entry_bytes(const v1::Reply& reply) {
  // The messages, two copies of the hash, and the nodes of both containers.
  constexpr size_t kOverheadBytes = 512;
  return reply.definition().content().capacity() + kOverheadBytes;
}

}  // namespace

void DefinitionCache::read_definition(const std::string& hash, VesselId vessel, UniverseTime time,
                                      ReadCallback on_done) {
  ++request_count_;
  if (const auto entry = entries_by_hash_.find(hash); entry != entries_by_hash_.end()) {
    entries_.splice(entries_.begin(), entries_, entry->second);
    return on_done(entries_.front());
  }
  const ReadKey key(get_shard(get_slot(vessel), shard_count_), hash);
  std::vector<ReadCallback>& callbacks = pending_reads_[key];
  callbacks.push_back(std::move(on_done));
  if (callbacks.size() > 1) return;
  ++miss_count_;
  views_.get_definition(vessel, time, tasks_.guard([this, key](v1::Reply reply) {
    finish_read(key, std::move(reply));
  }));
}

// Any other definition, and NOT_FOUND, are facts of the first caller's vessel and time. They may
// lie in the future of the others.
void DefinitionCache::finish_read(const ReadKey& key, v1::Reply reply) {
  ReplyPtr result;
  if (reply.definition().hash() == key.second ||
      (reply.has_error() && reply.error().code() != v1::NOT_FOUND)) {
    result = std::make_shared<const v1::Reply>(std::move(reply));
    if (result->has_definition()) insert_entry(result);
  }
  auto pending = pending_reads_.extract(key);
  for (ReadCallback& on_done : pending.mapped()) on_done(result);
}

void DefinitionCache::insert_entry(const ReplyPtr& reply) {
  if (entries_by_hash_.contains(reply->definition().hash())) return;
  entries_.push_front(reply);
  entries_by_hash_[reply->definition().hash()] = entries_.begin();
  used_bytes_ += get_entry_bytes(*reply);
  for (; used_bytes_ > capacity_bytes_; entries_.pop_back()) {
    used_bytes_ -= get_entry_bytes(*entries_.back());
    entries_by_hash_.erase(entries_.back()->definition().hash());
  }
}

}  // namespace subspace
