#include "node/settings_changes.h"

#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include <fmt/core.h>
#include <google/protobuf/text_format.h>
#include <google/protobuf/util/message_differencer.h>

#include "common/check.h"
#include "node/universe_rules.h"

namespace subspace {
namespace {

using google::protobuf::FieldDescriptor;

std::string format_value(const v1::Settings& settings, const FieldDescriptor* field) {
  std::string text;
  google::protobuf::TextFormat::PrintFieldValueToString(settings, field, /*index=*/-1, &text);
  return text;
}

std::optional<std::string> describe_first_change(const v1::Settings& stored,
                                                 const v1::Settings& requested) {
  std::vector<const FieldDescriptor*> fields;
  v1::Settings::GetReflection()->ListFields(requested, &fields);
  for (const FieldDescriptor* field : fields) {
    if (google::protobuf::util::MessageDifferencer differencer;
        field->is_repeated() ? differencer.CompareWithFields(stored, requested, {field}, {field})
                             : format_value(requested, field) == format_value(stored, field)) {
      continue;
    }
    if (field->is_repeated() || field->cpp_type() == FieldDescriptor::CPPTYPE_STRING) {
      return fmt::format("setting {} differs from the universe's", field->name());
    }
    return fmt::format("setting {} {} differs from the universe's {}", field->name(),
                       format_value(requested, field), format_value(stored, field));
  }
  return std::nullopt;
}

Status check_transition(const v1::Settings& stored, const v1::Settings& changed) {
  v1::Settings fixed;
  fixed.set_shard_count(changed.shard_count());
  fixed.set_bodies_toml(changed.bodies_toml());
  if (const auto change = describe_first_change(stored, fixed)) {
    return absl::InvalidArgumentError(*change + "; only a new universe can have another value");
  }
  v1::Settings lowest;
  lowest.set_position_tolerance_mm(
      std::min(stored.position_tolerance_mm(), changed.position_tolerance_mm()));
  lowest.set_velocity_tolerance_mm_s(
      std::min(stored.velocity_tolerance_mm_s(), changed.velocity_tolerance_mm_s()));
  if (const auto change = describe_first_change(stored, lowest)) {
    return absl::InvalidArgumentError(
        *change + "; it cannot decrease, because the history is already thinned to it");
  }
  return absl::OkStatus();
}

void add_other_allowances(const v1::Settings& stored, v1::Settings& requested) {
  for (const v1::GoodAllowance& allowance : stored.good_allowances()) {
    if (std::ranges::count(requested.good_allowances(), allowance.good_id(),
                           &v1::GoodAllowance::good_id) == 0) {
      *requested.add_good_allowances() = allowance;
    }
  }
}

Status change_suspended_offers(const v1::ChangeSettings& change, v1::Settings& settings) {
  auto& entries = *settings.mutable_suspended_offers();
  // These also bound the searches below.
  SUBSPACE_RETURN_IF_ERROR(check_suspended_offers(entries));
  SUBSPACE_RETURN_IF_ERROR(check_suspended_offers(change.remove_suspended_offers()));
  SUBSPACE_RETURN_IF_ERROR(check_suspended_offers(change.add_suspended_offers()));
  const auto find_entry = [&](const v1::SuspendedOffer& offer) {
    return std::ranges::find_if(entries, [&](const v1::SuspendedOffer& entry) {
      return entry.station_id() == offer.station_id() && entry.offer_id() == offer.offer_id();
    });
  };
  for (const v1::SuspendedOffer& offer : change.remove_suspended_offers()) {
    const auto entry = find_entry(offer);
    if (entry == entries.end()) {
      return absl::InvalidArgumentError(
          fmt::format("setting suspended_offers has no entry with station_id {} and offer_id {}",
                      offer.station_id(), offer.offer_id()));
    }
    entries.erase(entry);
  }
  for (const v1::SuspendedOffer& offer : change.add_suspended_offers()) {
    if (find_entry(offer) == entries.end()) *entries.Add() = offer;
  }
  return absl::OkStatus();
}

}  // namespace

StatusOr<v1::Settings> merge_settings(const v1::Settings& stored,
                                      const v1::ChangeSettings& change) {
  const google::protobuf::Reflection& reflection = *v1::Settings::GetReflection();
  v1::Settings merged = stored;
  for (const std::string& name : change.reset_names()) {
    const FieldDescriptor* field = v1::Settings::descriptor()->FindFieldByName(name);
    if (field == nullptr)
      return absl::InvalidArgumentError(fmt::format("no setting is named \"{}\"", name));
    reflection.ClearField(&merged, field);
  }
  std::vector<const FieldDescriptor*> fields;
  v1::Settings replacements = change.settings();
  if (change.keeps_other_allowances()) add_other_allowances(merged, replacements);
  reflection.ListFields(replacements, &fields);
  reflection.SwapFields(&merged, &replacements, fields);
  SUBSPACE_RETURN_IF_ERROR(change_suspended_offers(change, merged));
  SUBSPACE_RETURN_IF_ERROR(check_transition(stored, merged));
  SUBSPACE_RETURN_IF_ERROR(make_universe_rules(merged).status());
  return merged;
}

Status check_restart_settings(const v1::Settings& stored, const v1::ChangeSettings& requested) {
  auto change = describe_first_change(stored, requested.settings());
  for (const std::string& name : requested.reset_names()) {
    const FieldDescriptor* field = v1::Settings::descriptor()->FindFieldByName(name);
    SUBSPACE_CHECK(field != nullptr && field->is_repeated());
    if (v1::Settings::GetReflection()->FieldSize(stored, field) > 0)
      change = fmt::format("setting {} is empty, unlike the universe's", name);
  }
  if (!change) return absl::OkStatus();
  return absl::FailedPreconditionError(
      *change +
      "; a restart changes no setting, so omit it, and use `subspace admin settings set`");
}

}  // namespace subspace
