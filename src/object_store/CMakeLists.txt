find_package(CURL 7.87 REQUIRED)
find_package(pugixml REQUIRED)
subspace_add_library(object_store subspace_config subspace_net)
target_link_libraries(subspace_object_store PRIVATE CURL::libcurl pugixml::pugixml)
