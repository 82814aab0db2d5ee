if(NOT SUBSPACE_SANITIZERS MATCHES address)
  return()
endif()

# Builds <name>_fuzzer. The remaining arguments are the files of src/ that are compiled again with
# coverage instrumentation; the linker prefers these objects to their copies in the libraries.
#
# For a long run: build/asan/fuzz/<name>_fuzzer -max_total_time=600 CORPUS_DIRECTORY
function(subspace_add_fuzzer name library)
  list(TRANSFORM ARGN PREPEND ${PROJECT_SOURCE_DIR}/src/)
  add_executable(${name}_fuzzer ${name}_fuzzer.cc fuzz_target.cc ${ARGN})
  target_compile_options(${name}_fuzzer PRIVATE -fsanitize=fuzzer)
  target_link_options(${name}_fuzzer PRIVATE -fsanitize=fuzzer)
  target_link_libraries(${name}_fuzzer PRIVATE ${library})
  set_target_properties(${name}_fuzzer PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/fuzz)
  add_test(NAME fuzz.${name} COMMAND sh -c
    "rm -rf ${name}_corpus && exec \"$0\" -seed=1 -runs=10000 ${name}_corpus" $<TARGET_FILE:${name}_fuzzer>)
endfunction()

subspace_add_fuzzer(client_frame subspace_model gateway/connection/frame_codec.cc gateway/connection/update_frame.cc
  model/validation.cc orbit/conic.cc orbit/propagation.cc orbit/trajectory.cc)
subspace_add_fuzzer(token subspace_auth auth/provider_keys.cc auth/signing_key.cc auth/token.cc)
subspace_add_fuzzer(version_difference subspace_model model/version_difference.cc)
target_include_directories(version_difference_fuzzer PRIVATE ${PROJECT_SOURCE_DIR}/tests)
subspace_add_fuzzer(view_decoder subspace_bench model/version_difference.cc
  ../tools/bench/version_cache.cc ../tools/bench/version_splitter.cc ../tools/bench/view_decoder.cc)
target_include_directories(view_decoder_fuzzer PRIVATE ${PROJECT_SOURCE_DIR}/tests)
subspace_add_fuzzer(peer_frame subspace_replication cluster/peer_frame.cc raft/entry.cc raft/message.cc)
subspace_add_fuzzer(log_segment subspace_common storage/log_format.cc)
subspace_add_fuzzer(snapshot subspace_replication replication/snapshot_format.cc raft/entry.cc)
target_link_libraries(snapshot_fuzzer PRIVATE subspace_test_support)
subspace_add_fuzzer(chunk subspace_history history/codec/byte_patch.cc history/codec/chunk.cc
  history/codec/field_coder.cc history/codec/motion_prediction.cc)
subspace_add_fuzzer(proxy_header subspace_net net/ip_address.cc net/proxy_header.cc)
subspace_add_fuzzer(tls_record subspace_net net/tls_record_cipher.cc net/tls_session.cc)
subspace_add_fuzzer(datagram subspace_net net/datagram_connection.cc net/datagram_dispatcher.cc
  net/datagram_negotiation.cc net/datagram_path.cc)
target_link_libraries(datagram_fuzzer PRIVATE subspace_test_support)
subspace_add_fuzzer(portable_message subspace_portable_messages common/check.cc)
target_compile_options(subspace_portable_messages PRIVATE -fsanitize=fuzzer-no-link)
