# The interfaces of the object store and the key-value store are header-only.
subspace_add_library(tiering subspace_common)
