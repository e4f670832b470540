"""Kernels that apply one- and two-electron terms through rotated orbital bases."""
