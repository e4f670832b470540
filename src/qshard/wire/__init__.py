"""Who may connect, and how control messages travel. Every failure here is an `OSError`."""
