"""Marks for tests of known bugs, which fail on that bug's own check and on no other."""

from contextlib import contextmanager

import pytest

from qshard import QshardError


class BugShown(AssertionError):
    """A plain `assert` is for the set-up, and fails the test in earnest."""


def open_bug(name):
    """Expect the failure that this file of journal/bugs describes. A pass fails the test."""
    return pytest.mark.xfail(strict=True, raises=BugShown, reason=f"journal/bugs/{name}.md")


def expect(condition, found=""):
    if not condition:
        raise BugShown(found)


@contextmanager
def expect_no_error(words, kind=QshardError):
    """Only an error with these words is the bug."""
    try:
        yield
    except kind as error:
        expect(words not in str(error), error)
        raise
