# Some parameter files that state another unit were read as radians

State: fixed

**Found by** independent testing, by a model.

**How it showed.** With the header `angleDeg`, the comment `# unit=grad`, or JSON with `"angle_unit": "degrees"` or `"degrees": true`.

**Cause.** Words were not split at capitals, and only the keys `unit` and `units` were read.

**Fix.** All are refused.

**Test.** `tests/formats/test_parameter_labels.py::test_another_unit_is_refused_in_any_spelling`
