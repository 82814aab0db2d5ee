add_executable(subspace-requests main.cc)
target_link_libraries(subspace-requests PRIVATE subspace_client subspace_deployment CLI11::CLI11)
