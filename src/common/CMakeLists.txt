subspace_add_library(common
  absl::any_invocable absl::status absl::statusor Boost::headers fmt::fmt spdlog::spdlog
  PkgConfig::xxhash Threads::Threads)
target_include_directories(subspace_common PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/src>)
