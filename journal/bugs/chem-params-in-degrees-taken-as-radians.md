# Parameters in degrees were taken as radians

State: fixed

**Found by** independent testing of the chemistry inputs, by a model.

**How it showed.** Under `# beta(deg) gamma(deg)` or `# beta/pi gamma/pi` the numbers were used as they stood, in silence.

**Cause.** A unit behind a name was removed unread.

**Fix.** Degrees or multiples of π are refused where they are said of an input or of all values. They are not converted, since a circuit may
multiply its inputs by π/180 itself.

Further testing found that the first fix refused sound files (`# benzene_pi`, an input `t_pi`, a remark on a geometry's angles) and missed
titles such as `# rotation angle (deg)`. Both are mended. A unit that is stated in other words is still not seen.

The second fix took any title that ends in a unit, even `# radians, not in degrees`. Such a title must now be one word, or speak of an angle or
of units of π.

Letting other titles through again let `# initial guess (deg)` pass too. A title now counts if it has a word for the values anywhere.
That still misses `# optimal point in degrees`, and refuses `# parameters in radians; torsion angle in degrees`. Each of three changes to the
patterns traded one error for the other.

So [the patterns are gone](../prose-in-inputs.md). A word for another unit is refused wherever it stands, until the line `# unit=radians` settles it.
A `unit` key beside `params` in JSON or `.npz` had been skipped, and is refused too.

**Independent attempt** (by a model) on the rules for other languages and changed values. JSON with "Winkel in Grad" or "multiplied by 1000" was still read. Sound files were refused:
"lr halved", and above a value beyond 4π "in rad", "optimised parameters" or the header "index value". Those are mended in `tests/formats/test_parameter_labels.py`. One unknown word alone above large values still passes.

**Test.** `tests/formats/test_parameter_names.py::test_a_word_for_another_unit_is_refused_until_a_key_settles_it`
