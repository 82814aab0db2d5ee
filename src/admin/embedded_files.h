#pragma once

#include <map>
#include <string_view>

namespace subspace {

// Contents by file name.
using EmbeddedFiles = std::map<std::string_view, std::string_view>;

// The files of web/, and descriptors.pb, a FileDescriptorSet that includes comments.
const EmbeddedFiles& get_embedded_files();

}  // namespace subspace
