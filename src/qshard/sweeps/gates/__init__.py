"""Gate passes bound to a layout."""
