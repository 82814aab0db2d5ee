#!/usr/bin/python3
"""Plants each bug of mutations.toml in a copy of the tree, and expects the simulator to find it."""

import argparse
import functools
import re
import shutil
import subprocess
import sys
import tomllib
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2]
SCRATCH_DIRECTORY = SOURCE_DIRECTORY / "build/mutations"
MUTATED_SIMULATOR = SCRATCH_DIRECTORY / "build/release/bin/subspace-simulate"
BASELINE_SIMULATOR = SCRATCH_DIRECTORY / "build/baseline-simulate"


class MutationError(Exception):
    """A mutation cannot be applied, built or run."""


@dataclass(frozen=True)
class Edit:
    file: str
    text: str
    replacement: str


@dataclass(frozen=True)
class Mutation:
    name: str
    guarantee: str
    expected_reports: list[str]
    edits: list[Edit]
    simulator_options: tuple[str, ...]


def load_mutations(names: list[str]) -> list[Mutation]:
    """Returns the mutations in `names`, or all of them if `names` is empty."""
    tables = tomllib.loads(Path(__file__).with_name("mutations.toml").read_text())
    mutations = []
    for name in names or tables:
        if name not in tables:
            raise MutationError(f"mutation '{name}' is not one of: {', '.join(tables)}")
        fields = dict(tables[name])
        fields.setdefault("expected_reports", [fields["guarantee"]])
        edits = [Edit(**edit) for edit in fields.pop("edits")]
        options = tuple(fields.pop("simulator_options", ()))
        mutations.append(Mutation(name=name, edits=edits, simulator_options=options, **fields))
    return mutations


def mutate_sources(mutation: Mutation, root: Path) -> dict[Path, str]:
    """Returns the mutated content of each edited file under `root`, and writes nothing."""
    contents: dict[Path, str] = {}
    for edit in mutation.edits:
        path = root / edit.file
        content = contents.get(path) or path.read_text()
        if (match_count := content.count(edit.text)) != 1:
            raise MutationError(f"{mutation.name}: {edit.file} has {match_count} matches of "
                                f"{edit.text!r}, expected 1; update mutations.toml")
        contents[path] = content.replace(edit.text, edit.replacement)
    return contents


def run_command(command: list[str], working_directory: Path) -> str:
    result = subprocess.run(command, cwd=working_directory, text=True, capture_output=True)
    if result.returncode != 0:
        raise MutationError(f"'{' '.join(command)}' failed:\n{result.stdout}{result.stderr}")
    return result.stdout


def copy_source_tree() -> None:
    """Recreates the scratch tree. The compiler cache makes its first build short."""
    shutil.rmtree(SCRATCH_DIRECTORY, ignore_errors=True)
    listing = run_command(["git", "ls-files", "-z", "-co", "--exclude-standard"], SOURCE_DIRECTORY)
    for name in listing.split("\0"):
        if (SOURCE_DIRECTORY / name).is_file():
            (SCRATCH_DIRECTORY / name).parent.mkdir(parents=True, exist_ok=True)
            shutil.copy(SOURCE_DIRECTORY / name, SCRATCH_DIRECTORY / name)
    run_command(["cmake", "--preset", "release"], SCRATCH_DIRECTORY)


def build_simulator(contents: dict[Path, str], job_count: int) -> None:
    """Builds the scratch tree with `contents` substituted, then restores the files."""
    originals = {path: path.read_text() for path in contents}
    try:
        for path, content in contents.items():
            path.write_text(content)
        run_command(["ninja", "-C", "build/release", f"-j{job_count}", "subspace-simulate"],
                    SCRATCH_DIRECTORY)
    finally:
        for path, content in originals.items():
            path.write_text(content)


def run_seed(simulator: Path, options: tuple[str, ...], seed: int) -> list[str]:
    """Returns the failures of `seed`, each as 'id: message'."""
    result = subprocess.run([str(simulator), "--seeds", f"{seed}..{seed}", *options],
                            text=True, errors="replace", capture_output=True)
    failures = re.findall(rf"^seed {seed}: (.*)$", result.stdout, re.MULTILINE)
    if result.returncode != (1 if failures else 0):
        raise MutationError(f"{simulator} exited with {result.returncode}: {result.stderr}")
    return failures


@functools.cache
def passes_baseline(options: tuple[str, ...], seed: int) -> bool:
    return not run_seed(BASELINE_SIMULATOR, options, seed)


def search_seeds(mutation: Mutation, seeds: range, job_count: int) -> bool:
    """Prints the first failure of any kind, and the first expected report of the record checker.

    Returns whether there is such a report. Seeds that also fail without the mutation are ignored.
    """
    has_failed = False
    options = mutation.simulator_options
    executor = ThreadPoolExecutor(job_count)
    try:
        results = executor.map(functools.partial(run_seed, MUTATED_SIMULATOR, options), seeds)
        for seed, failures in zip(seeds, results):
            reports = [failure for failure in failures
                       if failure.partition(":")[0] in mutation.expected_reports]
            if reports and passes_baseline(options, seed):
                print(f"  caught at seed {seed}: {reports[0][:400]}", flush=True)
                return True
            if failures and not has_failed and passes_baseline(options, seed):
                print(f"  first failure at seed {seed}: {failures[0][:400]}", flush=True)
                has_failed = True
    finally:
        executor.shutdown(cancel_futures=True)
    print(f"  SURVIVED: no report of {mutation.expected_reports} in {len(seeds)} seeds", flush=True)
    return False


def run_mutations(mutations: list[Mutation], seeds: range, job_count: int) -> bool:
    """Returns whether every mutation is caught."""
    copy_source_tree()
    build_simulator({}, job_count)
    shutil.copy(MUTATED_SIMULATOR, BASELINE_SIMULATOR)
    caught_count = 0
    for mutation in mutations:
        print(f"{mutation.name} ({mutation.guarantee})", flush=True)
        try:
            build_simulator(mutate_sources(mutation, SCRATCH_DIRECTORY), job_count)
            caught_count += search_seeds(mutation, seeds, job_count)
        except MutationError as error:
            print(f"  ERROR: {error}", flush=True)
    print(f"{caught_count} of {len(mutations)} mutations caught")
    shutil.rmtree(SCRATCH_DIRECTORY)
    return caught_count == len(mutations)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="mutations to run (default: all)")
    parser.add_argument("--check", action="store_true", help="only verify that each edit applies")
    parser.add_argument("--jobs", type=int, default=2, help="parallel jobs (default: 2)")
    parser.add_argument("--max-seeds", type=int, default=1000,
                        help="seeds to try for each mutation (default: 1000)")
    arguments = parser.parse_args()
    if min(arguments.jobs, arguments.max_seeds) < 1:
        parser.error(f"--jobs {arguments.jobs} and --max-seeds {arguments.max_seeds} must be >= 1")
    try:
        mutations = load_mutations(arguments.names)
        for mutation in mutations:
            mutate_sources(mutation, SOURCE_DIRECTORY)
        seeds = range(1, arguments.max_seeds + 1)
        return 0 if arguments.check or run_mutations(mutations, seeds, arguments.jobs) else 1
    except (MutationError, OSError) as error:
        print(f"error: {error}", file=sys.stderr)
        return 2


if __name__ == "__main__":
    sys.exit(main())
