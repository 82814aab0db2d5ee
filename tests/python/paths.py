import os
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
BUILD_DIRECTORY = Path(os.environ.get("SUBSPACE_BUILD_DIRECTORY", REPOSITORY / "build/release"))
