"""The tables of strip passes, and the calls that run them."""
