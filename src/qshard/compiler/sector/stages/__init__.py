"""Cuts a sector's circuit into remaps, direct exchanges and local runs of gates, by their price."""
