add_library(subspace-slow-sync MODULE slow_sync.cc)
set_target_properties(subspace-slow-sync PROPERTIES
  PREFIX "" LIBRARY_OUTPUT_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
