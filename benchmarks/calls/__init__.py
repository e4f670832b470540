"""Every documented call, timed beside a yardstick. `python -m benchmarks.calls --help` says how."""
