subspace_add_library(cli subspace_deployment subspace_server CLI11::CLI11)
set_source_files_properties(command_line.cc PROPERTIES
  COMPILE_DEFINITIONS SUBSPACE_VERSION="${PROJECT_VERSION}")
