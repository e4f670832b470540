"""A pytest plugin that prints each failure at once in CI, where a run may be cut short."""

import os


def pytest_runtest_logreport(report):
    is_from_a_worker = hasattr(report, "node")
    if report.failed and is_from_a_worker and "CI" in os.environ:
        print(f"\nFAILED {report.nodeid}\n{report.longreprtext}", flush=True)
