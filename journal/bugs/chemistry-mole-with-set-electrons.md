# A `Mole` whose `nelectron` was set ended in an error of PySCF

State: fixed

**Found by** independent testing of the clients and connectors, by a model.

**How it showed.** BeH+ was made from BeH by setting its electrons. It trained, and then every result raised a `RuntimeError` about its spin.

**Cause.** The stored keywords had its charge and spin, but not its electrons, and so described no molecule.

**Fix.** The stored charge counts the electrons that were set. Reading a stored dipole no longer needs a spin that fits, so earlier runs can be read too.

**Test.** `tests/adapters/test_direct_calls.py::test_a_mole_whose_electrons_were_set_is_stored_with_their_charge`
