#pragma once

#include <memory>
#include <string>

#include "common/ids.h"

namespace subspace {

// What a version states of its definition.
struct DefinitionReference {
  VesselId vessel;
  std::string hash;
  // Uncompressed.
  size_t size = 0;
};

// As model/definition_frame.h describes it.
using DefinitionFrame = std::shared_ptr<const std::string>;

}  // namespace subspace
