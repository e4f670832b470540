# A spreadsheet's strength was read as another in silence

State: fixed

**Found by** a model, with a file of bonds in the forms that spreadsheets save. No release had it.

**How it showed.** The negative `(1.0)` was read as 1.0, and so was `#DIV/0!`.

**Cause.** Brackets were dropped as those of a tuple, and the error as a comment.

**Fix.** Both are refused, with their line.

**Test.** `test_a_strength_that_a_spreadsheet_spoiled_is_refused` in `tests/api/test_bonds.py`.
