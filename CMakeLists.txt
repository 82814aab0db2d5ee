cmake_minimum_required(VERSION 3.25)
project(subspace VERSION 0.4.0 LANGUAGES C CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)

# Replicas must compute identical results, so the compiler may not fuse multiplies and adds.
add_compile_options(-ffp-contract=off -fno-math-errno -Wall -Wextra -Wno-missing-field-initializers)
if(CMAKE_CXX_COMPILER_ID STREQUAL GNU)
  # GCC 12 reports these inside std::string and std::optional for correct code.
  add_compile_options(-Wno-restrict -Wno-maybe-uninitialized)
endif()

set(SUBSPACE_SANITIZERS "" CACHE STRING "Value of -fsanitize")
if(SUBSPACE_SANITIZERS)
  add_compile_options(-fsanitize=${SUBSPACE_SANITIZERS} -fno-sanitize-recover=all)
  add_link_options(-fsanitize=${SUBSPACE_SANITIZERS})
endif()

include(cmake/dependencies.cmake)
include(cmake/targets.cmake)
enable_testing()

add_subdirectory(proto)
file(GLOB component_lists CONFIGURE_DEPENDS
  src/*/CMakeLists.txt clients/*/CMakeLists.txt tools/*/CMakeLists.txt
  tests/*/CMakeLists.txt tests/unit/*/CMakeLists.txt)
foreach(component_list IN LISTS component_lists)
  cmake_path(GET component_list PARENT_PATH component_directory)
  add_subdirectory(${component_directory})
endforeach()
include(cmake/install_sdk.cmake)
