"""Runs log_spill_cases.py in a mount namespace of its own, which ends with it."""

import subprocess
import sys
from pathlib import Path


def test_nodes_on_a_small_volume() -> None:
    subprocess.run(
        ["unshare", "--map-root-user", "--mount", sys.executable, "-m", "pytest", "-q", "-p",
         "no:cacheprovider", Path(__file__).with_name("log_spill_cases.py")],
        check=True, timeout=560)
