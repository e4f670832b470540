"""Leaves one qubit out of a full vector for each parity that its circuit keeps."""
