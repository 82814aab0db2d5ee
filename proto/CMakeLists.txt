# Generates C++ for the .proto files of one package directory.
function(subspace_add_proto_library name package_directory)
  file(GLOB protos CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR}
    ${package_directory}/*.proto)
  foreach(proto IN LISTS protos)
    string(REGEX REPLACE "\\.proto$" ".pb" stem ${CMAKE_CURRENT_BINARY_DIR}/${proto})
    add_custom_command(OUTPUT ${stem}.cc ${stem}.h DEPENDS ${proto}
      COMMAND protobuf::protoc -I ${CMAKE_CURRENT_SOURCE_DIR}
        --cpp_out ${CMAKE_CURRENT_BINARY_DIR} ${proto})
    list(APPEND sources ${stem}.cc)
  endforeach()
  add_library(subspace_${name} STATIC ${sources})
  target_include_directories(subspace_${name} SYSTEM PUBLIC
    $<BUILD_INTERFACE:${CMAKE_CURRENT_BINARY_DIR}>)
  target_link_libraries(subspace_${name} PUBLIC protobuf::libprotobuf ${ARGN})
endfunction()

subspace_add_proto_library(proto subspace/v1)
subspace_add_proto_library(internal_proto subspace/internal subspace_proto)
subspace_add_proto_library(core_proto subspace/core subspace_proto)
