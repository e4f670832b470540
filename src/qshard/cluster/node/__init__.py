"""The processes of one machine: supervisor, agent, host and ranks."""
