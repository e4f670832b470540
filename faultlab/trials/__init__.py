"""Whole experiments. Each fills a lab's record, which the checker then judges."""
