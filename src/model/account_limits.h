#pragma once

#include <cstdint>

#include "subspace/v1/settings.pb.h"

namespace subspace {

// The settings that differ between players and service accounts. It refers to `settings`.
struct AccountLimits {
  // Precedes the name of such a setting in an error.
  const char* get_prefix() const { return is_service ? "service_" : ""; }

  uint32_t get_updates_per_second() const {
    return is_service ? settings.service_max_updates_per_second()
                      : settings.max_updates_per_second();
  }
  uint32_t get_commands_per_second() const {
    return is_service ? settings.service_max_commands_per_second()
                      : settings.max_commands_per_second();
  }
  uint32_t get_reads_per_second() const {
    return is_service ? settings.service_max_reads_per_second() : settings.max_reads_per_second();
  }
  int64_t get_stored_bytes_per_hour() const {
    return is_service ? settings.service_max_stored_bytes_per_hour()
                      : settings.max_stored_bytes_per_hour();
  }
  uint32_t get_cpu_us_per_second() const {
    return is_service ? settings.service_max_cpu_us_per_second() : settings.max_cpu_us_per_second();
  }
  uint32_t get_vessel_count() const {
    return is_service ? settings.service_max_vessels_per_account()
                      : settings.max_vessels_per_account();
  }

  const v1::Settings& settings;
  bool is_service = false;
};

}  // namespace subspace
