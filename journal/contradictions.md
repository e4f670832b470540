# Sentences of the manual that contradicted each other

An independent reading of the manual at 4f6ec22, by a model, listed 16 pairs. Where the code fell short of the stronger sentence and could
meet it, the code was changed. Otherwise the manual now says one thing.

| The stronger sentence | Against | Outcome |
| --- | --- | --- |
| Nothing is changed in silence | Corrected states and matrices, `fix_spin_`'s `shift`, unknown FCIDUMP keys, `convert`'s `if` | Code: each is used, refused or named in a warning. A branch on a detached number is [still open](bugs/connectors-k5-convert-freezes-if.md). PySCF's integrals below 1e-13 are rounding, and stay zero |
| No term is dropped for being small | The 3.2e-12 that a plan may remove | Manual: readers drop nothing, and the page on inputs names the plan's budget |
| No error loses a printed step | The cases in which one was lost | Code: rolled-back disks and rejecting firewalls lose none. What is left is the loss of every copy, and the operator's override |
| Every wait has a deadline | Waits for the ledger, or behind priorities | Manual: a deadline there would lose a step or break an order. Those waits are listed, and say for what |
| A bad timeout costs only time | `setup_s` could end a job that got on | Code: set-ups report their progress |
| A changed Hamiltonian is refused | `solve` goes on with integrals that differ by 1e-7 | Code: that is now relative, with a warning above 1e-10. PySCF does not repeat its bits, so a refusal would stop every such run |
| Old formats open unchanged | Retired passes, and runs now shown as stalled | Changelog: it names the exceptions |
| The layout is fixed at the start | `--layout` is taken and stored | Manual: it is stored for the next `--replan` |
| `--ranks` is always honoured | Fewer ranks after a loss | Manual: no forecast overrides it, and `--min-ranks` is the floor |
| Runs without `--ranks` have the same bits on any network | Alike means the same rank count | Manual: the plan depends on the nodes' slots, cores and memory, and on no measurement |
| No process holds the whole state | `state` and `ci_matrix` bring it to the client | Manual: an answer that is asked for is whole in the caller |
| No status shows an earlier step | `--offline` on one member | Code: it says so, and exits with code 1 |
| Each request takes effect once | Only 256 drains were remembered | Code: drains and lifts are numbered |
| Only holders of the secret read the ledger | The metrics port | Manual: the promise names that port, which is closed unless it is asked for |
| Adapters give the libraries' values | Qiskit draws a reset's outcome | Manual: qshard gives the exact mean |
| Integrals are over real orbitals | Complex integrals and spinors | Manual: the conventions cover both |
