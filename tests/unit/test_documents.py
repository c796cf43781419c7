"""Every relative link of the Markdown files has a target, and the README lists every page."""

import re
import tomllib
from pathlib import Path

import pytest

CHECKOUT = Path(__file__).parents[2]
DIRECTORY_NAMES = ".", "benchmarks", "docs", "journal", "promise_check", "simulator", "spec", "testbed"
PATHS = sorted(path for name in DIRECTORY_NAMES for path in (CHECKOUT / name).glob("*.md"))


def read_prose(path):
    return re.sub(r"^ *```.*?^ *```$", "", path.read_text("utf-8"), flags=re.DOTALL | re.MULTILINE)


def list_links(path):
    """Return the target path and the anchor, which may be empty, of each relative link."""
    links = re.findall(r"\]\((?!\w+:)([^)#]*)#?([^)]*)\)", read_prose(path))
    return [((path.parent / target).resolve() if target else path, anchor) for target, anchor in links]


def list_anchors(path):
    headings = re.findall(r"^#+ (.*)$", read_prose(path), flags=re.MULTILINE)
    return [re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings]


@pytest.mark.parametrize("path", PATHS, ids=lambda path: str(path.relative_to(CHECKOUT)))
def test_links_have_targets(path):
    broken_links = [
        f"{target}#{anchor}"
        for target, anchor in list_links(path)
        if not target.exists() or (anchor and anchor not in list_anchors(target))
    ]
    assert broken_links == []


def test_readme_links_to_every_page():
    targets = {target for target, _ in list_links(CHECKOUT / "README.md")}
    assert {path.resolve() for path in (CHECKOUT / "docs").glob("*.md")} - targets == set()


def test_journal_index_links_to_every_entry():
    index_path = CHECKOUT / "journal" / "README.md"
    targets = {target for target, _ in list_links(index_path)}
    assert {
        path.resolve() for path in index_path.parent.glob("*.md") if path != index_path
    } - targets == set()


def test_changelog_starts_with_the_current_version():
    version = tomllib.loads((CHECKOUT / "pyproject.toml").read_text("utf-8"))["project"]["version"]
    headings = re.findall(r"^## (.*)$", read_prose(CHECKOUT / "CHANGELOG.md"), flags=re.MULTILINE)
    assert headings[0] == version or headings[:2] == ["Unreleased", version]
