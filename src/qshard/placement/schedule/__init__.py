"""The order in which ranks compute and send: see docs/internals/schedule.md."""
