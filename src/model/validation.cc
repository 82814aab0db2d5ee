#include "model/validation.h"

#include <algorithm>
#include <limits>
#include <vector>

#include "model/field_checks.h"
#include "model/protocol.h"
#include "model/vessel_update.h"
#include "orbit/trajectory.h"

namespace subspace {
namespace {

using namespace field_checks;

Refusal check_bounds(const char* parameter, const v1::Bounds& bounds, double minimum,
                     double maximum) {
  const double low = bounds.has_min() ? bounds.min() : minimum;
  const double high = bounds.has_max() ? bounds.max() : maximum;
  if (minimum <= low && low <= high && high <= maximum) return std::nullopt;
  return make_error(v1::INVALID_ARGUMENT,
                    "{} has min {} and max {}, which must be in order and within {} to {}",
                    parameter, low, high, minimum, maximum);
}

size_t count_offered_goods(const google::protobuf::RepeatedPtrField<v1::Offer>& offers) {
  size_t count = 0;
  for (const v1::Offer& offer : offers) count += offer.gives_size() + offer.takes_size();
  return count;
}

}  // namespace

Refusal check_offers_for_kind(v1::VesselKind kind,
                              const google::protobuf::RepeatedPtrField<v1::Offer>& offers) {
  for (const v1::Offer& offer : offers) {
    if (offer.is_standing() && kind != v1::VESSEL_KIND_STATION) {
      return make_error(v1::INVALID_ARGUMENT,
                        "offer_id {} is a standing offer, which only a station may have",
                        offer.offer_id());
    }
  }
  return std::nullopt;
}

Refusal check_offer_totals(const v1::Settings& settings,
                           const google::protobuf::RepeatedPtrField<v1::Offer>& offers,
                           const google::protobuf::RepeatedPtrField<v1::Offer>& vendor_offers) {
  if (offers.empty() || vendor_offers.empty()) return std::nullopt;
  SUBSPACE_RETURN_IF_REFUSED(
      check_limit("count of offers and vendor_offers", offers.size() + vendor_offers.size(),
                  "max_offers_per_vessel", settings.max_offers_per_vessel()));
  return check_limit("goods count of all offers and vendor_offers",
                     count_offered_goods(offers) + count_offered_goods(vendor_offers), "the limit",
                     kMaxOfferedGoodsCount);
}

Refusal check_vendor_kind(v1::VesselKind kind,
                          const google::protobuf::RepeatedPtrField<v1::Offer>& vendor_offers) {
  if (vendor_offers.empty() || kind == v1::VESSEL_KIND_STATION) return std::nullopt;
  return make_error(v1::INVALID_ARGUMENT, "the kind is {}, but only a station has vendor offers",
                    v1::VesselKind_Name(kind));
}

Refusal check_payload_size(const v1::Settings& settings, std::string_view payload) {
  return check_limit("payload size", payload.size(), "max_payload_bytes",
                     settings.max_payload_bytes());
}

Refusal RequestValidator::check_rename(uint64_t vessel_id, const std::string& name) const {
  SUBSPACE_RETURN_IF_REFUSED(check_id("vessel_id", vessel_id));
  return check_name("name size", name);
}

Refusal RequestValidator::check_goods_removal(
    uint64_t vessel_id, const google::protobuf::RepeatedPtrField<v1::Goods>& goods) const {
  SUBSPACE_RETURN_IF_REFUSED(check_id("vessel_id", vessel_id));
  SUBSPACE_RETURN_IF_REFUSED(check_present("goods", !goods.empty()));
  // A vessel may hold more goods than a lowered limit allows, and must be able to lose them.
  const uint32_t default_count = v1::Settings::default_instance().max_goods_per_vessel();
  return check_goods(goods, std::max(settings_.max_goods_per_vessel(), default_count));
}

Refusal RequestValidator::check_flight_plan(const auto& write, int64_t stamp) const {
  SUBSPACE_RETURN_IF_REFUSED(check_limit("leg count", write.flight_plan().legs_size(),
                                         "max_flight_plan_legs", settings_.max_flight_plan_legs()));
  Motion previous = decode_motion(write.state().motion(), UniverseTime(stamp));
  for (int index = 0; const Motion& leg : decode_legs(write.flight_plan())) {
    if (const Refusal refusal = check_leg(previous, leg))
      return make_error(refusal->code(), "flight_plan.legs[{}]: {}", index, refusal->message());
    previous = leg;
    ++index;
  }
  return std::nullopt;
}

Refusal RequestValidator::check_leg(const Motion& previous, const Motion& leg) const {
  SUBSPACE_RETURN_IF_REFUSED(check_time("start_time", leg.epoch.value));
  if (leg.epoch <= previous.epoch) {
    return make_error(v1::INVALID_ARGUMENT,
                      "start_time {} is not after the previous state's time {}", leg.epoch,
                      previous.epoch);
  }
  if (leg.thrust_um_s2 != Motion().thrust_um_s2)
    return make_error(v1::INVALID_ARGUMENT, "the thrust of a leg must be zero");
  if (const UniverseTime crash_time = predict_crash_time(solar_system_, previous);
      crash_time < leg.epoch) {
    return make_error(v1::INVALID_ARGUMENT, "start_time {} is after the vessel crashes at time {}",
                      leg.epoch, crash_time);
  }
  return check_motion(leg);
}

Refusal RequestValidator::check_request(const v1::Request& request) const {
  SUBSPACE_RETURN_IF_REFUSED(check_id("request_id", request.request_id()));
  switch (request.kind_case()) {
    case v1::Request::kWarp:
      return check_warp(request.warp());
    case v1::Request::kSync:
      return check_sync(request.sync());
    case v1::Request::kGetPlayerClock:
      return check_id("player_id", request.get_player_clock().player_id());
    case v1::Request::kListSubspaces:
      return check_page_limit(request.list_subspaces().limit());
    case v1::Request::kSetFocus:
      return check_focus(request.set_focus().focus());
    case v1::Request::kTrack:
      for (const uint64_t id : request.track().vessel_ids()) {
        SUBSPACE_RETURN_IF_REFUSED(check_id("vessel_id", id));
      }
      return check_limit("tracked vessel count", request.track().vessel_ids_size(),
                         "max_tracked_vessels", settings_.max_tracked_vessels());
    case v1::Request::kGetVessel:
      return check_id("vessel_id", request.get_vessel().vessel_id());
    case v1::Request::kListVessels:
      return check_listing(request.list_vessels());
    case v1::Request::kFindApproaches:
      return check_approach_search(request.find_approaches());
    case v1::Request::kGetDefinition:
      return check_id("vessel_id", request.get_definition().vessel_id());
    case v1::Request::kGetViewDefinitions:
      return check_limit("vessel_ids count", request.get_view_definitions().vessel_ids_size(),
                         "the protocol's limit", kMaxViewDefinitionCount);
    case v1::Request::kSendChat:
      SUBSPACE_RETURN_IF_REFUSED(
          check_name("channel name size", request.send_chat().channel().name()));
      SUBSPACE_RETURN_IF_REFUSED(check_channel(request.send_chat().channel()));
      if (request.send_chat().channel().has_announcements()) {
        return make_error(v1::PERMISSION_DENIED, "only the operator sends announcements");
      }
      return check_chat_text(request.send_chat().text());
    case v1::Request::kJoinChannel:
      SUBSPACE_RETURN_IF_REFUSED(check_sequence(request.join_channel().after_sequence()));
      // A reconnection joins again, also after the limit was lowered.
      SUBSPACE_RETURN_IF_REFUSED(check_limit(
          "channel name size", request.join_channel().channel().name().size(), "max_name_bytes",
          std::max(settings_.max_name_bytes(), v1::Settings::default_instance().max_name_bytes())));
      return check_channel(request.join_channel().channel());
    case v1::Request::kLeaveChannel:
      return check_channel(request.leave_channel().channel());
    case v1::Request::kReadChat:
      return check_chat_read(request.read_chat());
    case v1::Request::kBlockPlayer:
      return check_id("player_id", request.block_player().player_id());
    case v1::Request::kOperatorRequest:
      return check_operator_request(request.operator_request());
    case v1::Request::kStopWarp:
    case v1::Request::kSetOfflineClock:
    case v1::Request::kLogout:
      return std::nullopt;
    default:
      return check_write(request);
  }
}

Refusal RequestValidator::check_write(const v1::Request& request) const {
  switch (request.kind_case()) {
    case v1::Request::kUpdate:
      SUBSPACE_RETURN_IF_REFUSED(
          check_update({request.request_id(), decode_update(request.update())}));
      return check_flight_plan(request.update(), request.update().stamp());
    case v1::Request::kLaunch:
      return check_new_vessel(request.launch().vessel(), request.launch().stamp());
    case v1::Request::kChangeDefinition:
      SUBSPACE_RETURN_IF_REFUSED(check_id("vessel_id", request.change_definition().vessel_id()));
      return check_definition(request.change_definition().definition());
    case v1::Request::kSeparate:
      SUBSPACE_RETURN_IF_REFUSED(check_id("vessel_id", request.separate().vessel_id()));
      SUBSPACE_RETURN_IF_REFUSED(
          check_state(request.separate().state(), request.separate().stamp()));
      SUBSPACE_RETURN_IF_REFUSED(check_flight_plan(request.separate(), request.separate().stamp()));
      return check_new_vessel(request.separate().part(), request.separate().stamp());
    case v1::Request::kRemove:
      return check_id("vessel_id", request.remove().vessel_id());
    case v1::Request::kDock:
      return check_pair(request.dock());
    case v1::Request::kUndock:
      return check_pair(request.undock());
    case v1::Request::kDetach:
      return check_id("visitor_id", request.detach().visitor_id());
    case v1::Request::kSetOffers:
      SUBSPACE_RETURN_IF_REFUSED(check_id("vessel_id", request.set_offers().vessel_id()));
      return check_offers(request.set_offers().offers());
    case v1::Request::kTrade:
      SUBSPACE_RETURN_IF_REFUSED(check_pair(request.trade()));
      SUBSPACE_RETURN_IF_REFUSED(
          check_range("lot_count", request.trade().lot_count(), 1, kMaxLotCount));
      return check_offer(request.trade().offer());
    case v1::Request::kTransferOwnership:
      SUBSPACE_RETURN_IF_REFUSED(check_id("vessel_id", request.transfer_ownership().vessel_id()));
      return check_id("new_owner_id", request.transfer_ownership().new_owner_id());
    case v1::Request::kSetAccess:
      SUBSPACE_RETURN_IF_REFUSED(check_id("vessel_id", request.set_access().vessel_id()));
      return check_access(request.set_access().access());
    case v1::Request::kRename:
      return check_rename(request.rename().vessel_id(), request.rename().name());
    case v1::Request::kDiscardCargo:
      return check_goods_removal(request.discard_cargo().vessel_id(),
                                 request.discard_cargo().goods());
    case v1::Request::kTakeControl:
      return check_id("vessel_id", request.take_control().vessel_id());
    case v1::Request::kReleaseControl:
      return check_id("vessel_id", request.release_control().vessel_id());
    default:
      return check_station_write(request);
  }
}

Refusal RequestValidator::check_station_write(const v1::Request& request) const {
  switch (request.kind_case()) {
    case v1::Request::kMerge:
      SUBSPACE_RETURN_IF_REFUSED(check_pair(request.merge()));
      return check_definition(request.merge().definition());
    case v1::Request::kSplit:
      SUBSPACE_RETURN_IF_REFUSED(check_rename(request.split().vessel_id(), request.split().name()));
      SUBSPACE_RETURN_IF_REFUSED(check_definition(request.split().definition()));
      SUBSPACE_RETURN_IF_REFUSED(check_payload_size(settings_, request.split().payload()));
      return check_goods(request.split().cargo());
    case v1::Request::kSetDockedState:
      SUBSPACE_RETURN_IF_REFUSED(check_id("vessel_id", request.set_docked_state().vessel_id()));
      return check_payload_size(settings_, request.set_docked_state().payload());
    case v1::Request::kPurchase: {
      const v1::Purchase& purchase = request.purchase();
      SUBSPACE_RETURN_IF_REFUSED(check_id("vessel_id", purchase.vessel_id()));
      SUBSPACE_RETURN_IF_REFUSED(check_id("station_id", purchase.station_id()));
      if (purchase.vessel_id() == purchase.station_id()) {
        return make_error(v1::INVALID_ARGUMENT, "vessel_id and station_id are both {}",
                          purchase.vessel_id());
      }
      SUBSPACE_RETURN_IF_REFUSED(check_range("lot_count", purchase.lot_count(), 1, kMaxLotCount));
      return check_offer(purchase.offer());
    }
    default:
      return check_present("the request's kind", false);
  }
}

Refusal RequestValidator::check_chat_text(const std::string& text) const {
  SUBSPACE_RETURN_IF_REFUSED(check_present("text", !text.empty()));
  return check_limit("text size", text.size(), "max_chat_bytes", settings_.max_chat_bytes());
}

Refusal RequestValidator::check_focus(const v1::Focus& focus) const {
  if (focus.has_vessel_id()) return check_id("focus vessel_id", focus.vessel_id());
  if (!focus.has_surface_point()) return std::nullopt;
  const v1::SurfacePoint& point = focus.surface_point();
  return check_motion({.position_mm = {point.x_mm(), point.y_mm(), point.z_mm()},
                       .body = BodyId(point.body_id()),
                       .is_landed = true});
}

Refusal RequestValidator::check_motion(const Motion& motion) const {
  const Status status = validate_motion(solar_system_, motion);
  if (status.ok()) return std::nullopt;
  return make_error(v1::INVALID_ARGUMENT, "{}", std::string(status.message()));
}

Refusal RequestValidator::check_update(const UpdateRequest& request) const {
  const VesselUpdate& update = request.update;
  SUBSPACE_RETURN_IF_REFUSED(check_id("request_id", request.request_id));
  SUBSPACE_RETURN_IF_REFUSED(check_id("vessel_id", update.vessel.value));
  SUBSPACE_RETURN_IF_REFUSED(check_id("update_number", update.update_number));
  SUBSPACE_RETURN_IF_REFUSED(check_sequence(update.update_number));
  return check_state(update.motion, update.payload);
}

Refusal RequestValidator::check_state(const Motion& motion, std::string_view payload) const {
  SUBSPACE_RETURN_IF_REFUSED(check_time("stamp", motion.epoch.value));
  SUBSPACE_RETURN_IF_REFUSED(check_payload_size(settings_, payload));
  return check_motion(motion);
}

Refusal RequestValidator::check_state(const v1::VesselState& state, int64_t stamp) const {
  return check_state(decode_motion(state.motion(), UniverseTime(stamp)), state.payload());
}

Refusal RequestValidator::check_new_vessel(const v1::NewVessel& vessel, int64_t stamp) const {
  SUBSPACE_RETURN_IF_REFUSED(check_name("name size", vessel.name()));
  SUBSPACE_RETURN_IF_REFUSED(
      check_range("kind", vessel.kind(), v1::VesselKind_MIN, v1::VesselKind_MAX));
  SUBSPACE_RETURN_IF_REFUSED(check_state(vessel.state(), stamp));
  SUBSPACE_RETURN_IF_REFUSED(check_flight_plan(vessel, stamp));
  SUBSPACE_RETURN_IF_REFUSED(check_definition(vessel.definition()));
  SUBSPACE_RETURN_IF_REFUSED(check_goods(vessel.cargo()));
  SUBSPACE_RETURN_IF_REFUSED(
      check_limit("port_count", vessel.port_count(), "max_port_count", settings_.max_port_count()));
  SUBSPACE_RETURN_IF_REFUSED(check_access(vessel.access()));
  SUBSPACE_RETURN_IF_REFUSED(check_offers(vessel.offers()));
  return check_offers_for_kind(vessel.kind(), vessel.offers());
}

Refusal RequestValidator::check_goods(const google::protobuf::RepeatedPtrField<v1::Goods>& goods,
                                      std::optional<uint32_t> max_count) const {
  SUBSPACE_RETURN_IF_REFUSED(check_limit("goods count", goods.size(), "max_goods_per_vessel",
                                         max_count.value_or(settings_.max_goods_per_vessel())));
  std::vector<uint64_t> ids;
  for (const v1::Goods& item : goods) {
    SUBSPACE_RETURN_IF_REFUSED(check_present("quantity", item.quantity() != 0));
    SUBSPACE_RETURN_IF_REFUSED(
        check_limit("quantity", item.quantity(), "the highest quantity", kMaxGoodsQuantity));
    ids.push_back(item.good_id());
  }
  return check_distinct("good_id", std::move(ids));
}

Refusal RequestValidator::check_offer(const v1::Offer& offer) const {
  SUBSPACE_RETURN_IF_REFUSED(
      check_present("an offer's gives or takes", !offer.gives().empty() || !offer.takes().empty()));
  SUBSPACE_RETURN_IF_REFUSED(check_goods(offer.gives()));
  return check_goods(offer.takes());
}

Refusal RequestValidator::check_offers(
    const google::protobuf::RepeatedPtrField<v1::Offer>& offers) const {
  SUBSPACE_RETURN_IF_REFUSED(check_limit("offer count", offers.size(), "max_offers_per_vessel",
                                         settings_.max_offers_per_vessel()));
  std::vector<uint64_t> ids;
  for (const v1::Offer& offer : offers) {
    SUBSPACE_RETURN_IF_REFUSED(check_offer(offer));
    ids.push_back(offer.offer_id());
  }
  SUBSPACE_RETURN_IF_REFUSED(check_limit("goods count of all offers", count_offered_goods(offers),
                                         "the limit", kMaxOfferedGoodsCount));
  return check_distinct("offer_id", std::move(ids));
}

Refusal RequestValidator::check_access(const v1::AccessPolicy& access) const {
  for (const v1::Grant* grant :
       {&access.piloting(), &access.docking(), &access.trading(), &access.merging()}) {
    SUBSPACE_RETURN_IF_REFUSED(
        check_limit("grant size", grant->player_ids_size() + grant->group_ids_size(),
                    "max_access_list_size", settings_.max_access_list_size()));
  }
  return check_lead_limit(access.lead_limit_ms());
}

Refusal RequestValidator::check_definition(const std::string& definition) const {
  return check_limit("definition size", definition.size(), "max_definition_bytes",
                     settings_.max_definition_bytes());
}

Refusal RequestValidator::check_name(const char* parameter, const std::string& name) const {
  return check_limit(parameter, name.size(), "max_name_bytes", settings_.max_name_bytes());
}

Refusal RequestValidator::check_page_limit(uint32_t limit) const {
  return check_limit("limit", limit, "max_page_size", settings_.max_page_size());
}

Refusal RequestValidator::check_warp(const v1::Warp& warp) const {
  SUBSPACE_RETURN_IF_REFUSED(
      check_limit("warp rate", warp.rate(), "max_warp_rate", settings_.max_warp_rate()));
  SUBSPACE_RETURN_IF_REFUSED(check_range("warp rate", warp.rate(), 2, settings_.max_warp_rate()));
  SUBSPACE_RETURN_IF_REFUSED(check_time("stop_time", warp.stop_time()));
  return check_limit("start_delay_ms", warp.start_delay_ms(), "the longest delay",
                     kMaxWarpStartDelay.count());
}

Refusal RequestValidator::check_sync(const v1::Sync& sync) const {
  SUBSPACE_RETURN_IF_REFUSED(
      check_present("the sync's target", sync.target_case() != v1::Sync::TARGET_NOT_SET));
  if (sync.has_latest())
    SUBSPACE_RETURN_IF_REFUSED(check_present("the sync's target", sync.latest()));
  if (sync.has_player_id() || sync.follow()) {
    SUBSPACE_RETURN_IF_REFUSED(check_id("player_id", sync.player_id()));
  }
  SUBSPACE_RETURN_IF_REFUSED(check_subspace_id(sync.subspace_id()));
  SUBSPACE_RETURN_IF_REFUSED(check_stored_name("subspace_name size", sync.subspace_name()));
  SUBSPACE_RETURN_IF_REFUSED(check_time("at_or_after_time", sync.at_or_after_time()));
  SUBSPACE_RETURN_IF_REFUSED(check_time("max_time", sync.max_time()));
  return check_focus(sync.focus());
}

Refusal RequestValidator::check_listing(const v1::ListVessels& listing) const {
  SUBSPACE_RETURN_IF_REFUSED(check_page_limit(listing.limit()));
  SUBSPACE_RETURN_IF_REFUSED(check_kinds(listing.kinds()));
  SUBSPACE_RETURN_IF_REFUSED(check_bounds("periapsis_altitude_m", listing.periapsis_altitude_m(),
                                          -kMaxDistanceM, kMaxDistanceM));
  SUBSPACE_RETURN_IF_REFUSED(check_bounds("apoapsis_altitude_m", listing.apoapsis_altitude_m(),
                                          -kMaxDistanceM, kMaxDistanceM));
  SUBSPACE_RETURN_IF_REFUSED(check_bounds("inclination_deg", listing.inclination_deg(), 0, 180));
  if (!listing.has_body_id()) return check_id("body_id or owner_id", listing.owner_id());
  return check_range("body_id", listing.body_id(), 1, std::ssize(solar_system_.get_bodies()));
}

Refusal RequestValidator::check_channel(const v1::Channel& channel) const {
  SUBSPACE_RETURN_IF_REFUSED(
      check_present("channel", !channel.name().empty() || channel.group_id() != 0 ||
                                   channel.player_id() != 0 || channel.announcements()));
  // A channel that predates a lowered max_name_bytes can still be read, moderated and left.
  return check_stored_name("channel name size", channel.name());
}

Refusal RequestValidator::check_chat_read(const v1::ReadChat& read) const {
  SUBSPACE_RETURN_IF_REFUSED(check_channel(read.channel()));
  SUBSPACE_RETURN_IF_REFUSED(check_sequence(read.after_sequence()));
  return check_page_limit(read.limit());
}

bool is_offer_suspended(const v1::Settings& settings, VesselId station, uint32_t offer_id) {
  return std::ranges::any_of(settings.suspended_offers(), [&](const v1::SuspendedOffer& entry) {
    return entry.offer_id() == offer_id &&
           (entry.station_id() == 0 || entry.station_id() == station.value);
  });
}

}  // namespace subspace
