# Rounding decided whether optimised orbitals left the point group

State: fixed

**Found by** independent testing of chemistry, by a model. No release had it.

**How it showed.** Water (2, 2) jumped by 21 mHa between neighbouring fields, and a run was refused on another CPU for its point group.

**Cause.** A nudged classical CASSCF chose whether to [drop an unasked group](targets-K131-unasked-point-group-kept.md), and it escaped only now and then.

**Fix.** That trial is undone. The Hessian decides now, and the run stores the decision.

**Test.** `tests/api/test_optimized_orbitals.py::test_orbitals_do_not_choose_between_two_mirror_images`, `tests/api/test_optimized_orbitals.py::test_a_run_whose_orbitals_changed_places_goes_on_with_them`
