subspace_add_library(net subspace_common OpenSSL::SSL)
add_subdirectory(websocket)
