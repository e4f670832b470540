"""A run's history as one self-contained HTML page."""
