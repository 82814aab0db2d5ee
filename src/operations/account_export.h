#pragma once

#include "shard_link/shard_client.h"
#include "view/view_service.h"

namespace subspace {

// Answers v1::ExportAccount. It holds one page in memory, however large the account is.
class AccountExport {
 public:
  AccountExport(uint32_t shard_count, ShardClient& shards, ViewService& views)
      : shard_count_(shard_count), shards_(shards), views_(views) {}

  void read_page(const v1::ExportAccount& request, ReplyCallback on_reply);

 private:
  struct Page {
    PlayerId player;
    // The shard whose chat is read next; shard_count_ for the vessels; one more at the end.
    uint32_t section = 0;
    // Zero at the start of a section.
    uint64_t cursor = 0;
    v1::Reply reply;
    size_t byte_count = 0;
    ReplyCallback on_reply;
  };

  void fill_page(Page page);
  void append_part(Page page, const v1::Reply& part);

  const uint32_t shard_count_;
  ShardClient& shards_;
  ViewService& views_;
};

}  // namespace subspace
