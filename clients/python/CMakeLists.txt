# Completes the package in the source tree, from which tests and tools import it.
set(package ${CMAKE_CURRENT_SOURCE_DIR}/subspace)
file(GLOB protos CONFIGURE_DEPENDS
  ${PROJECT_SOURCE_DIR}/proto/subspace/v1/*.proto ${PROJECT_SOURCE_DIR}/proto/subspace/core/*.proto)
set(outputs ${package}/v1/bodies.toml)
add_custom_command(OUTPUT ${outputs} COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/generate
  DEPENDS generate ${protos} ${PROJECT_SOURCE_DIR}/src/orbit/built_in_bodies.cc)

# The interpreter has no sanitizer runtime.
if(NOT SUBSPACE_SANITIZERS)
  add_custom_command(OUTPUT ${package}/libsubspace_core.so DEPENDS subspace_core
    COMMAND install --strip $<TARGET_FILE:subspace_core> ${package})
  list(APPEND outputs ${package}/libsubspace_core.so)
endif()
add_custom_target(subspace_python ALL DEPENDS ${outputs})
