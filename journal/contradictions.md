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

## At 0.4.0

A second reading, of fd6c7876, listed 19 pairs, and 33 promises that had become weaker than the brief's or an earlier manual's. The same rule settled them.

| The stronger sentence | Against | Outcome |
| --- | --- | --- |
| `delete` is for good | A returning folder brought the run back, and resumed it | Code: only `cluster import` does, and the run is stopped |
| `delete` removes the amplitudes | A moved ledger leaves its old files | Manual: a move cannot be told from a copy, whose original needs them. `delete` names them |
| A failure never changes a result, and a resumed run has the same bits | A search that repeats saved steps can go on with other bits | Manual: that needs damage too small to detect in the first pass. The repeated bits are then the sound ones, and there is a notice |
| Two kinds of old run need `--replan` | A third kind, of format 1 | Manual: the changelog names it |
| The history keeps each failure | A machine lost together with the leader | [A bug](bugs/cluster-failure-beside-the-leaders-is-not-recorded.md) |
| Disk use grows only by the history | Replaced plans stayed | [A bug](bugs/ledger-replan-keeps-old-plans.md) |
| `--json` lists every run | It waited for 16 | [Code](bugs/cluster-status-json-left-runs-out.md) |
| Only three waits have no deadline | A run waits as `refused` for machines | Manual: it is refused, and its command ends. That it goes on by itself later loses nobody anything |
| A bad timeout costs only time | It can end a command or a run | Manual: no result changes and no step is lost. Without an end, a job that cannot succeed would hold machines for ever |
| Nothing is changed in silence | Corrected states, integrals under 1e-13, `convert` under a profiler | Manual: the warning above 1e-11 is stated again, and such integrals are PySCF's rounding. Code: the profiler pauses |
| Every rank works | Ranks beyond the plan's stay spares, more so with half storage or from one rank, and a job may take fewer | Manual: a plan fixes the bits, so more ranks need `resume --replan`. A new job with `--ranks` uses them all |
| SIGTERM for the node alone | SLURM signals all processes | Manual: ranks ignore it, and only an etcd member does not |
| Jobs leave within the notice | Evaluations finish first | Manual: they have no position to save, and a lost one runs again |
| `--replan` changes last bits | A search starts over | The help says both |
| `error` is null without CCSD(T) | An exact energy up to 20 million determinants | Manual: the guide lists that case |
| Other requests run again after the leader's death | `simulate --run` goes on | Manual: it says so |
| `overlap` needs one state's memory, and different sectors give exactly 0 | Only for two circuits, and nothing on 0 | Manual: a stored vector cannot be undone like a circuit. The 0 holds, and is stated again |
| No measurement changes a plan | Measured speeds choose the ranks | Manual: the plan follows `--ranks` or the slots, and not the ranks that are chosen |
| Adapters give the libraries' values | Qiskit draws one outcome of a reset | Manual: the mean is the value that Qiskit's draws estimate, and a random one cannot be matched |
| You need do nothing | Waits for an operator, and used-up retries | Manual: both are named there |
| Nothing on the wire is code | Shared kernels by default | Code: they are off by default |
| Workers record a step before it is reported | They learnt of it at a heartbeat | Code: restored. An only copy that is rolled back [cannot know](bugs/ledger-only-copy-rolled-back.md) until a witness calls |
| A majority starts on a worker's word | All coordinators must answer | Manual: a worker cannot prove that the absent disk has no later step, and safety comes first |
| Old files always go to `superseded` | A sealed folder was removed after its import | Code: it is read back, and kept for a generation. Keeping all would fill the disk |
| `sole-survivor` says what it discards, before and after | Only that the witness is named | The message and the log still say both |
| `--ranks` and the layout make runs alike | So must the memory, without `--storage` | Manual: the other choice is to refuse a run that fits. `--storage` settles it |
| Older runs keep their bits | A growing one needs `--replan` | Manual: its saved steps do. Later rounds would need the old planner ([one-planner.md](one-planner.md)) |
| Any change of psi is detected | A turned panel, swaps in H psi, products in hand | Code: swaps are detected. A turn itself rounds, and products in hand are [a known bug](bugs/exchange-K12-sign-flip-returned.md) |
| The leader's loss aborts no step | Unless it is handing over or saving | Manual: the leader directs both. The step runs again, from its position if it has one |
| Jobs leave after their step | Within the notice | Manual: a withdrawn machine does not wait. `--notice` gives any length |
| A drained node's amplitudes stay in use | A search is computed again | [A bug](bugs/exact-state-unread-beside-its-machine.md) |
| Drains last | For 30 days of absence, and for 64 absent machines | Manual: spot machines never return, and the list must stay bounded |
| A new machine recomputes the last state | A rehearsal can test it | [A bug](bugs/ranks-defect-in-h-psi-passes-rehearsal.md) where the rehearsal covered less. Recomputing would outlast a notice |
| A started run is kept | Only trainings and searches | Code: a simulation waits too |
| Gates are never reordered | Only those that do not commute | Manual: the order of the others changes no value |
| CCSD(T) replaces full CI | Not where it is unreliable | Manual: a wrong yardstick was worse than none |
| ADAPT-VQE appends | It inserts | Manual: `--batch 1` still appends |
| XYZ comments in prose are read | They are refused | Manual: guesses had changed values |
| Sizes on the wire show zeros | Also values of very different sizes | Manual: the price of narrowed chunks. No value can be read |
| A sector's variance has the same bits on any ranks | Only for one plan | Manual: [plans differ in rounding](bugs/ranks-variance-bits-depend-on-ranks.md) |
| A simulation resumes at its stage | Not from nodes' own disks on other ranks | [A bug](bugs/ranks-simulation-restarts-from-zero.md) |
| A run goes on by itself | It ends if its angles outgrow its plan | Manual: going on would miss 1e-10, and a new plan changes the bits, which is the user's choice |
| Derivatives are right or refused | NaN for a trained state | [A bug](bugs/trained-state-has-no-gradient-at-zero.md) |
| Eight sentences of 0.3.0, on storage, spares, addresses, qubit counts, `ValueError`, corrected states, `ci_matrix` and ffsim's start | They were cut | Manual: they hold, and are back |
