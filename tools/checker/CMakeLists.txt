subspace_add_library(checker subspace_client OpenSSL::Crypto tomlplusplus::tomlplusplus)
target_include_directories(subspace_checker INTERFACE ${PROJECT_SOURCE_DIR}/tools)
