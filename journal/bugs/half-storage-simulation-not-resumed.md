# A simulation that was given half storage could not resume

State: fixed

**Found by** giving every command `--storage half` twice, by a model. No release had it.

**How it showed.** `simulate --run R --storage half` ran. The same command again was refused: "this run was planned with --storage sector".

**Cause.** Without a Hamiltonian the planner reads `half` as `auto`. The check of a stored run's storage did not.

**Fix.** It now accepts `half` for any simulation.
