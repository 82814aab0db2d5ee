# Builds <module>_benchmark.cc as one program, linked against subspace_<module>. A file named
# <module>_<topic>_benchmark.cc is linked the same way.
file(GLOB sources CONFIGURE_DEPENDS *_benchmark.cc)
foreach(source IN LISTS sources)
  cmake_path(GET source STEM program)
  string(REGEX MATCH "^[^_]+" module ${program})
  add_executable(${program} ${source})
  target_link_libraries(${program} PRIVATE subspace_${module} benchmark::benchmark_main)
  target_include_directories(${program} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  set_target_properties(${program} PROPERTIES
    RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/microbench)
endforeach()
target_link_libraries(history_benchmark PRIVATE subspace_test_support mimalloc)
target_link_libraries(history_memory_benchmark PRIVATE subspace_test_support)
target_link_libraries(shard_benchmark PRIVATE subspace_test_support mimalloc)
target_sources(view_benchmark PRIVATE ${PROJECT_SOURCE_DIR}/tests/unit/view/feed_cluster.cc)
target_link_libraries(view_benchmark PRIVATE subspace_scene subspace_test_support mimalloc)
target_link_libraries(bench_index_benchmark PRIVATE subspace_index)
target_link_libraries(bench_node_benchmark PRIVATE subspace_shard subspace_scene
  subspace_test_support mimalloc)
