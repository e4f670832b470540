"""Excitations that rotate the amplitudes of a sector where they are stored."""
