subspace_add_library(orbit subspace_common absl::strings tomlplusplus::tomlplusplus)
