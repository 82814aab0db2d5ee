# Defines the target subspace::client.
include(CMakeFindDependencyMacro)
find_dependency(absl)
find_dependency(Boost 1.81 CONFIG)
find_dependency(fmt)
find_dependency(OpenSSL 3)
find_dependency(PkgConfig)
find_dependency(Protobuf)
find_dependency(spdlog)
find_dependency(Threads)
find_dependency(tomlplusplus)
pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET libxxhash)

include(${CMAKE_CURRENT_LIST_DIR}/subspace-targets.cmake)
