# An import dropped the plan before an ADAPT run's last growth

State: fixed

**Found by** a model, which read the code. No release had this bug.

**How it showed.** A run that was imported between a growth and the next step lacked `growth.previous_plan`, which alone gives its last digest.

**Cause.** The import copied only the objects that `spec` names. We had taken the earlier plan to serve only older entries.

**Fix.** It is copied too.

**Test.** `tests/storage/test_run_import.py::test_a_growth_without_a_step_is_imported_with_the_plan_before_it`.
