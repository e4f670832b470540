"""Pure, deterministic functions from a problem to a plan. Nothing here holds a state."""
