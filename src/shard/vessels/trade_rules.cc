#include "shard/vessels/trade_rules.h"

#include <algorithm>

#include "shard/vessels/goods.h"
#include "shard/vessels/hidden_cargo.h"

namespace subspace {
namespace {

auto find_offer(const v1::Trade& trade, const v1::VesselAttributes& host) {
  return std::find_if(host.offers().begin(), host.offers().end(), [&](const v1::Offer& offer) {
    return offer.offer_id() == trade.offer().offer_id();
  });
}

}  // namespace

Refusal check_offer_permission(const Actor& actor, const v1::Trade& trade,
                               const v1::VesselAttributes& host) {
  const VesselId host_id(trade.host_id());
  const auto offer = find_offer(trade, host);
  if (offer == host.offers().end()) return std::nullopt;
  if (offer->player_id() == 0) return check_right(actor, host_id, host, Right::kTrading);
  if (offer->player_id() == actor.player.value) return std::nullopt;
  return refuse_vessel(host_id, v1::PERMISSION_DENIED, "offer_id {} is reserved for player_id {}",
                       offer->offer_id(), offer->player_id());
}

Refusal check_offer(const WriteContext& write, const v1::Trade& trade,
                    const v1::VesselAttributes& host) {
  const VesselId host_id(trade.host_id());
  const auto offer = find_offer(trade, host);
  if (offer == host.offers().end() || !are_goods_equal(offer->gives(), trade.offer().gives()) ||
      !are_goods_equal(offer->takes(), trade.offer().takes())) {
    return refuse_vessel(host_id, v1::NOT_FOUND, "no offer has offer_id {} and these goods",
                         trade.offer().offer_id());
  }
  if (offer->is_standing()) return std::nullopt;
  if (offer->subspace_id() != write.get_actor_subspace().value) {
    return refuse_vessel(host_id, v1::DIFFERENT_SUBSPACE,
                         "offer_id {} was made in subspace_id {}, and the player is in {}",
                         offer->offer_id(), offer->subspace_id(), write.get_actor_subspace());
  }
  if (trade.lot_count() == 1) return std::nullopt;
  return refuse_vessel(host_id, v1::INVALID_ARGUMENT,
                       "lot_count {} exceeds 1, the limit of an offer that is not standing",
                       trade.lot_count());
}

Refusal exchange_goods(const WriteContext& write, const v1::Trade& trade,
                       v1::VesselAttributes& visitor, v1::VesselAttributes& host) {
  const VesselId visitor_id(trade.visitor_id());
  const VesselId host_id(trade.host_id());
  const auto offer = find_offer(trade, host);
  const uint32_t lot_count = trade.lot_count();
  const v1::Settings& settings = write.settings;
  const uint32_t host_limit = get_max_goods_count(host.cargo(), settings, write.rules);
  const uint32_t visitor_limit = get_max_goods_count(visitor.cargo(), settings, write.rules);
  const auto pay = [&](VesselId id, v1::VesselAttributes& payer, const GoodsList& goods) {
    return attribute_cargo_refusal(write, id, payer,
                                   remove_goods(*payer.mutable_cargo(), goods, lot_count));
  };
  const auto receive = [&](VesselId id, v1::VesselAttributes& payee, const GoodsList& goods,
                           uint32_t limit) {
    return attribute_cargo_refusal(
        write, id, payee, add_goods(*payee.mutable_cargo(), goods, lot_count, settings, limit));
  };
  // Otherwise a buyer who cannot complete any trade could measure the stock by its refusals.
  if (is_cargo_hidden(write, host)) {
    v1::VesselAttributes trial = visitor;
    SUBSPACE_RETURN_IF_REFUSED(pay(visitor_id, trial, offer->takes()));
    SUBSPACE_RETURN_IF_REFUSED(receive(visitor_id, trial, offer->gives(), visitor_limit));
  }
  // Both pay before either receives, so nobody pays with goods from this same trade.
  SUBSPACE_RETURN_IF_REFUSED(pay(host_id, host, offer->gives()));
  SUBSPACE_RETURN_IF_REFUSED(pay(visitor_id, visitor, offer->takes()));
  SUBSPACE_RETURN_IF_REFUSED(receive(host_id, host, offer->takes(), host_limit));
  SUBSPACE_RETURN_IF_REFUSED(receive(visitor_id, visitor, offer->gives(), visitor_limit));
  if (!offer->is_standing()) host.mutable_offers()->erase(offer);
  return std::nullopt;
}

}  // namespace subspace
