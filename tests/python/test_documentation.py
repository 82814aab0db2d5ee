import pytest

from paths import REPOSITORY
from subspace import messages as v1


@pytest.mark.parametrize(
    "example", ["python/first_flight.py", "cpp/first_flight.cc", "cpp/CMakeLists.txt"])
def test_tutorial_shows_the_code_that_runs(example):
    tutorial = (REPOSITORY / "docs/client-tutorial.md").read_text()
    code_blocks = [block.partition("\n")[2] for block in tutorial.split("```")[1::2]]
    assert (REPOSITORY / "examples" / example).read_text() in code_blocks


def test_every_error_code_has_a_row():
    lines = (REPOSITORY / "docs/errors.md").read_text().splitlines()
    first_column = "".join(line.split("|")[1] for line in lines if line.startswith("|"))
    undocumented = [name for name in v1.ErrorCode.keys() if f"`{name}`" not in first_column]
    assert undocumented == ["ERROR_CODE_UNSPECIFIED"]
