"""Times qshard beside other simulators. Run `python -m benchmarks --help`."""
