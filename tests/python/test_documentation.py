import re

import pytest

from paths import REPOSITORY
from subspace import messages as v1


@pytest.mark.parametrize(
    "example",
    ["python/first_flight.py", "python/moon_flight.py", "python/station.py",
     "python/traffic_control.py", "rules.toml",
     "cpp/first_flight.cc", "cpp/CMakeLists.txt"])
def test_tutorial_shows_the_code_that_runs(example):
    tutorial = (REPOSITORY / "docs/client-tutorial.md").read_text()
    code_blocks = [block.partition("\n")[2] for block in tutorial.split("```")[1::2]]
    assert (REPOSITORY / "examples" / example).read_text() in code_blocks


def test_every_error_code_has_a_row():
    lines = (REPOSITORY / "docs/errors.md").read_text().splitlines()
    first_column = "".join(line.split("|")[1] for line in lines if line.startswith("|"))
    undocumented = [name for name in v1.ErrorCode.keys() if f"`{name}`" not in first_column]
    assert undocumented == ["ERROR_CODE_UNSPECIFIED"]


def test_architecture_names_existing_sources():
    text = (REPOSITORY / "docs/architecture.md").read_text()
    steps = text.partition("## Following a request")[2].partition("\n## ")[0]
    names = re.findall(r"`(\w+/\w+)`", steps)
    assert names and [name for name in names if not any(REPOSITORY.glob(f"src/{name}.*"))] == []
    assert [path.name for path in REPOSITORY.glob("src/*/")
            if f"`src/{path.name}`" not in text] == []


def list_anchors(page):
    headings = re.findall(r"^#+ (.*)", page.read_text(), re.MULTILINE)
    return [re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings]


@pytest.mark.parametrize("page", [REPOSITORY / "README.md", *sorted(REPOSITORY.glob("docs/*.md"))],
                         ids=lambda page: page.name)
def test_links_have_targets(page):
    for path, anchor in re.findall(r"\]\(([\w./@-]*)#?([\w-]*)\)", page.read_text()):
        target = page.parent / path if path else page
        assert target.exists() and (not anchor or anchor in list_anchors(target)), (path, anchor)
