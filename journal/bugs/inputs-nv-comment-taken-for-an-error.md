# A comment on the NV centre was taken for a spreadsheet's error

State: fixed

**Found by** independent testing of the readers, by a model. It was never released.

**How it showed.** An operator or FCIDUMP that began with `#NV centre in diamond` was refused.

**Cause.** `#NV` is what a German spreadsheet writes for a missing value.

**Fix.** It is a comment if a word follows that has a letter of no number, Pauli string or determinant.

**Test.** `test_a_comment_on_the_nv_centre_is_no_error_cell` in `tests/formats/test_nothing_skipped.py`

Our first version took `1e-3` for such a word, as independent testing showed. The second asked for a word of letters, and so refused `#NV 13C`.
