"""Plans the strip passes of a sector, and chooses the gates that take them."""
