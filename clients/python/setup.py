"""Generates subspace/v1 before setuptools collects the package."""

import subprocess
from pathlib import Path

from setuptools import setup

subprocess.run([Path(__file__).resolve().with_name("generate")], check=True)
setup()
