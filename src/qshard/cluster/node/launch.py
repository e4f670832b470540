"""The program of every child process: `python -m qshard.cluster.node.launch MODULE PARENT_PID`.

Standard input is a socket to the parent, which first sends the node's settings.
"""

import gc
import os
import resource
import signal
import socket
import sys
from importlib import import_module

from qshard.lifeline import die_with


def main() -> None:
    die_with(int(sys.argv[2]))
    signal.signal(signal.SIGCHLD, signal.SIG_DFL)  # Ignoring it is inherited, and breaks waiting.
    # SLURM and systemd signal every process of a node. Its first process decides when they end.
    for number in signal.SIGTERM, signal.SIGINT:
        signal.signal(number, signal.SIG_IGN)
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    parent = socket.socket(fileno=os.dup(0))
    os.dup2(os.open(os.devnull, os.O_RDONLY), 0)
    gc.disable()  # Imports make many objects and little garbage.
    settings = import_module("qshard.cluster.node.children").receive_settings(parent)
    exceeded_limit = import_module("qshard.cluster.node.limits").exceeded_limit
    try:
        if sys.argv[1] == "node.fork_server":
            import_module("qshard.cluster.node.prebuilt").use_prebuilt()
        program = import_module(f"qshard.cluster.{sys.argv[1]}")
        gc.freeze()
        gc.enable()
        program.main(settings, parent)
    except OSError as error:
        if limit := exceeded_limit(error):
            sys.exit(f"{sys.argv[1]} ends: {error}. {limit}")
        raise


if __name__ == "__main__":
    main()
