# Script mode: writes OUTPUT, which defines get_embedded_files() with the contents of FILES.
foreach(path IN LISTS FILES)
  cmake_path(GET path FILENAME name)
  file(READ ${path} digits HEX)
  string(REGEX REPLACE "(..)" "\\\\x\\1" escapes "${digits}")
  string(APPEND entries "      {\"${name}\", \"${escapes}\"sv},\n")
endforeach()
file(WRITE ${OUTPUT} "#include \"admin/embedded_files.h\"

const subspace::EmbeddedFiles& subspace::get_embedded_files() {
  using namespace std::string_view_literals;
  static const EmbeddedFiles kFiles = {
${entries}  };
  return kFiles;
}
")
