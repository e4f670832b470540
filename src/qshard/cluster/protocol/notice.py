"""The notice that a node has by default. The command line reads it without loading NumPy."""

DEFAULT_NOTICE_S = 30.0
