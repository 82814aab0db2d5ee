subspace_add_library(orbit subspace_common absl::strings tomlplusplus::tomlplusplus
  $<BUILD_INTERFACE:nlohmann_json::nlohmann_json>)
