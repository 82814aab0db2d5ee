"""Real nodes serve the history that subspace-age has written."""

import json
import subprocess
import sys

from paths import BUILD_DIRECTORY, REPOSITORY

sys.path.append(str(REPOSITORY / "tools/growth"))
from aged_cluster import AgedCluster  # noqa: E402


def test_aged_history_passes_the_checker_and_survives_a_rebuild(tmp_path):
    programs, directory = BUILD_DIRECTORY / "bin", tmp_path / "cluster"
    arguments = [REPOSITORY / "scenarios/aged.toml", "--scale=0.0005",
                 f"--data-directory={directory}"]
    subprocess.run([programs / "subspace-age", *arguments, "--hours=4"], check=True)
    # The exit status also depends on the machine's speed.
    subprocess.run([programs / "subspace-bench", "run", *arguments, "--aged", "--duration=2",
                    "--report", tmp_path / "report.json"])
    report = json.loads((tmp_path / "report.json").read_text())
    assert report["violation_count"] == 0
    # The import and the live bots write about 1,300 of them.
    assert report["checked"]["writes"] > 2000

    AgedCluster(programs / "subspace", directory).measure_rebuild()
    table_files = (directory / "node3/data/store").glob("*.sst")
    assert sum(path.stat().st_size for path in table_files) > 2_000_000
