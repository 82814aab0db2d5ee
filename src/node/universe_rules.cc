#include "node/universe_rules.h"

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <set>
#include <string_view>

#include "gateway/admission/reply_sizes.h"
#include "model/protocol.h"

namespace subspace {
namespace {

struct SettingRange {
  std::string_view name;
  int64_t value;
  int64_t minimum;
  int64_t maximum;
};

Status check_ranges(const v1::Settings& settings) {
  constexpr int64_t kDayMs = kDay.count();
  constexpr int64_t kMaxIntervalMs = kMaxUniverseTime.value / 2;
#define SUBSPACE_RANGE(name, minimum, maximum) {#name, settings.name(), minimum, maximum}
  const SettingRange ranges[] = {
      SUBSPACE_RANGE(shard_count, 1, 4096),
      SUBSPACE_RANGE(max_warp_rate, 2, 10'000'000),
      SUBSPACE_RANGE(warp_timeout_ms, 100, kDayMs),
      SUBSPACE_RANGE(login_timeout_ms, 100, kDayMs),
      SUBSPACE_RANGE(max_stamp_age_ms, 1, kDayMs),
      SUBSPACE_RANGE(reference_window_ms, 0, kMaxIntervalMs),
      SUBSPACE_RANGE(request_timeout_ms, 100, kDayMs),
      SUBSPACE_RANGE(request_retention_ms, settings.request_timeout_ms(), kDayMs),
      SUBSPACE_RANGE(max_updates_per_second, 1, 1'000'000),
      SUBSPACE_RANGE(max_commands_per_second, 1, 1'000'000),
      SUBSPACE_RANGE(max_reads_per_second, 1, 1'000'000),
      SUBSPACE_RANGE(max_stored_bytes_per_hour, 1000, int64_t{1} << 50),
      SUBSPACE_RANGE(max_cpu_us_per_second, 100, 1'000'000'000),
      SUBSPACE_RANGE(service_max_updates_per_second, 1, 1'000'000),
      SUBSPACE_RANGE(service_max_commands_per_second, 1, 1'000'000),
      SUBSPACE_RANGE(service_max_reads_per_second, 1, 1'000'000),
      SUBSPACE_RANGE(service_max_stored_bytes_per_hour, 1000, int64_t{1} << 50),
      SUBSPACE_RANGE(service_max_cpu_us_per_second, 100, 1'000'000'000),
      SUBSPACE_RANGE(max_burn_ms, 1000, kDayMs),
      SUBSPACE_RANGE(max_pending_requests, 1, 1'000'000),
      SUBSPACE_RANGE(max_payload_bytes, 0, 16'384),
      SUBSPACE_RANGE(max_definition_bytes, 0, kMaxClientFrameBytes * 3 / 4),
      SUBSPACE_RANGE(max_name_bytes, 1, 1024),
      SUBSPACE_RANGE(lead_limit_ms, -1, kMaxIntervalMs),
      SUBSPACE_RANGE(max_flight_plan_legs, 0, 64),
      SUBSPACE_RANGE(max_modules_per_vessel, 0, 1024),
      SUBSPACE_RANGE(view_radius_m, 1, 100'000'000),
      SUBSPACE_RANGE(max_view_size, 1, 4096),
      SUBSPACE_RANGE(max_view_warp_rate, 1, 1000),
      SUBSPACE_RANGE(max_page_size, 1, 10'000),
      SUBSPACE_RANGE(max_outbox_bytes, 1, 1 << 30),
      SUBSPACE_RANGE(exact_retention_ms, -1, kMaxIntervalMs),
      SUBSPACE_RANGE(event_retention_ms, 0, kMaxIntervalMs),
      SUBSPACE_RANGE(max_chat_bytes, 1, 16'384),
      SUBSPACE_RANGE(chat_retention_ms, -1, kMaxIntervalMs),
  };
#undef SUBSPACE_RANGE
  for (const auto& [name, value, minimum, maximum] : ranges) {
    if (value >= minimum && value <= maximum) continue;
    return absl::InvalidArgumentError(
        fmt::format("setting {} {} is outside {} to {}", name, value, minimum, maximum));
  }
  return absl::OkStatus();
}

Status check_good_allowances(const v1::Settings& settings) {
  constexpr int kMaxCount = 1000;
  if (settings.good_allowances_size() > kMaxCount) {
    return absl::InvalidArgumentError(
        fmt::format("setting good_allowances has {} goods; the limit is {}",
                    settings.good_allowances_size(), kMaxCount));
  }
  std::set<uint32_t> good_ids;
  for (const v1::GoodAllowance& allowance : settings.good_allowances()) {
    if (good_ids.insert(allowance.good_id()).second) continue;
    return absl::InvalidArgumentError(
        fmt::format("setting good_allowances lists good {} twice", allowance.good_id()));
  }
  return absl::OkStatus();
}

Status check_launch_sites(const v1::Settings& settings, const SolarSystem& system) {
  constexpr int kMaxCount = 256;
  if (settings.launch_sites_size() > kMaxCount) {
    return absl::InvalidArgumentError(
        fmt::format("setting launch_sites has {} sites; the limit is {}",
                    settings.launch_sites_size(), kMaxCount));
  }
  for (int index = 0; const v1::LaunchSite& site : settings.launch_sites()) {
    std::string cause;
    if (system.find_body(BodyId(site.body_id())) == nullptr) {
      cause =
          fmt::format("body_id {} is outside 1 to {}", site.body_id(), system.get_bodies().size());
    } else if ((site.radius_m() > 0) == (site.max_orbit_altitude_m() > 0)) {
      cause = "exactly one of radius_m and max_orbit_altitude_m must be above 0";
    } else if (!(std::abs(site.latitude_deg()) <= 90 && std::abs(site.longitude_deg()) <= 360)) {
      cause = fmt::format(
          "latitude_deg {} is outside -90 to 90, or longitude_deg {} outside -360 to 360",
          site.latitude_deg(), site.longitude_deg());
    } else if (site.radius_m() == 0 && (site.latitude_deg() != 0 || site.longitude_deg() != 0)) {
      cause = "a site with max_orbit_altitude_m has no latitude_deg or longitude_deg";
    }
    if (!cause.empty())
      return absl::InvalidArgumentError(fmt::format("setting launch_sites[{}]: {}", index, cause));
    ++index;
  }
  return absl::OkStatus();
}

// A frame past the limit disconnects its reader, so whatever players write must stay below it.
Status check_frame_sizes(v1::Settings settings) {
  // Settings that an earlier release accepted must open. The margin below covers the default.
  if (!settings.has_max_flight_plan_legs()) settings.set_max_flight_plan_legs(0);
  const auto module_bytes = static_cast<double>(get_max_module_bytes(settings));
  const auto version_bytes = static_cast<double>(get_max_version_bytes(settings)) - module_bytes;
  const double view_size =
      2.0 + settings.max_view_size() + settings.max_port_count() + settings.max_tracked_vessels();
  const double version_count =
      std::max<double>(view_size, std::min(settings.max_page_size(), kMaxVesselPageSize));
  const auto message_bytes = static_cast<double>(get_max_chat_message_bytes(settings));
  const double frame_bytes = std::max(
      version_count * (version_bytes + (settings.has_max_modules_per_vessel() ? module_bytes : 0)),
      settings.max_page_size() * std::max(version_bytes, message_bytes));
  constexpr size_t kMaxContentBytes = kMaxServerFrameBytes - (size_t{1} << 20);
  if (frame_bytes <= kMaxContentBytes) return absl::OkStatus();
  return absl::InvalidArgumentError(fmt::format(
      "the settings allow a view or page of {:.0f} bytes, which exceeds {}; lower max_view_size, "
      "max_page_size or the limits of one vessel or message",
      frame_bytes, kMaxContentBytes));
}

}  // namespace

Status check_suspended_offers(
    const google::protobuf::RepeatedPtrField<v1::SuspendedOffer>& offers) {
  constexpr int kMaxCount = 1000;
  if (offers.size() > kMaxCount) {
    return absl::InvalidArgumentError(fmt::format(
        "setting suspended_offers has {} entries; the limit is {}", offers.size(), kMaxCount));
  }
  std::set<std::pair<uint64_t, uint32_t>> keys;
  for (const v1::SuspendedOffer& offer : offers) {
    if (!offer.has_offer_id())
      return absl::InvalidArgumentError("an entry of setting suspended_offers lacks offer_id");
    if (keys.emplace(offer.station_id(), offer.offer_id()).second) continue;
    return absl::InvalidArgumentError(
        fmt::format("setting suspended_offers lists station_id {} with offer_id {} twice",
                    offer.station_id(), offer.offer_id()));
  }
  return absl::OkStatus();
}

StatusOr<std::shared_ptr<UniverseRules>> make_universe_rules(const v1::Settings& settings) {
  SUBSPACE_RETURN_IF_ERROR(check_ranges(settings));
  SUBSPACE_RETURN_IF_ERROR(check_good_allowances(settings));
  SUBSPACE_RETURN_IF_ERROR(check_suspended_offers(settings.suspended_offers()));
  SUBSPACE_RETURN_IF_ERROR(check_frame_sizes(settings));
  SolarSystem solar_system = SolarSystem::get_built_in();
  if (!settings.bodies_toml().empty()) {
    SUBSPACE_ASSIGN_OR_RETURN(solar_system,
                              SolarSystem::parse_toml(settings.bodies_toml(), "bodies_toml"));
  }
  SUBSPACE_RETURN_IF_ERROR(check_launch_sites(settings, solar_system));
  return std::make_shared<UniverseRules>(settings, std::move(solar_system));
}

}  // namespace subspace
