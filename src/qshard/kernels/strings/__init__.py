"""The arithmetic of strings: how many there are, the number of each, and the reverse."""
