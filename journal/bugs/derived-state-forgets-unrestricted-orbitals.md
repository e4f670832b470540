# A state made from another forgot that its orbitals are unrestricted

State: fixed

**Found by** independent testing of the clients, by a model.

**How it showed.** An exact doublet in UHF orbitals had S² = 0.786 after an evolution for the time 0 under a field.

**Cause.** Without a molecule's notes, the later operator was asked whether the spins share their orbitals.

**Fix.** What the start's terms show is inherited: [What a state means](../meaning.md).

**Test.** `test_a_derivation_that_changes_nothing_keeps_every_answer` in `tests/api/test_meaning.py`.
