#include <boost/throw_exception.hpp>

#include "common/check.h"

// Without exceptions, Boost calls these when a container exceeds its size limit.
namespace boost {

void throw_exception(const std::exception& error) {
  subspace::fail_check(error.what(), __FILE__, __LINE__);
}

void throw_exception(const std::exception& error, const source_location&) {
  throw_exception(error);
}

}  // namespace boost
