# Beast is slow to compile, so clients do not depend on this library.
subspace_add_library(websocket subspace_net)
