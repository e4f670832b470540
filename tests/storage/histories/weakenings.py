"""Plausible mistakes in the import, to show that the judge finds them."""

from qshard.storage.containment import RunCopy, origin_of


def let_the_longest_win():
    def contains(run, other):
        return origin_of(run.spec) == origin_of(other.spec) and run.step >= other.step

    RunCopy.contains = contains


def ignore_replans():
    RunCopy._replans = []


def keep_the_first_ledger():
    RunCopy.contains = lambda run, other: True


WEAKENINGS = {
    weaken.__name__: weaken
    for weaken in (let_the_longest_win, ignore_replans, keep_the_first_ledger)
}
