# A spreadsheet's error cell removed its row

State: fixed

**Found by** independent testing of the inputs, by a model.

**How it showed.** A determinant or a term whose coefficient was `#REF!` was lost.

**Cause.** Only the reader of bonds told such a cell from a comment.

**Fix.** The one function that drops comments refuses it, for bonds, determinants, operators, parameters and FCIDUMPs.

**Test.** `tests/formats/test_nothing_skipped.py::test_an_error_cell_is_no_comment`, `tests/formats/test_determinants.py::test_bad_input_is_refused_with_its_cause`
