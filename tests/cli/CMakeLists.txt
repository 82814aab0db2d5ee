subspace_add_test(cli subspace_client subspace_deployment subspace_test_support)
target_compile_definitions(cli_test PRIVATE SUBSPACE_PROGRAM="$<TARGET_FILE:subspace>")
add_dependencies(cli_test subspace)
