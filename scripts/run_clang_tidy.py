"""Runs clang-tidy on the given .cc files with the compile commands of build/release.

clang-tidy spends most of its time in library headers, so the files of one directory are first
checked as one concatenated translation unit. A file with a diagnostic there, which may be only a
collision of two file-local names, is checked again alone, and that result is reported.
"""

import json
import os
import re
import shlex
import subprocess
import sys
import tempfile
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

BUILD_DIRECTORY = Path("build/release")
CLANG_TIDY = [
    "clang-tidy-19", "--quiet", "--config-file=.clang-tidy", "--extra-arg=-ferror-limit=0",
    "--extra-arg=-Wno-unknown-warning-option", "--extra-arg=-fno-caret-diagnostics",
    # The release build has no fuzzers, so they get the flags of some other file.
    *(f"--extra-arg=-I{Path(directory).resolve()}" for directory in ("tools", "clients/cpp")),
]

Flags = tuple[str, ...]


def read_compile_flags() -> dict[Path, Flags]:
    flags = {}
    for entry in json.loads((BUILD_DIRECTORY / "compile_commands.json").read_text()):
        arguments = shlex.split(entry["command"])
        flags[Path(entry["file"]).resolve()] = tuple(arguments[1:arguments.index("-o")])
    return flags


def check_file(path: Path) -> bool:
    return subprocess.run([*CLANG_TIDY, "-p", str(BUILD_DIRECTORY), str(path)]).returncode == 0


def find_suspect_files(paths: list[Path], flags: Flags) -> set[Path]:
    """Returns the files with errors in the concatenation; all, if only headers have errors."""
    path_by_line: list[Path] = []
    with tempfile.NamedTemporaryFile("wb", suffix=".cc") as unit:
        for path in paths:
            text = path.read_bytes() + b"\n"
            unit.write(text)
            path_by_line += [path] * text.count(b"\n")
        unit.flush()
        command = [*CLANG_TIDY, unit.name, "--", *flags, f"-iquote{paths[0].parent}"]
        result = subprocess.run(command, capture_output=True, text=True)
    if result.returncode == 0:
        return set()
    lines = re.findall(rf"{re.escape(unit.name)}:(\d+):\d+: error", result.stdout)
    return {path_by_line[int(line) - 1] for line in lines} or set(paths)


def check_batch(paths: list[Path], flags: Flags) -> bool:
    results = []
    while paths:
        suspects = find_suspect_files(paths, flags) if flags and len(paths) > 1 else set(paths)
        if not suspects:
            break
        results += [check_file(path) for path in sorted(suspects)]
        paths = [path for path in paths if path not in suspects]
    return all(results)


def main() -> int:
    flags_by_path = read_compile_flags()
    batches = defaultdict(list)
    for path in sorted(Path(argument).resolve() for argument in sys.argv[1:]):
        batches[path.parent, flags_by_path.get(path, ())].append(path)
    job_count = int(os.environ.get("JOBS", len(os.sched_getaffinity(0))))
    with ThreadPoolExecutor(job_count) as pool:
        futures = [pool.submit(check_batch, paths, flags) for (_, flags), paths in batches.items()]
    return 0 if all(future.result() for future in futures) else 1


if __name__ == "__main__":
    sys.exit(main())
