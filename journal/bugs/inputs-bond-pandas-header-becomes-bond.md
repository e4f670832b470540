# pandas' numbered header became a bond

State: fixed

**Found by** independent testing of the inputs, by a model.

**How it showed.** `0,1,2` above a hexagon became a bond of strength 2, which gave -2.648 for -2.346.

**Cause.** That header was known only beside pandas' index.

**Fix.** Without a header, a first row `0,1`, `0,1,2` or `0 1 2` is refused, with the line to add. So is one that equals the numbers of sites and bonds.
`0 1` is a bond, since edge lists begin so and pandas is seldom asked for spaces. Tabs count as commas, since it is often asked for those.

Release 0.4.1 judged the row by the rest of the graph: equal degrees, two sublattices, one walk, the spelling of the strengths. That cannot be completed:
pandas' file for the chain 0-2, 1-2 has the same bytes as `csv`'s for a triangle. The price is one more line in every plain CSV file of a ring or grid.
A list of words that marked a line as a title ("of", "ring", "lattice") went too: a line with one word for each column is a header, or is refused.

**Independent attempt.** A model tried 90 spellings of such files. A first row that counts the sites and bonds beside a third number, as in `4 3 1`, still passed for a bond, and is refused now.

**Test.** `test_a_first_row_that_may_be_a_header_is_refused_with_the_line_that_settles_it` in `tests/formats/test_nothing_skipped.py`
