# `--params` refused qshard's own status

State: fixed

**Found by** independent testing of the readers, by a model. It was never released.

**How it showed.** For a circuit with the inputs a, b and c, the output of `status --json` was refused, since 'problem' "lists the inputs in another order".

**Cause.** Every entry is searched for mentions of the inputs, and a hash is full of the letters a to f.

**Fix.** Hashes and UUIDs mention nothing, in any file, and a status's entries on files and machines are not searched. The refusal of text about degrees now
names `"unit": "radians"`, which settles it.

**Test.** `test_hashes_and_the_fields_of_a_status_mention_no_inputs` in `tests/formats/test_nothing_skipped.py`
