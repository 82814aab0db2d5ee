# `cmake --install <build> --component sdk` installs what find_package(subspace) needs.
include(CMakePackageConfigHelpers)
set(CMAKE_INSTALL_DEFAULT_COMPONENT_NAME sdk)

set_target_properties(subspace_client PROPERTIES EXPORT_NAME client)
install(EXPORT subspace-targets NAMESPACE subspace:: DESTINATION lib/cmake/subspace)
install(
  TARGETS subspace_client subspace_common subspace_model subspace_net subspace_orbit subspace_proto
  EXPORT subspace-targets ARCHIVE DESTINATION lib)

set(header_directories common model net orbit)
list(TRANSFORM header_directories PREPEND ${PROJECT_SOURCE_DIR}/src/)
install(DIRECTORY clients/cpp/client ${header_directories} ${PROJECT_BINARY_DIR}/proto/subspace/v1
  DESTINATION include/subspace FILES_MATCHING PATTERN *.h PATTERN websocket EXCLUDE)

write_basic_package_version_file(subspace-config-version.cmake COMPATIBILITY SameMajorVersion)
install(FILES clients/cpp/subspace-config.cmake
  ${CMAKE_CURRENT_BINARY_DIR}/subspace-config-version.cmake
  DESTINATION lib/cmake/subspace)
unset(CMAKE_INSTALL_DEFAULT_COMPONENT_NAME)
