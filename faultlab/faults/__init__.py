"""The ways in which a running job is broken."""
