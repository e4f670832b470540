"""One Ctrl-C or SIGTERM ends a command, and lets it clean up."""

import subprocess
import sys

import pytest

PROGRAM = """
import signal, time
from contextlib import suppress
from qshard.cli import app

def command(*_, **__):
    try:
        for drop in range({drops}):
            with suppress(BaseException):
                time.sleep(60) if drop else signal.raise_signal(signal.SIGTERM)
        time.sleep(60) if {drops} else signal.raise_signal(signal.SIGTERM)
    finally:
        time.sleep(3 * app._REPEAT_S)
        print("cleaned up")

app.build_app, app._REPEAT_S = lambda _: command, 0.1
app.main()
"""


@pytest.mark.parametrize("drops", [0, 1, 2])
def test_a_signal_is_not_lost_in_code_that_drops_exceptions(drops):
    command = sys.executable, "-c", PROGRAM.format(drops=drops)
    done = subprocess.run(command, capture_output=True, text=True)
    assert (done.returncode, done.stdout, done.stderr) == (1, "cleaned up\n", "Interrupted.\n")


SIGNAL_AT_EXIT = """
import atexit, signal
from qshard.cli import app

atexit.register(lambda: [signal.raise_signal(signal.{name}), print("cleaned up")])
app.build_app = lambda _: lambda *_, **__: 0
app.main()
"""


@pytest.mark.parametrize("name", ["SIGINT", "SIGTERM"])
def test_a_signal_after_the_command_has_finished_prints_nothing(name):
    command = sys.executable, "-c", SIGNAL_AT_EXIT.format(name=name)
    done = subprocess.run(command, capture_output=True, text=True)
    assert (done.returncode, done.stdout, done.stderr) == (0, "cleaned up\n", "")


FAILING = """
import signal
from contextlib import suppress
from qshard.cli import app

def command(*_, **__):
    if {is_signalled}:
        with suppress(BaseException):
            signal.raise_signal(signal.SIGINT)
    raise TypeError("expected a message argument")

app.build_app = lambda _: command
app.main()
"""


@pytest.mark.parametrize("is_signalled", [True, False])
def test_an_error_that_takes_the_place_of_an_interruption_prints_no_traceback(is_signalled):
    command = sys.executable, "-c", FAILING.format(is_signalled=is_signalled)
    done = subprocess.run(command, capture_output=True, text=True)
    assert done.returncode == 1
    assert done.stderr == "Interrupted.\n" if is_signalled else "Traceback" in done.stderr
