# Weights of determinants were read as amplitudes

State: fixed

**Found by** independent testing of the inputs, by a model.

**How it showed.** 0.8 and 0.2 under `determinant weight` gave a state with the weights 0.94 and 0.06.

**Cause.** Titles were skipped unread, and the rest was normalised.

**Fix.** Positive numbers that add up to at most 1 are refused unless the file calls them coefficients and does not speak of weights. We first let truncated weights without a title pass, since they cannot be told from amplitudes. That is the very reason to refuse them. A further named column is no longer an imaginary part.
Our first rules missed a column that did not follow the coefficient directly, and took `S^2` for a word of weights. The second took titles for headers, and the third knew only headers of exactly three names, as independent testing showed. Now the nearest line that may be a header must itself name an imaginary part.

**Test.** `tests/formats/test_determinants.py::test_bad_input_is_refused_with_its_cause`, `tests/formats/test_written_tables.py::test_determinants`
