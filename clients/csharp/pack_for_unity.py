"""Writes the tarball that Unity's package manager installs.

Usage: pack_for_unity.py NATIVE_DIRECTORY OUTPUT_FILE
"""

import hashlib
import shutil
import sys
import tarfile
import tempfile
from pathlib import Path

# The operating system of the editor, and the player platform, of each library.
_PLUGINS = {"libsubspace_core.so": ("Linux", "Linux64"), "subspace_core.dll": ("Windows", "Win64")}
_PLUGIN_IMPORTER = """PluginImporter:
  serializedVersion: 2
  platformData:
  - first:
      Any:
    second:
      enabled: 0
  - first:
      Editor: Editor
    second:
      enabled: 1
      settings:
        CPU: x86_64
        OS: {}
  - first:
      Standalone: {}
    second:
      enabled: 1
      settings:
        CPU: x86_64
"""


def write_meta_file(path: Path, package: Path) -> None:
    """Unity ignores a file of a package that has none. Its id must be the same in each release."""
    name = f"org.subspace.client/{path.relative_to(package)}"
    text = f"fileFormatVersion: 2\nguid: {hashlib.sha256(name.encode()).hexdigest()[:32]}\n"
    if path.is_dir():
        text += "folderAsset: yes\n"
    if path.name in _PLUGINS:
        text += _PLUGIN_IMPORTER.format(*_PLUGINS[path.name])
    path.with_name(path.name + ".meta").write_text(text)


def main(native_directory: str, output_file: str) -> None:
    source = Path(__file__).parent
    with tempfile.TemporaryDirectory() as directory:
        package = Path(directory) / "package"
        shutil.copytree(source / "Runtime", package / "Runtime")
        shutil.copytree(native_directory, package / "Runtime/Plugins/x86_64")
        shutil.copy(source / "package.json", package)
        for path in list(package.rglob("*")):
            write_meta_file(path, package)
        with tarfile.open(output_file, "w:gz") as archive:
            archive.add(package, "package")


if __name__ == "__main__":
    main(*sys.argv[1:])
