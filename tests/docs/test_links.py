import re

from tests.support.links import ROOT, broken_links, links, prose

DEVELOPERS_INDEX = ROOT / "docs/internals/index.md"


def test_the_lint_step_finds_missing_files_and_headings(tmp_path):
    (tmp_path / "a.md").write_text("# A heading\n[b](b.md) [c](c.md) `[code](d.md)`")
    (tmp_path / "b.md").write_text("[a](a.md#a-heading) [other](a.md#another)")
    assert broken_links(tmp_path) == [
        f"a.md: no {tmp_path}/c.md",
        f"b.md: no {tmp_path}/a.md#another",
    ]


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
