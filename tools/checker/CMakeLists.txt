subspace_add_library(checker
  subspace_client OpenSSL::Crypto PkgConfig::zstd tomlplusplus::tomlplusplus)
target_include_directories(subspace_checker PUBLIC ${PROJECT_SOURCE_DIR}/tools)

add_executable(subspace-check main.cc)
if(NOT SUBSPACE_SANITIZERS)
  target_link_libraries(subspace-check PRIVATE mimalloc)
endif()
target_link_libraries(subspace-check PRIVATE subspace_checker CLI11::CLI11)
