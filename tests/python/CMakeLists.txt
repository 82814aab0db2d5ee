# The installed SDK is linked into a program that has no sanitizer runtime.
if(SUBSPACE_SANITIZERS)
  return()
endif()

foreach(source IN ITEMS locate_motions.cc plan_flights.cc print_differences.cc
    ${PROJECT_SOURCE_DIR}/examples/cpp/first_flight.cc)
  cmake_path(GET source STEM program)
  add_executable(${program} ${source})
  target_link_libraries(${program} PRIVATE subspace_client)
  set_target_properties(${program} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test)
endforeach()
target_include_directories(print_differences PRIVATE ${PROJECT_SOURCE_DIR}/tests)

add_library(mock_resolver MODULE mock_resolver.cc)
set_target_properties(mock_resolver PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test)

file(GLOB test_files CONFIGURE_DEPENDS test_*.py)
if(NOT TARGET subspace)
  list(FILTER test_files EXCLUDE REGEX "test_(cluster|examples|failover)\\.py$")
endif()
foreach(test_file IN LISTS test_files)
  cmake_path(GET test_file STEM name)
  add_test(NAME python.${name} COMMAND /usr/bin/python3 -m pytest -q ${test_file})
  set_tests_properties(python.${name} PROPERTIES
    TIMEOUT 600 ENVIRONMENT SUBSPACE_BUILD_DIRECTORY=${PROJECT_BINARY_DIR})
endforeach()
