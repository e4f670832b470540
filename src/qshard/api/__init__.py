"""The Python interface. `qshard` itself exports its names."""
