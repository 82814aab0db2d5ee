# The interfaces implemented here are header-only, so tests need not link sockets or RocksDB.
subspace_add_library(test_support subspace_common protobuf::libprotobuf)
target_include_directories(subspace_test_support PUBLIC ${PROJECT_SOURCE_DIR}/tests)
