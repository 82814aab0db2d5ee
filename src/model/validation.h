#pragma once

#include "common/ids.h"
#include "model/refusal.h"
#include "subspace/v1/request.pb.h"
#include "subspace/v1/settings.pb.h"

namespace subspace {

class SolarSystem;
struct Motion;
struct UpdateRequest;

// The rule for the offers of a vessel of `kind`, whichever request sets them.
Refusal check_offers_for_kind(v1::VesselKind kind,
                              const google::protobuf::RepeatedPtrField<v1::Offer>& offers);

// The limits that the owner's offers and the vendor offers of one vessel share.
Refusal check_offer_totals(const v1::Settings& settings,
                           const google::protobuf::RepeatedPtrField<v1::Offer>& offers,
                           const google::protobuf::RepeatedPtrField<v1::Offer>& vendor_offers);
Refusal check_vendor_kind(v1::VesselKind kind,
                          const google::protobuf::RepeatedPtrField<v1::Offer>& vendor_offers);

Refusal check_payload_size(const v1::Settings& settings, std::string_view payload);

// Checks everything about a request that needs no state: required fields, sizes, counts, ranges of
// times and quantities, and possible motion. The gateway calls it on every request, operator
// requests included, so the layers below may rely on it. A retry gets the same result, unless a
// limit in the settings has changed.
class RequestValidator {
 public:
  RequestValidator(const v1::Settings& settings, const SolarSystem& solar_system)
      : settings_(settings), solar_system_(solar_system) {}

  const SolarSystem& get_solar_system() const { return solar_system_; }

  Refusal check_request(const v1::Request& request) const;
  // The same as check_request() on the equivalent message.
  Refusal check_update(const UpdateRequest& request) const;
  Refusal check_operator_request(const v1::OperatorRequest& request) const;
  // Whether `request` would be valid if each limit in the settings were high enough.
  bool is_valid_under_higher_limits(const v1::OperatorRequest& request) const;
  Refusal check_focus(const v1::Focus& focus) const;

 private:
  Refusal check_write(const v1::Request& request) const;
  Refusal check_station_write(const v1::Request& request) const;
  Refusal check_vessel_operation(const v1::OperatorRequest& request) const;
  Refusal check_account_change(const v1::ChangeAccount& change) const;
  Refusal check_rename(uint64_t vessel_id, const std::string& name) const;
  Refusal check_goods_removal(uint64_t vessel_id,
                              const google::protobuf::RepeatedPtrField<v1::Goods>& goods) const;
  Refusal check_chat_text(const std::string& text) const;
  Refusal check_motion(const Motion& motion) const;
  Refusal check_state(const Motion& motion, std::string_view payload) const;
  Refusal check_state(const v1::VesselState& state, int64_t stamp) const;
  // The state of `write` is valid.
  Refusal check_flight_plan(const auto& write, int64_t stamp) const;
  Refusal check_leg(const Motion& previous, const Motion& leg) const;
  Refusal check_new_vessel(const v1::NewVessel& vessel, int64_t stamp) const;
  Refusal check_goods(const google::protobuf::RepeatedPtrField<v1::Goods>& goods,
                      std::optional<uint32_t> max_count = {}) const;
  Refusal check_offer(const v1::Offer& offer) const;
  Refusal check_offers(const google::protobuf::RepeatedPtrField<v1::Offer>& offers) const;
  Refusal check_access(const v1::AccessPolicy& access) const;
  Refusal check_definition(const std::string& definition) const;
  Refusal check_name(const char* parameter, const std::string& name) const;
  Refusal check_page_limit(uint32_t limit) const;
  Refusal check_warp(const v1::Warp& warp) const;
  Refusal check_sync(const v1::Sync& sync) const;
  Refusal check_listing(const v1::ListVessels& listing) const;
  Refusal check_channel(const v1::Channel& channel) const;
  Refusal check_chat_read(const v1::ReadChat& read) const;
  Refusal check_groups(const google::protobuf::RepeatedField<uint64_t>& group_ids) const;
  Refusal check_new_accounts(const v1::CreateAccounts& request) const;
  Refusal check_imported_vessel(const v1::ImportedVessel& imported) const;
  Refusal check_imported_vessels(const v1::CreateVessels& request) const;

  const v1::Settings& settings_;
  const SolarSystem& solar_system_;
};

bool is_offer_suspended(const v1::Settings& settings, VesselId station, uint32_t offer_id);

}  // namespace subspace
