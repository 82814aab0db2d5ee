subspace_add_library(server subspace_admin subspace_config subspace_object_store subspace_websocket
  absl::time)
find_package(CURL 7.87 REQUIRED)
target_link_libraries(subspace_server PRIVATE CURL::libcurl)
