# Two whole-number parameters in a CSV row were refused

State: fixed

**Found by** a comparison of pandas' tables with release 0.4.0, by a model.

**How it showed.** `,beta,gamma` over `0,1,0` was told that `1,0` may be one number.

**Cause.** The shared table reader takes the index column off first, and the rest of the row then looked like a decimal comma.

**Fix.** A comma that separates labels, or the names of all parameters, separates cells. A first attempt split the row's text, which also split a quoted
`"1,5"`. A bare `0,1` over `3,2` stays refused: it may be 0.1 and 3.2.

**Test.** `test_whole_parameters_between_commas` in `tests/formats/test_written_tables.py`
