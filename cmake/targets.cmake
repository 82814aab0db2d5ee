include(GoogleTest)

# Lists the .cc files below the current directory, except in subdirectories that are targets
# themselves.
function(subspace_list_sources output_variable)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} *.cc)
  file(GLOB nested_lists CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} */CMakeLists.txt)
  foreach(nested_list ${nested_lists})
    cmake_path(GET nested_list PARENT_PATH nested_directory)
    list(FILTER sources EXCLUDE REGEX "^${nested_directory}/")
  endforeach()
  set(${output_variable} ${sources} PARENT_SCOPE)
endfunction()

# Builds the .cc files of the current directory as the library subspace_<name>.
# The remaining arguments are the libraries that it depends on.
function(subspace_add_library name)
  subspace_list_sources(sources)
  list(FILTER sources EXCLUDE REGEX "main\\.cc$")
  if(sources)
    add_library(subspace_${name} STATIC ${sources})
    target_link_libraries(subspace_${name} PUBLIC ${ARGN})
  else()
    add_library(subspace_${name} INTERFACE)
    target_link_libraries(subspace_${name} INTERFACE ${ARGN})
  endif()
endfunction()

# Builds the .cc files of the current directory as the GoogleTest program <name>_test.
function(subspace_add_test name)
  subspace_list_sources(sources)
  add_executable(${name}_test ${sources})
  target_link_libraries(${name}_test PRIVATE ${ARGN} GTest::gmock GTest::gtest_main)
  set_target_properties(${name}_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test)
  gtest_discover_tests(${name}_test
    TEST_PREFIX ${name}. WORKING_DIRECTORY ${PROJECT_SOURCE_DIR}
    DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60 PROPERTIES TIMEOUT 600)
endfunction()
