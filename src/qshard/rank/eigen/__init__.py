"""The ranks' side of `qshard exact`: Lanczos's and Davidson's methods on sharded vectors."""
