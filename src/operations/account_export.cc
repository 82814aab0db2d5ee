#include "operations/account_export.h"

#include <absl/strings/numbers.h>

#include "model/reply.h"

namespace subspace {
namespace {

// A page ends with the read that takes it past this size.
constexpr size_t kPreferredPageBytes = size_t{128} << 10;

bool parse_page_token(const std::string& token, uint32_t& section, uint64_t& cursor) {
  const size_t separator = token.find('.');
  return separator != std::string::npos && absl::SimpleAtoi(token.substr(0, separator), &section) &&
         absl::SimpleAtoi(token.substr(separator + 1), &cursor);
}

}  // namespace

void AccountExport::read_page(const v1::ExportAccount& request, ReplyCallback on_reply) {
  const PlayerId player(request.player_id());
  Page page{.player = player, .on_reply = std::move(on_reply)};
  if (request.page_token().empty()) {
    return shards_.read_account(player,
                                [this, page = std::move(page)](const v1::Reply& account) mutable {
                                  if (account.has_error()) return page.on_reply(account);
                                  page.reply = account;
                                  fill_page(std::move(page));
                                });
  }
  if (!parse_page_token(request.page_token(), page.section, page.cursor) ||
      page.section > shard_count_) {
    return page.on_reply(make_error_reply(
        make_error(v1::INVALID_ARGUMENT, "page_token is not the next_page_token of an export")));
  }
  fill_page(std::move(page));
}

void AccountExport::fill_page(Page page) {
  if (page.section > shard_count_) return page.on_reply(page.reply);
  if (page.byte_count >= kPreferredPageBytes) {
    page.reply.mutable_operator_result()->set_next_page_token(
        fmt::format("{}.{}", page.section, page.cursor));
    return page.on_reply(page.reply);
  }
  const auto [player, section, cursor] = std::tuple(page.player, page.section, page.cursor);
  auto on_part = [this, page = std::move(page)](const v1::Reply& part) mutable {
    append_part(std::move(page), part);
  };
  if (section < shard_count_)
    return shards_.read_sent_messages(ShardId(section), player, cursor, std::move(on_part));
  v1::ListVessels listing;
  listing.set_owner_id(player.value);
  listing.set_after_vessel_id(cursor);
  views_.list_vessels(listing, kMaxUniverseTime, std::move(on_part));
}

void AccountExport::append_part(Page page, const v1::Reply& part) {
  if (part.has_error()) return page.on_reply(part);
  v1::OperatorResult& result = *page.reply.mutable_operator_result();
  result.mutable_chat()->mutable_messages()->MergeFrom(part.chat().messages());
  result.mutable_vessels()->mutable_vessels()->MergeFrom(part.vessels().vessels());
  page.byte_count += part.ByteSizeLong();
  page.cursor = part.has_vessels() ? part.vessels().next_after_vessel_id() : part.chat().sequence();
  if (page.cursor == 0) ++page.section;
  fill_page(std::move(page));
}

}  // namespace subspace
