subspace_add_library(index subspace_orbit subspace_storage hwy::hwy)
