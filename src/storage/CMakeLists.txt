subspace_add_library(storage subspace_common PkgConfig::rocksdb)
