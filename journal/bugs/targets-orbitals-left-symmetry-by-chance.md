# Rounding decided whether optimised orbitals left the point group

State: fixed

**Found by** independent testing of chemistry, by a model. No release had it.

**How it showed.** Water (2, 2) jumped by 21 mHa between neighbouring fields, and a run was refused on another CPU for its point group.

**Cause.** A nudged classical CASSCF chose whether to [drop an unasked group](targets-K131-unasked-point-group-kept.md), and it escaped only now and then.

**Fix.** That trial is undone, so the group is always kept.

**Test.** `tests/api/test_sameness.py::test_orbitals_keep_the_point_group_whether_or_not_it_is_given`
