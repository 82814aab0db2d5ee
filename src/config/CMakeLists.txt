subspace_add_library(config subspace_common protobuf::libprotobuf tomlplusplus::tomlplusplus)
