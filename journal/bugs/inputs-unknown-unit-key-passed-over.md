# A parameter file's `# unit=tau` was passed over

State: fixed

**Found by** a model, in an independent attempt to break the readers.

**How it showed.** Values under `# unit=tau`, `# units: mdeg` or `# scale=0.001` were taken for radians. JSON with those keys was refused.

**Cause.** Comments were checked against a list of forbidden units.

**Fix.** A comment's keys have the list of allowed values that JSON has. Prose still never changes a value, and a known word for another unit in it still gets the file refused.
No list can make that complete, and refusing every unknown comment would refuse most sound files. So the values are asked too: any phrase above one that exceeds 4π is refused, in any language.
The list also has degrees in ten more languages, and phrases that change the values ("multiplied by", "half angles", "reversed"). Small values under other words are still taken as they stand.

**Test.** `tests/formats/test_parameter_labels.py::test_another_unit_is_refused_in_any_spelling`
