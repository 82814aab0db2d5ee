"""Runs orchestrator_cases.py in namespaces of its own, which end with it."""

import subprocess
import sys
from pathlib import Path


def test_life_cycle_under_the_kubernetes_manifests() -> None:
    subprocess.run(
        ["unshare", "--map-root-user", "--net", "--mount", "--pid", "--mount-proc", "--kill-child",
         sys.executable, "-m", "pytest", "-q", "-x", "-p", "no:cacheprovider",
         Path(__file__).with_name("orchestrator_cases.py")], check=True, timeout=560)
