subspace_add_library(history subspace_index subspace_model subspace_storage subspace_tiering PkgConfig::zstd)
# Unrolling the loops over components keeps the residuals in registers.
set_source_files_properties(codec/field_coder.cc PROPERTIES COMPILE_OPTIONS $<$<CXX_COMPILER_ID:GNU>:-fpeel-loops>)
