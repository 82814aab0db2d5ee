subspace_add_library(bench subspace_checker subspace_deployment subspace_config subspace_orbit
  nlohmann_json::nlohmann_json)
target_include_directories(subspace_bench PUBLIC ${PROJECT_SOURCE_DIR}/tools)

add_executable(subspace-bench main.cc)
if(NOT SUBSPACE_SANITIZERS)
  target_link_libraries(subspace-bench PRIVATE PkgConfig::jemalloc)
endif()
target_link_libraries(subspace-bench PRIVATE subspace_bench CLI11::CLI11)

add_subdirectory(slow_sync)
add_dependencies(subspace-bench subspace-slow-sync)
