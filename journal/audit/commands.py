"""Running the qshard command, and keeping score."""

import json
import subprocess
from dataclasses import dataclass


@dataclass
class Answer:
    code: int
    out: str
    err: str

    @property
    def rows(self):
        return [json.loads(line) for line in self.out.splitlines()]

    def __str__(self):
        return f"exit {self.code}: {self.err.strip()[-300:]!r}"


def qshard(*arguments, **options):
    done = subprocess.run(
        ["qshard", *map(str, arguments)], capture_output=True, text=True, timeout=600, **options
    )
    return Answer(done.returncode, done.stdout, done.stderr)


def ask(*arguments):
    answer = qshard(*arguments, "--json")
    assert answer.code == 0, f"{arguments}: {answer}"
    return answer.rows


def claim(holds, text):
    print("ok  " if holds else "FAIL", text, flush=True)
