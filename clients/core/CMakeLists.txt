# The client core as a library with a C ABI. This directory is part of the main build, and is also a
# project of its own for the files in toolchains/.
cmake_minimum_required(VERSION 3.25)
project(subspace_core C CXX)
cmake_path(SET root NORMALIZE ${CMAKE_CURRENT_SOURCE_DIR}/../..)
set(generated ${CMAKE_CURRENT_BINARY_DIR}/generated)

# Header-only libraries serve every target, but the rest of the system's headers must stay hidden.
file(MAKE_DIRECTORY ${generated} ${CMAKE_CURRENT_BINARY_DIR}/libraries)
foreach(library absl boost fmt zstd.h)
  file(CREATE_LINK /usr/include/${library} ${CMAKE_CURRENT_BINARY_DIR}/libraries/${library} SYMBOLIC)
endforeach()

file(GLOB protos CONFIGURE_DEPENDS RELATIVE ${root}/proto
  ${root}/proto/subspace/v1/*.proto ${root}/proto/subspace/core/*.proto)
list(TRANSFORM protos REPLACE "(.*)\\.proto" "${generated}/\\1.pb.cc" OUTPUT_VARIABLE message_sources)
list(TRANSFORM protos REPLACE "(.*)\\.proto" "${generated}/\\1.pb.h" OUTPUT_VARIABLE message_headers)
list(TRANSFORM protos PREPEND ${root}/proto/)
set(plugin ${root}/clients/generators/portable_cpp.py)
add_custom_command(OUTPUT ${message_sources} ${message_headers}
  DEPENDS ${protos} ${plugin} ${root}/clients/generators/plugin.py
  COMMAND protoc -I ${root}/proto --plugin=protoc-gen-portable=${plugin}
    --portable_out ${generated} ${protos})

# The same files as in the C++ SDK. Here they get portable/ in place of libprotobuf and absl::Status.
set(shared_sources
  clients/cpp/client/client.cc clients/cpp/client/cluster_link.cc
  clients/cpp/client/connection_race.cc clients/cpp/client/definition_cache.cc
  clients/cpp/client/difference_base.cc
  clients/cpp/client/difference_decoder.cc clients/cpp/client/failover_policy.cc
  clients/cpp/client/flight_planning.cc
  clients/cpp/client/frame_batcher.cc clients/cpp/client/node_connection.cc
  clients/cpp/client/player_clock.cc clients/cpp/client/removal_detector.cc
  clients/cpp/client/request_queue.cc clients/cpp/client/subscriptions.cc
  clients/cpp/client/view_mirror.cc
  src/common/check.cc src/common/path_counter.cc src/common/timer.cc src/common/timer_queue.cc
  src/model/attributes.cc src/model/clock.cc src/model/version.cc src/model/version_difference.cc
  src/model/privacy.cc src/model/welcome.cc
  src/orbit/conic.cc src/orbit/elementary.cc src/orbit/elements.cc src/orbit/frames.cc
  src/orbit/frequency.cc
  src/orbit/patched_conics.cc src/orbit/propagation.cc src/orbit/trajectory.cc)
list(TRANSFORM shared_sources PREPEND ${root}/)
file(GLOB own_sources CONFIGURE_DEPENDS *.cc)

set(options -ffp-contract=off -fno-math-errno -fno-exceptions -ffunction-sections -fdata-sections)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_CXX_VISIBILITY_PRESET hidden)
set(CMAKE_VISIBILITY_INLINES_HIDDEN ON)

add_library(subspace_portable_messages STATIC portable/message.cc ${message_sources})
target_include_directories(subspace_portable_messages PUBLIC portable ${generated} . ${root}/src)
target_include_directories(subspace_portable_messages SYSTEM PUBLIC
  ${CMAKE_CURRENT_BINARY_DIR}/libraries)
target_compile_features(subspace_portable_messages PUBLIC cxx_std_20)
target_compile_definitions(subspace_portable_messages PUBLIC FMT_HEADER_ONLY
  FMT_STATIC_THOUSANDS_SEPARATOR=',' FMT_USE_LONG_DOUBLE=0 FMT_USE_FLOAT128=0)
target_compile_options(subspace_portable_messages PRIVATE ${options} -Os)

if(CMAKE_SYSTEM_PROCESSOR STREQUAL wasm32)
  add_executable(subspace_core)
  set_target_properties(subspace_core PROPERTIES SUFFIX .wasm)
  file(STRINGS subspace_core.h exports REGEX "^SUBSPACE_API")
  string(REGEX MATCHALL "subspace_[a-z_]+" exports "${exports}")
  list(APPEND exports malloc free)
  list(TRANSFORM exports PREPEND LINKER:--export=)
  target_link_options(subspace_core PRIVATE -mexec-model=reactor ${exports}
    LINKER:--stack-first,-z,stack-size=262144)
else()
  add_library(subspace_core SHARED)
  target_include_directories(subspace_core INTERFACE .)
  if(WIN32)
    set_target_properties(subspace_core PROPERTIES PREFIX "")
    target_link_options(subspace_core PRIVATE -static LINKER:--gc-sections)
    add_subdirectory(${root}/tests/conformance/drivers/core driver EXCLUDE_FROM_ALL)
  else()
    # A program may also link libprotobuf's classes, which have the same names as those in here.
    target_link_options(subspace_core PRIVATE
      LINKER:--gc-sections,--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
    if(NOT SUBSPACE_SANITIZERS)
      target_link_options(subspace_core PRIVATE -static-libstdc++ -static-libgcc LINKER:--no-undefined)
    endif()
  endif()
endif()
target_sources(subspace_core PRIVATE ${own_sources} ${shared_sources})
target_include_directories(subspace_core PRIVATE portable ${root}/clients/cpp)
target_link_libraries(subspace_core PRIVATE subspace_portable_messages)
target_compile_options(subspace_core PRIVATE ${options})

if(CMAKE_CROSSCOMPILING)
  # Debian has no libzstd for these targets. scripts/fetch-zstd-source gets its source package.
  set(zstd ${root}/build/zstd-source/lib)
  file(GLOB zstd_sources ${zstd}/decompress/*.c)
  add_library(zstd_decoder STATIC ${zstd_sources} ${zstd}/common/entropy_common.c
    ${zstd}/common/error_private.c ${zstd}/common/fse_decompress.c ${zstd}/common/xxhash.c
    ${zstd}/common/zstd_common.c)
  target_compile_definitions(zstd_decoder PRIVATE ZSTD_DISABLE_ASM ZSTD_TRACE=0 DYNAMIC_BMI2=0
    ZSTD_NO_INLINE HUF_FORCE_DECOMPRESS_X1 ZSTD_FORCE_DECOMPRESS_SEQUENCES_SHORT)
  target_compile_options(zstd_decoder PRIVATE -ffunction-sections -fdata-sections -O2)
  target_link_libraries(subspace_core PRIVATE zstd_decoder)
else()
  target_link_libraries(subspace_core PRIVATE libzstd.a)
endif()
