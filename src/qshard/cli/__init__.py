"""The `qshard` command. Commands parse and print; `qshard.api` does the work."""

from qshard.cli.app import main

__all__ = ["main"]
