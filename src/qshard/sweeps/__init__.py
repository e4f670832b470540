"""Passes bound to a layout: their tables, and the kernel calls that run them."""
