import re
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]
PAGES = sorted([*ROOT.glob("*.md"), *ROOT.glob("docs/**/*.md"), *ROOT.glob("journal/**/*.md")])
DEVELOPERS_INDEX = ROOT / "docs/internals/index.md"


def prose(page):
    return re.sub(r"^```.*?^```", "", page.read_text(), flags=re.DOTALL | re.MULTILINE)


def links(page):
    """The file and the anchor of each relative link."""
    for target in re.findall(r"\]\((?!\w+:)([^)\s]+)\)", re.sub(r"`[^`\n]*`", "", prose(page))):
        name, _, anchor = target.partition("#")
        yield (page.parent / name).resolve() if name else page, anchor


def anchors(page):
    headings = re.findall(r"^#+ (.*)", prose(page), flags=re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading).lower().replace(" ", "-") for heading in headings}


@pytest.mark.parametrize("page", PAGES, ids=lambda page: str(page.relative_to(ROOT)))
def test_relative_links_resolve(page):
    for path, anchor in links(page):
        assert path.exists(), path
        assert not anchor or anchor in anchors(path), f"{path}#{anchor}"


def test_the_index_lists_every_page_of_the_manual():
    index = ROOT / "docs/index.md"
    pages = {*ROOT.glob("docs/*/*.md")} - {*ROOT.glob("docs/internals/*.md")} | {DEVELOPERS_INDEX}
    assert pages <= {path for path, _ in links(index)}
    assert index in {path for path, _ in links(ROOT / "README.md")}


def test_the_developers_guide_lists_each_of_its_pages():
    pages = set(ROOT.glob("docs/internals/*.md")) - {DEVELOPERS_INDEX}
    assert pages <= {path for path, _ in links(DEVELOPERS_INDEX)}


def test_the_source_files_that_the_manual_names_exist():
    folders = "src", "tests", "benchmarks", "faultlab", "examples", "docs"
    files = "".join(f"{path}\n" for each in folders for path in (ROOT / each).rglob("*.py"))
    text = "".join(map(prose, ROOT.glob("docs/**/*.md")))
    named = set(re.findall(r"`([\w/]+\.py)`", text))
    assert named and [name for name in named if f"/{name}\n" not in files] == []


def test_the_site_s_navigation_lists_every_page():
    listed = re.findall(r"- (\S+\.md)$", (ROOT / "mkdocs.yml").read_text(), re.MULTILINE)
    assert {ROOT / "docs" / name for name in listed} == set(ROOT.glob("docs/**/*.md"))
