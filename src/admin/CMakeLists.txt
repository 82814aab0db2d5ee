subspace_add_library(admin subspace_config subspace_http subspace_node absl::symbolize
  PkgConfig::prometheus)

file(GLOB_RECURSE protos CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/proto/*.proto)
add_custom_command(OUTPUT descriptors.pb DEPENDS ${protos}
  COMMAND protobuf::protoc -I ${PROJECT_SOURCE_DIR}/proto --include_imports --include_source_info
    --descriptor_set_out descriptors.pb ${protos})

file(GLOB web_files CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/web/*.*)
set(embed_script ${PROJECT_SOURCE_DIR}/cmake/embed_files.cmake)
add_custom_command(OUTPUT embedded_files.cc DEPENDS ${embed_script} descriptors.pb ${web_files}
  COMMAND ${CMAKE_COMMAND} "-DFILES=descriptors.pb;${web_files}" -DOUTPUT=embedded_files.cc
    -P ${embed_script}
  VERBATIM)
target_sources(subspace_admin PRIVATE embedded_files.cc)
