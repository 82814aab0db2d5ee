#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "common/check.h"

// Each fuzzer defines these two functions.

namespace subspace {

// Valid inputs, made by the encoders so that they follow every change of a format.
std::vector<std::string> make_seed_inputs();

// Aborts if a decoder misbehaves on `input`.
void check_input(std::string_view input);

}  // namespace subspace
