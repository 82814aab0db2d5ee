subspace_add_library(http subspace_net subspace_proto absl::strings)
