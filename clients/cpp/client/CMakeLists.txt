subspace_add_library(client subspace_model subspace_net)
target_include_directories(subspace_client PUBLIC
  $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/clients/cpp>
  $<INSTALL_INTERFACE:include> $<INSTALL_INTERFACE:include/subspace>)
target_compile_features(subspace_client INTERFACE cxx_std_20)
add_library(subspace::client ALIAS subspace_client)
