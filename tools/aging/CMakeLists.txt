subspace_add_library(aging subspace_bench subspace_shard)

add_executable(subspace-age main.cc)
if(NOT SUBSPACE_SANITIZERS)
  target_link_libraries(subspace-age PRIVATE mimalloc)
endif()
target_link_libraries(subspace-age PRIVATE subspace_aging CLI11::CLI11)
add_dependencies(subspace-age subspace)
