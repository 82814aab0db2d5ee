find_package(CURL 7.87 REQUIRED)
subspace_add_library(config subspace_net protobuf::libprotobuf tomlplusplus::tomlplusplus)
target_link_libraries(subspace_config PRIVATE CURL::libcurl)
