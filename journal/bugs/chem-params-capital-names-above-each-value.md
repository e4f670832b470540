# Names in comments were missed if they had a capital, a unit or a tag

State: fixed

**Found by** independent testing of the chemistry inputs, by a model.

**How it showed.** `# Beta` above the first value and `# Gamma` above the second were passed over for the inputs `gamma, beta`, so the
values were swapped in silence. So were `# beta_opt gamma_opt` and `# beta in rad, gamma in rad`.

**Cause.** Case and units were set aside only if one comment held exactly all names. Elsewhere a name had to be spelled exactly, and be half
of its comment.

**Fix.** Each word is matched in that way, and also without a tag. A comment that speaks of the order or of columns counts whatever its
length, as does one beside a value that names one input. Another order is then obeyed or refused, as for exact names. Other prose that
happens to mention the inputs is still skipped, since files that are right have it too.

Further testing added plurals, elements that are counted from 1, a header without `#` in another case, and arrays that alternate.

That at first refused remarks which alternate as the circuit's inputs do. They are read if each fits the input at its place.

**Test.** `tests/formats/test_parameter_names.py::test_no_name_in_a_comment_gets_the_other_one_s_value`,
`tests/formats/test_parameter_names.py::test_another_order_is_seen_in_any_spelling`
