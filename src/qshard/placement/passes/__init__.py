"""What each kind of pass computes, sends and holds. `table.py` has a row for each."""
