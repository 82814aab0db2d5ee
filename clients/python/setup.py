"""Generates the messages before setuptools collects the package. The core is built beforehand."""

import subprocess
import sysconfig
from pathlib import Path

from setuptools import setup

directory = Path(__file__).resolve().parent
if not any(directory.glob("subspace/*_core.*")):
    raise SystemExit(f"{directory}/subspace lacks libsubspace_core.so: run `make build` first, or "
                     "install a wheel from `make sdks`")
subprocess.run([directory / "generate"], check=True)
setup(options={"bdist_wheel": {"plat_name": sysconfig.get_platform()}})
