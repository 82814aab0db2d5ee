subspace_add_library(server subspace_admin subspace_config subspace_object_store subspace_websocket
  absl::time)
