file(GLOB protos CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/proto/subspace/v1/*.proto)
set(last_output ${CMAKE_CURRENT_SOURCE_DIR}/subspace/v1/bodies.toml)
add_custom_command(OUTPUT ${last_output} COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/generate
  DEPENDS generate ${protos} ${PROJECT_SOURCE_DIR}/src/orbit/built_in_bodies.cc)
add_custom_target(subspace_python ALL DEPENDS ${last_output})
