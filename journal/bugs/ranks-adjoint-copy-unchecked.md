# Damage to the adjoint's copy of psi gave a wrong derivative at a small angle

State: fixed

**Found by** independent testing of training, by a model.

**How it showed.** A bit flipped in an exchange buffer of a gate with the angle 0. Its derivative was 0.0152 for 0.0197.

**Cause.** The kernels of direct and streamed rotations dropped the copy's checksum in the adjoint sweep. psi's return to the start sees the copy only times the sine.

**Fix.** Both kernels add the words of their own values to `Workspace.copies`, and subtract those of the copies, for both vectors.

**Test.** `tests/rank/test_damage_on_several_ranks.py::test_damage_to_the_adjoint_s_copy_is_detected_at_an_angle_of_0`
