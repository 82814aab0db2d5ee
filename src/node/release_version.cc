#include "node/release_version.h"

namespace subspace {

std::string get_release_version() { return SUBSPACE_VERSION; }

}  // namespace subspace
