# Names beside JSON parameters were ignored

State: fixed

**Found by** independent testing of the inputs, by a model.

**How it showed.** With `"names": ["gamma", "beta"]`, two arrays changed places, which gave 0.358 for 0.022.

**Cause.** Only exact names of single inputs counted, and only at the top level.

**Fix.** Every entry is checked as a text file's comments are. We first refused a list of some frozen inputs too, which states no order.
We also missed objects of slices or sizes, and inputs whose own keys contradict `params`.
Our first rule knew a layout only as whole numbers or `0:2`. Independent testing showed that open slices, printed ones and objects with a `start` were passed over. All now give their first place.
A further test found places that count from the end unread, and an optimizer's settings taken for a layout.

**Test.** `tests/formats/test_nothing_skipped.py::test_an_entry_that_puts_params_in_doubt`, `tests/formats/test_written_tables.py::test_parameters`

A list of known keys for places then let `param_index`, `slot` and `order` pass, as independent testing showed. Under any other key, numbers now count as places if their
values look like places.
