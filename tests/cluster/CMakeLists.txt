subspace_add_test(end_to_end subspace_checker subspace_deployment subspace_search_universe
  subspace_test_harness)
add_dependencies(end_to_end_test subspace)
set_source_files_properties(process_fixture.cc PROPERTIES
  COMPILE_DEFINITIONS SUBSPACE_PROGRAM="$<TARGET_FILE:subspace>")
