"""The kinds of durable job. Each is a procedure that ranks advance from a committed record."""
