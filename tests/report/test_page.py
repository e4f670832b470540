from html.parser import HTMLParser

import numpy as np
import pytest

import qshard
from qshard.api.notes import ChemistryNotes
from qshard.model.problem import Problem
from qshard.report.page import render

HOSTILE = '<script src="x">"&'
EXACT = ChemistryNotes(exact_energy=0.0)


class Page(HTMLParser):
    def __init__(self, text):
        super().__init__()
        self.tags, self.links, self.text = [], [], ""
        self.feed(text)

    def handle_starttag(self, tag, attributes):
        self.tags.append(tag)
        self.links += [value for name, value in attributes if name.endswith(("href", "src"))]

    def handle_data(self, data):
        self.text += data


def page_of(count, notes=EXACT):
    steps = [
        qshard.Committed(k, 1 / k, 2.0, 0, 4, 1024, 1 / k, k % 7 != 0, 2.0 * k, {"forward": 1.5})
        for k in range(1, count + 1)
    ]
    energy = 1 / count if count else None
    status = qshard.RunStatus("stopped", count, 20000, energy, np.zeros(0), False, None, None)
    problem = Problem(qshard.Circuit(2), notes=notes.stored())
    if notes.exact_energy is not None:
        steps.append(qshard.Notice("yardstick", notes.remark, 0, 1.0))
    return render(HOSTILE, status, problem, [qshard.Notice("failed", HOSTILE, 0, 1.0), *steps])


@pytest.mark.parametrize(("steps", "charts"), [(0, 0), (1, 5), (20000, 5)])
def test_the_page_is_small_and_self_contained_and_keeps_text_as_text(steps, charts):
    text = page_of(steps)
    page = Page(text)
    assert len(text) < 2 << 20
    assert page.tags.count("svg") == charts
    assert all(link.startswith("#") for link in page.links)
    assert "script" not in page.tags
    assert page.text.count(HOSTILE) == 3


def test_time_that_no_rank_reported_is_shown():
    text = " ".join(Page(page_of(10)).text.split())
    assert "forward 15 s, 75% commit and recovery 5 s, 25%" in text


@pytest.mark.parametrize("notes", [ChemistryNotes(), ChemistryNotes(ccsd_t_energy=0.3)])
def test_the_error_is_drawn_without_full_ci_too(notes):
    assert "logarithmic axis" in page_of(10, notes)
    assert ("below it" in page_of(10, notes)) == bool(notes.yardstick)


@pytest.mark.parametrize(
    ("kinds", "shares"),
    [
        (["grown"], "growing the circuit 3 s, 30% commit and recovery 3 s, 30%"),
        (["failed", "grown"], "forward 4 s, 40% commit and recovery 6 s, 60%"),
    ],
)
def test_a_round_of_adapt_is_not_recovery(kinds, shares):
    steps = [qshard.Committed(k, 1, 5.0, 0, 1, 0, 1, True, 5.0 * k, {"forward": 2}) for k in (1, 2)]
    status = qshard.RunStatus("done", 2, 2, 1.0, np.zeros(0), False, None, None)
    notices = [qshard.Notice(kind, "", 1, 6.0) for kind in kinds]
    page = Page(render("r", status, Problem(qshard.Circuit(2)), [*steps, *notices]))
    assert shares in " ".join(page.text.split())
