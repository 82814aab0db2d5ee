#include "shard/vessels/vendor_rules.h"

#include "model/validation.h"
#include "shard/vessels/goods.h"
#include "shard/vessels/hidden_cargo.h"
#include "shard/vessels/position_rules.h"

namespace subspace {
namespace {

Refusal check_vendor_offer(const WriteContext& write, const v1::Purchase& request,
                           const StationReading& station) {
  const VesselId station_id(request.station_id());
  if (station.sequence == 0) {
    return refuse_vessel(station_id, v1::NOT_FOUND, "station_id {} does not exist at time {}",
                         station_id, write.stamp);
  }
  const std::optional<v1::Offer>& offer = station.offer;
  if (!offer || !are_goods_equal(offer->gives(), request.offer().gives()) ||
      !are_goods_equal(offer->takes(), request.offer().takes())) {
    return refuse_vessel(station_id, v1::NOT_FOUND,
                         "no vendor offer has offer_id {} and these goods at time {}",
                         request.offer().offer_id(), write.stamp);
  }
  if (is_offer_suspended(write.settings, station_id, offer->offer_id())) {
    return refuse_vessel(station_id, v1::PERMISSION_DENIED, "offer_id {} is in suspended_offers",
                         offer->offer_id());
  }
  if (offer->player_id() == 0 || offer->player_id() == write.actor.player.value)
    return std::nullopt;
  return refuse_vessel(station_id, v1::PERMISSION_DENIED,
                       "offer_id {} is reserved for player_id {}", offer->offer_id(),
                       offer->player_id());
}

}  // namespace

Refusal decide_purchase(WriteContext write, const VesselSnapshot& buyer,
                        const v1::Purchase& request, const HostReading& reading,
                        EventDraft& draft) {
  SUBSPACE_RETURN_IF_REFUSED(check_history(write, buyer, request.expected_sequence()));
  const v1::VesselAttributes attributes = buyer.head->attributes->decode();
  SUBSPACE_RETURN_IF_REFUSED(check_right(write.actor, buyer.id, attributes, Right::kPiloting));
  SUBSPACE_RETURN_IF_REFUSED(check_subspace(write, buyer, attributes));
  const VesselId station_id(request.station_id());
  SUBSPACE_RETURN_IF_REFUSED(stamp_at_reading(
      write, buyer, reading.station ? reading : HostReading(), "station_id", station_id));
  const StationReading& station = *reading.station;
  SUBSPACE_RETURN_IF_REFUSED(check_vendor_offer(write, request, station));
  // As in a trade, vessels that are docked together are in range even after a crash.
  if (const VesselMotion carrier = get_carrier_motion(write, buyer, reading);
      carrier.id != station.carrier) {
    SUBSPACE_RETURN_IF_REFUSED(check_range(write, carrier,
                                           {station.carrier, station.carrier_motion},
                                           get_trade_range(write.settings)));
  }

  draft = EventDraft::follow_head(write, buyer, v1::WRITE_KIND_PURCHASE);
  draft.version.partner = station_id;
  draft.version.partner_sequence = station.sequence;
  GoodsList& cargo = *draft.attributes.mutable_cargo();
  const uint32_t max_goods_count = get_max_goods_count(cargo, write.settings, write.rules);
  SUBSPACE_RETURN_IF_REFUSED(
      attribute_cargo_refusal(write, buyer.id, attributes,
                              remove_goods(cargo, station.offer->takes(), request.lot_count())));
  return attribute_cargo_refusal(write, buyer.id, attributes,
                                 add_goods(cargo, station.offer->gives(), request.lot_count(),
                                           write.settings, max_goods_count));
}

}  // namespace subspace
