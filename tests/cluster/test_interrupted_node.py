"""A node ends cleanly wherever in its wait a stop signal arrives."""

import subprocess
import sys

INTERRUPTED_ON_WAKING = """
import functools, pathlib, signal, sys, threading, time
from qshard.cluster.node.main import run_node

def interrupted(function):
    def call(*arguments):
        is_serving = isinstance(signal.getsignal(signal.SIGTERM), functools.partial)
        if is_serving and threading.current_thread() is threading.main_thread():
            signal.raise_signal(signal.SIGINT)
        return function(*arguments)
    return call

threading.Condition._acquire_restore = interrupted(threading.Condition._acquire_restore)
time.sleep = interrupted(time.sleep)
run_node(pathlib.Path(sys.argv[1]), "n1", 1, -1)
"""


def test_a_signal_that_arrives_as_a_node_wakes_ends_it_cleanly(standing):
    command = [sys.executable, "-c", INTERRUPTED_ON_WAKING, standing().path]
    ended = subprocess.run(command, capture_output=True, text=True, start_new_session=True)
    assert ended.returncode == 0 and "has ended" in ended.stderr, ended.stderr
