"""Starts that are not one basis state: finding them in a circuit, and loading them."""
