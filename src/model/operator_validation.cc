#include <limits>
#include <vector>

#include "model/field_checks.h"
#include "model/validation.h"

namespace subspace {
namespace {

using namespace field_checks;

v1::Settings make_unlimited_settings() {
  v1::Settings settings;
  const google::protobuf::Descriptor& descriptor = *v1::Settings::descriptor();
  for (int index = 0; index < descriptor.field_count(); ++index) {
    const google::protobuf::FieldDescriptor* field = descriptor.field(index);
    if (field->name().starts_with("max_") &&
        field->cpp_type() == google::protobuf::FieldDescriptor::CPPTYPE_UINT32) {
      v1::Settings::GetReflection()->SetUInt32(&settings, field,
                                               std::numeric_limits<uint32_t>::max());
    }
  }
  return settings;
}

}  // namespace

Refusal RequestValidator::check_operator_request(const v1::OperatorRequest& request) const {
  switch (request.kind_case()) {
    case v1::OperatorRequest::kCreateAccounts:
      return check_new_accounts(request.create_accounts());
    case v1::OperatorRequest::kSetEvent:
      SUBSPACE_RETURN_IF_REFUSED(check_present("name", !request.set_event().name().empty()));
      // An event that predates a lowered max_name_bytes can still be deleted.
      SUBSPACE_RETURN_IF_REFUSED(request.set_event().subspace_case() ==
                                         v1::SetEvent::SUBSPACE_NOT_SET
                                     ? check_stored_name("name size", request.set_event().name())
                                     : check_name("name size", request.set_event().name()));
      SUBSPACE_RETURN_IF_REFUSED(check_time("time", request.set_event().time()));
      // Without either field, the request deletes the event.
      SUBSPACE_RETURN_IF_REFUSED(
          check_present("the time or subspace_id of a ceiling or reference",
                        !(request.set_event().is_ceiling() || request.set_event().is_reference()) ||
                            request.set_event().subspace_case() != v1::SetEvent::SUBSPACE_NOT_SET));
      return check_subspace_id(request.set_event().subspace_id());
    case v1::OperatorRequest::kGetAccount:
      return check_id("player_id", request.get_account().player_id());
    case v1::OperatorRequest::kChangeAccount:
      return check_account_change(request.change_account());
    case v1::OperatorRequest::kAdvanceIdleAccounts:
      SUBSPACE_RETURN_IF_REFUSED(check_time("time", request.advance_idle_accounts().time()));
      return check_time("min_idle_ms", request.advance_idle_accounts().min_idle_ms());
    case v1::OperatorRequest::kExportAccount:
      return check_id("player_id", request.export_account().player_id());
    case v1::OperatorRequest::kEraseAccount:
      return check_id("player_id", request.erase_account().player_id());
    case v1::OperatorRequest::kConfigureChannel:
      return check_channel(request.configure_channel().channel());
    case v1::OperatorRequest::kRedactChat:
      SUBSPACE_RETURN_IF_REFUSED(check_id("sequence", request.redact_chat().sequence()));
      return check_channel(request.redact_chat().channel());
    case v1::OperatorRequest::kReadChat:
      return check_chat_read(request.read_chat());
    case v1::OperatorRequest::kListSubspaces:
      return check_page_limit(request.list_subspaces().limit());
    case v1::OperatorRequest::kChangeSettings:
    case v1::OperatorRequest::kGetUniverseStatus:
      return std::nullopt;
    case v1::OperatorRequest::kReadEvents:
      return check_page_limit(request.read_events().limit());
    case v1::OperatorRequest::kAnnounce:
      SUBSPACE_RETURN_IF_REFUSED(check_chat_text(request.announce().text()));
      return request.announce().has_channel() ? check_channel(request.announce().channel())
                                              : std::nullopt;
    default:
      return check_vessel_operation(request);
  }
}

bool RequestValidator::is_valid_under_higher_limits(const v1::OperatorRequest& request) const {
  const v1::Settings settings = make_unlimited_settings();
  return !RequestValidator(settings, solar_system_).check_operator_request(request);
}

Refusal RequestValidator::check_vessel_operation(const v1::OperatorRequest& request) const {
  switch (request.kind_case()) {
    case v1::OperatorRequest::kCreateVessels:
      return check_imported_vessels(request.create_vessels());
    case v1::OperatorRequest::kGrantGoods:
      SUBSPACE_RETURN_IF_REFUSED(check_id("vessel_id", request.grant_goods().vessel_id()));
      return check_goods(request.grant_goods().goods());
    case v1::OperatorRequest::kSetLeadLimit:
      SUBSPACE_RETURN_IF_REFUSED(check_id("vessel_id", request.set_lead_limit().vessel_id()));
      return check_lead_limit(request.set_lead_limit().lead_limit_ms());
    case v1::OperatorRequest::kSetVendorOffers:
      SUBSPACE_RETURN_IF_REFUSED(check_id("vessel_id", request.set_vendor_offers().vessel_id()));
      return check_offers(request.set_vendor_offers().offers());
    case v1::OperatorRequest::kListVersions:
      SUBSPACE_RETURN_IF_REFUSED(check_id("vessel_id", request.list_versions().vessel_id()));
      SUBSPACE_RETURN_IF_REFUSED(check_sequence(request.list_versions().after_sequence()));
      return check_page_limit(request.list_versions().limit());
    case v1::OperatorRequest::kListVessels:
      SUBSPACE_RETURN_IF_REFUSED(check_time("time", request.list_vessels().time()));
      return check_listing(request.list_vessels().listing());
    case v1::OperatorRequest::kFindApproaches:
      SUBSPACE_RETURN_IF_REFUSED(check_time("time", request.find_approaches().time()));
      return check_approach_search(request.find_approaches().search());
    case v1::OperatorRequest::kRelaunch:
      SUBSPACE_RETURN_IF_REFUSED(check_id("vessel_id", request.relaunch().vessel_id()));
      SUBSPACE_RETURN_IF_REFUSED(check_id("sequence", request.relaunch().sequence()));
      return check_sequence(request.relaunch().sequence());
    case v1::OperatorRequest::kTakeGoods:
      return check_goods_removal(request.take_goods().vessel_id(), request.take_goods().goods());
    case v1::OperatorRequest::kRenameVessel:
      return check_rename(request.rename_vessel().vessel_id(), request.rename_vessel().name());
    case v1::OperatorRequest::kRemoveVessel:
      return check_id("vessel_id", request.remove_vessel().vessel_id());
    case v1::OperatorRequest::kUndockVessel:
      return check_pair(request.undock_vessel());
    case v1::OperatorRequest::kGetVessel:
      SUBSPACE_RETURN_IF_REFUSED(check_id("vessel_id", request.get_vessel().vessel_id()));
      return check_time("time", request.get_vessel().time());
    default:
      return check_present("the operator request's kind", false);
  }
}

Refusal RequestValidator::check_account_change(const v1::ChangeAccount& change) const {
  SUBSPACE_RETURN_IF_REFUSED(check_id("player_id", change.player_id()));
  SUBSPACE_RETURN_IF_REFUSED(check_groups(change.add_group_ids()));
  SUBSPACE_RETURN_IF_REFUSED(check_groups(change.remove_group_ids()));
  SUBSPACE_RETURN_IF_REFUSED(check_time("ban_duration_ms", change.ban_duration_ms()));
  SUBSPACE_RETURN_IF_REFUSED(check_time("mute_duration_ms", change.mute_duration_ms()));
  SUBSPACE_RETURN_IF_REFUSED(check_present("is_banned = true for ban_duration_ms",
                                           change.ban_duration_ms() == 0 || change.is_banned()));
  SUBSPACE_RETURN_IF_REFUSED(check_present("is_muted = true for mute_duration_ms",
                                           change.mute_duration_ms() == 0 || change.is_muted()));
  return check_time("advance_to_time", change.advance_to_time());
}

Refusal RequestValidator::check_groups(
    const google::protobuf::RepeatedField<uint64_t>& group_ids) const {
  for (const uint64_t id : group_ids) SUBSPACE_RETURN_IF_REFUSED(check_id("group_id", id));
  return check_limit("group count", group_ids.size(), "max_groups_per_account",
                     settings_.max_groups_per_account());
}

Refusal RequestValidator::check_new_accounts(const v1::CreateAccounts& request) const {
  SUBSPACE_RETURN_IF_REFUSED(
      check_limit("account count", request.accounts_size(), "the bulk limit", kMaxBulkCount));
  std::vector<uint64_t> ids;
  for (const v1::NewAccount& account : request.accounts()) {
    SUBSPACE_RETURN_IF_REFUSED(check_id("player_id", account.player_id()));
    SUBSPACE_RETURN_IF_REFUSED(check_time("time", account.time()));
    SUBSPACE_RETURN_IF_REFUSED(check_subspace_id(account.subspace_id()));
    SUBSPACE_RETURN_IF_REFUSED(check_groups(account.group_ids()));
    ids.push_back(account.player_id());
  }
  return check_distinct("player_id", std::move(ids));
}

Refusal RequestValidator::check_imported_vessel(const v1::ImportedVessel& imported) const {
  SUBSPACE_RETURN_IF_REFUSED(check_new_vessel(imported.vessel(), imported.stamp()));
  SUBSPACE_RETURN_IF_REFUSED(check_offers(imported.vendor_offers()));
  SUBSPACE_RETURN_IF_REFUSED(check_vendor_kind(imported.vessel().kind(), imported.vendor_offers()));
  return check_offer_totals(settings_, imported.vessel().offers(), imported.vendor_offers());
}

Refusal RequestValidator::check_imported_vessels(const v1::CreateVessels& request) const {
  SUBSPACE_RETURN_IF_REFUSED(
      check_limit("vessel count", request.vessels_size(), "the bulk limit", kMaxBulkCount));
  for (int index = 0; index < request.vessels_size(); ++index) {
    if (const Refusal refusal = check_imported_vessel(request.vessels(index))) {
      return make_error(refusal->code(), "vessels[{}]: {}", index, refusal->message());
    }
  }
  return std::nullopt;
}

}  // namespace subspace
