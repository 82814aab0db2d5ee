subspace_add_library(cli subspace_deployment subspace_server absl::time CLI11::CLI11)
set_source_files_properties(command_line.cc PROPERTIES
  COMPILE_DEFINITIONS SUBSPACE_VERSION="${PROJECT_VERSION}")

add_executable(subspace main.cc)
# The allocator comes first, so that it replaces malloc. Sanitizers bring their own.
if(NOT SUBSPACE_SANITIZERS)
  target_link_libraries(subspace PRIVATE PkgConfig::jemalloc)
endif()
target_link_libraries(subspace PRIVATE subspace_cli)
