# `make test-sdks` runs the suite, because the other drivers need more toolchains.
if(SUBSPACE_SANITIZERS)
  return()
endif()

add_executable(cpp_driver drivers/cpp_driver.cc)
target_link_libraries(cpp_driver PRIVATE subspace_client)
add_subdirectory(drivers/core)
set_target_properties(cpp_driver core_driver PROPERTIES
  RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test)
