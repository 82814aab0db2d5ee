subspace_add_library(node subspace_backup subspace_gateway subspace_metadata subspace_scene)
set_source_files_properties(release_version.cc PROPERTIES
  COMPILE_DEFINITIONS SUBSPACE_VERSION="${PROJECT_VERSION}")
