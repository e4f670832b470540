# A minus before a bracketed pair reached only the real part

State: fixed

**Found by** independent testing of the chemistry inputs, by a model.

**How it showed.** `-(0.36,0.48)` in a file of determinants was read as -0.36+0.48j.

**Cause.** Brackets that the reader did not know as a complex number were removed, and the sign joined the first number.

**Fix.** A complex coefficient behind such a sign is refused.

**Test.** `tests/formats/test_two_readings.py::test_a_sign_before_a_bracket_is_not_given_to_the_real_part_alone`
