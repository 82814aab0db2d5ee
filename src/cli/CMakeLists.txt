subspace_add_library(cli subspace_deployment subspace_server absl::time CLI11::CLI11)

add_executable(subspace main.cc)
# The allocator comes first, so that it replaces malloc. Sanitizers bring their own.
if(NOT SUBSPACE_SANITIZERS)
  target_link_libraries(subspace PRIVATE PkgConfig::jemalloc)
endif()
target_link_libraries(subspace PRIVATE subspace_cli)
