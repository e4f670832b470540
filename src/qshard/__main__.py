"""`python -m qshard`."""

from qshard.cli import main

main()
