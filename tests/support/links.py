"""The lint step for relative links in Markdown files: `python -m tests.support.links`."""

import re
import sys
from pathlib import Path

ROOT = Path(__file__).parents[2]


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


def broken_links(root):
    """List each link whose file or heading is missing, with the page that has it."""
    pages = sorted([*root.glob("*.md"), *root.glob("docs/**/*.md"), *root.glob("journal/**/*.md")])
    return [
        f"{page.relative_to(root)}: no {path}{anchor and '#'}{anchor}"
        for page in pages
        for path, anchor in links(page)
        if not path.exists() or (anchor and anchor not in anchors(path))
    ]


if __name__ == "__main__":
    sys.exit("\n".join(broken_links(ROOT)) or 0)
