# Journal

One file for each key design decision: the problem and how we knew, the options with their
numbers, what failed, and why we chose. A folder of the same name holds the code of options that
lost. Figures here are those of the day, often taken on a busy machine; current ones are in
[the manual's figures](../docs/reference/performance.md).

Start with the first two. Each bug has a file of its own in [bugs](bugs/README.md), and [contradictions.md](contradictions.md) settles sentences of the manual that disagreed.

| Topic | File | About |
| --- | --- | --- |
| Foundations | [starting-design.md](starting-design.md) | What the prototypes measured, and the design that followed |
| | [two-plans.md](two-plans.md) | How a run keeps its bits on another number of ranks |
| | [exact-sums.md](exact-sums.md) | Sums whose order does not matter |
| | [threads.md](threads.md) | Sharing a rank's work among threads |
| | [compiled-code.md](compiled-code.md) | Caching kernels for many machines |
| | [first-working-commit.md](first-working-commit.md) | The baseline for later speed figures |
| | [sector-storage.md](sector-storage.md) | What a sector's shard holds, and who owns it |
| | [finding-symmetry.md](finding-symmetry.md) | Proving a circuit's point group, and keeping a molecule's |
| | [irrep-format.md](irrep-format.md) | What the shards of one irrep hold, and how they move |
| | [parities-of-full-vectors.md](parities-of-full-vectors.md) | Leaving out a qubit for each parity |
| | [stored-runs.md](stored-runs.md) | Pinning what a release stored |
| | [spin-order.md](spin-order.md) | How circuits, parameters and operators show their spin order |
| | [meaning.md](meaning.md) | What a state means, found once and inherited |
| | [planning-growth.md](planning-growth.md) | Planning time and memory that grow linearly |
| | [planner-cliffs.md](planner-cliffs.md) | Plans that stay cheap on more ranks, and are quick to find |
| | [one-planner.md](one-planner.md) | One planner, frozen rates and pinned plans |
| | [error-budget.md](error-budget.md) | One proven budget for all that the compiler removes |
| | [pass-table.md](pass-table.md) | One home for each kind of pass |
| | [outdated-passes.md](outdated-passes.md) | Which passes were retired, and why three others stay |
| | [words.md](words.md) | One word for each meaning in the source |
| | [durable-jobs.md](durable-jobs.md) | Every run as a procedure that one loop drives |
| Inputs | [gate-table.md](gate-table.md) | One table that the engine and the reference check against each other |
| | [reading-files.md](reading-files.md) | Why OpenQASM and FCIDUMP have readers of their own |
| | [other-tools-files.md](other-tools-files.md) | Files as other programs write them |
| | [molecule-inputs.md](molecule-inputs.md) | Geometries, PySCF objects and Hartree-Fock |
| | [materials.md](materials.md) | Complex integrals, spinors, lattices, and the solver inside CASSCF |
| | [warm-starts.md](warm-starts.md) | Carrying angles to another geometry or depth |
| | [ansatz-order.md](ansatz-order.md) | The order of excitations, and starting points |
| | [adapt.md](adapt.md) | Growing a circuit inside a durable run, and which generators to add |
| | [adapt-insertion.md](adapt-insertion.md) | Where ADAPT's new gates go, and estimating its pool |
| | [target-states.md](target-states.md) | Reaching the wanted spin and symmetry, and knowing it |
| | [small-solutions.md](small-solutions.md) | Small active spaces without a plan, and the cost of a round |
| | [stated-not-guessed.md](stated-not-guessed.md) | Why prose and estimates about a molecule can only refuse it |
| | [cut-shells.md](cut-shells.md) | Active spaces that take a part of a degenerate shell |
| | [orbital-saddles.md](orbital-saddles.md) | Optimised orbitals that symmetry holds at a saddle |
| | [stationary-starts.md](stationary-starts.md) | Leaving a start where the gradient vanishes |
| | [warnings.md](warnings.md) | Each warning, and why the value beside it is right |
| | [prose-in-inputs.md](prose-in-inputs.md) | The same for parameter files and formulas |
| | [valid-yardsticks.md](valid-yardsticks.md) | Where CCSD(T) holds, and the verdict without it |
| | [stored-orbitals.md](stored-orbitals.md) | Keeping a run's orbitals, and measuring its dipole |
| | [exact-methods.md](exact-methods.md) | Three eigensolvers, by the memory that they have |
| | [exact-starts.md](exact-starts.md) | Where an eigensolver starts, so as to skip no state |
| | [exact-yardstick.md](exact-yardstick.md) | The ranks as `solve`'s yardstick |
| | [optimised-orbitals.md](optimised-orbitals.md) | Orbitals that relax inside a step |
| | [several-states.md](several-states.md) | One circuit on several starts |
| | [transitions.md](transitions.md) | Elements between two states |
| | [sixty-two-qubits.md](sixty-two-qubits.md) | 62 qubits in the same engine |
| | [lattice-bonds.md](lattice-bonds.md) | Lattices on any bonds, and correlations |
| Circuits | [recognising-gates.md](recognising-gates.md) | Finding rotations in exported and transpiled circuits |
| | [conserving-blocks.md](conserving-blocks.md) | Keeping the sector whatever a transpiler has done |
| | [explaining-lost-sectors.md](explaining-lost-sectors.md) | A corpus of transpiled circuits, true causes for a lost sector, and routed Hamiltonians |
| | [starts.md](starts.md) | Starts of several determinants: finding them, loading them, and reading them |
| | [stage-search.md](stage-search.md) | The search for few remaps |
| | [gate-tiles.md](gate-tiles.md) | The search for few trips through memory |
| | [gate-memory.md](gate-memory.md) | Tile sizes, copies and registers |
| | [dense-kernels.md](dense-kernels.md) | How near the peak the dense kernels are, and what helped AVX2, matrices and Pauli sums |
| | [dense-work.md](dense-work.md) | The search for less work in a dense step: light cones, tile sizes, and H psi with fewer products |
| | [merged-rotations.md](merged-rotations.md) | Merging rotations with one flip, nested light cones, and loops for the adjoint |
| | [sector-gates.md](sector-gates.md) | Gates on a stored sector: phases, ancillas and small states |
| | [small-sectors.md](small-sectors.md) | Why threads lose on small sectors, rotating in place, lopsided sides, and slow variances |
| | [sector-sweeps.md](sector-sweeps.md) | A sector's stages, priced by their bytes, with direct exchanges |
| | [irrep-gates.md](irrep-gates.md) | Gates on one irrep |
| | [spin-swap.md](spin-swap.md) | Swapping which spin is global |
| | [parity-stages.md](parity-stages.md) | Naming a full vector's shards by parities |
| | [pauli-names.md](pauli-names.md) | Naming shards by any commuting Pauli strings |
| | [reached-amplitudes.md](reached-amplitudes.md) | Sending only what the gates have reached |
| | [sector-kernel.md](sector-kernel.md) | Circuits that conserve electrons |
| | [strips.md](strips.md) | Rotating excitations in place, and why blocks stay |
| | [strip-profile.md](strip-profile.md) | Where a step with strips spends its time, and sizes near their thresholds |
| | [parity-skipping.md](parity-skipping.md) | Skipping odd excitation levels in the sweeps |
| | [last-singles.md](last-singles.md) | Half storage, in which the last singles turn the integrals |
| | [even-tour.md](even-tour.md) | Even storage, which sends half and measures the singles' derivatives on H's tour |
| | [spin-penalty.md](spin-penalty.md) | Rotated bases and even storage under a penalty on the spin |
| | [idle-gates.md](idle-gates.md) | Leaving out gates that act on nothing |
| | [phased-shears.md](phased-shears.md) | Two shears for LUCJ, timed and not adopted alone |
| | [excitations-roofline.md](excitations-roofline.md) | Why strips and direct passes were far from their roofline |
| | [givens-windows.md](givens-windows.md) | Orbital rotations as shears, in windows that stay in L1 |
| | [product-start.md](product-start.md) | Starting LUCJ at a product, and taking one spin's terms twice |
| Hamiltonians | [hamiltonian-kernel.md](hamiltonian-kernel.md) | The kernel for molecules |
| | [hamiltonian-layouts.md](hamiltonian-layouts.md) | Few layouts that make every term local |
| | [packed-lanes.md](packed-lanes.md) | Electron sectors and small states |
| | [pauli-passes.md](pauli-passes.md) | Other operators and encodings, and density matrices |
| | [sector-hamiltonian.md](sector-hamiltonian.md) | Molecules on a stored sector: blocks, pairs, symmetry and complex integrals |
| | [sector-tour.md](sector-tour.md) | A sector's H psi as a closed tour |
| | [parity-tours.md](parity-tours.md) | The same for the full vector, with parities as global bits |
| | [sector-paulis.md](sector-paulis.md) | Any other terms on a stored sector |
| | [sector-density.md](sector-density.md) | Density matrices with the same bits on any split |
| | [irrep-hamiltonian.md](irrep-hamiltonian.md) | H psi on one irrep |
| | [one-irrep-measured.md](one-irrep-measured.md) | One irrep beside its prototype, and at 44 qubits |
| | [irrep-observables.md](irrep-observables.md) | Other terms, the variance and density matrices on one irrep |
| | [rotated-bases.md](rotated-bases.md) | The fewest rotated bases, and their weights without LAPACK |
| | [rotated-kernel.md](rotated-kernel.md) | Their kernel: its roofline, and each change's gain |
| | [rotated-tours.md](rotated-tours.md) | A sector's tours through them, and the checks on a turned psi |
| | [rotated-full-vector.md](rotated-full-vector.md) | Three tours for the full vector |
| | [lent-psi.md](lent-psi.md) | Home as a stop, lending psi in rounds, and a second home |
| | [rotated-traffic.md](rotated-traffic.md) | Their traffic through memory at 38 qubits, and an order of cores for the cache |
| | [rotated-measured.md](rotated-measured.md) | Whole steps against release 0.3.0: every run, and the misses |
| Moving data | [shuffles.md](shuffles.md) | Permuting a shard's bits in place |
| | [fewest-global-bits.md](fewest-global-bits.md) | One table of costs, and how many shards to take |
| | [measured-speeds.md](measured-speeds.md) | Choosing ranks by a cluster's own speeds |
| | [same-machine-remaps.md](same-machine-remaps.md) | Swaps in shared memory |
| | [crowded-machine.md](crowded-machine.md) | Where 256 ranks on 32 cores lose time |
| | [first-touch.md](first-touch.md) | Why a forward run waited for its memory |
| | [peer-links.md](peer-links.md) | Chunks, checksums and peers in flight over TCP |
| | [overlap.md](overlap.md) | Computing while a remap is on the wire |
| | [one-schedule.md](one-schedule.md) | One rule and two queues for all computing and sending |
| | [footprints.md](footprints.md) | What a task touches, and the checks of a schedule and of lent psi |
| | [where-the-time-goes.md](where-the-time-goes.md) | A step on 512 ranks: computing, sending and waiting |
| | [speed-over-0.4.1.md](speed-over-0.4.1.md) | Whole steps with all levers, against the last release |
| | [serial-work.md](serial-work.md) | Tables that one thread built in every step, and what still keeps steps from their links |
| | [small-messages.md](small-messages.md) | Posting, hops, and ranks that share a machine |
| | [sector-remaps.md](sector-remaps.md) | What 16 ranks cost a sector, and how many global bits to take |
| | [wire.md](wire.md) | Authentication |
| | [encryption.md](encryption.md) | TLS, the cipher for chunks, and the compiled loop that serves a link |
| Surviving faults | [ledger.md](ledger.md) | A log that can be trimmed and still fence |
| | [one-ledger.md](one-ledger.md) | Proving that coordinators share a ledger, and that it was not rolled back |
| | [etcd-waits.md](etcd-waits.md) | What the audit costs, and each case in which the cluster waits |
| | [run-identity.md](run-identity.md) | Storage that belongs to one run, and requests that are safe to repeat |
| | [etcd-membership.md](etcd-membership.md) | Members that return with the wrong disk |
| | [ledger-generations.md](ledger-generations.md) | Importing old folders instead of choosing between them |
| | [ledger-import.md](ledger-import.md) | Which copy of a run contains another, the import's speed, and random histories |
| | [ledger-alarm.md](ledger-alarm.md) | Refusing a ledger that has gone back, without slowing a step |
| | [shard-owner.md](shard-owner.md) | Which cluster may remove which amplitudes |
| | [coordination.md](coordination.md) | The processes, and their cost for each step |
| | [fewer-bytes.md](fewer-bytes.md) | What the saved bytes gain in timed steps, and the targets that they miss |
| | [busy-links.md](busy-links.md) | Why limited links idled, and what keeps them busy |
| | [busy-wire.md](busy-wire.md) | Where the link still idles, the order of peers, and stops in slices |
| | [slow-pairs.md](slow-pairs.md) | More flows for slow paths, and links that grow with the cores |
| | [late-terms.md](late-terms.md) | Lowering the floor of a sharded step |
| | [kept-states.md](kept-states.md) | Keeping psi for the adjoint, and spare memory |
| | [narrowing.md](narrowing.md) | Exponent bits that need not travel |
| | [grid.md](grid.md) | Rounding amplitudes to a grid, within a proven bound |
| | [packing.md](packing.md) | A width for each value on a grid |
| | [excursions.md](excursions.md) | Excursions: only the overflow pays for a lost rank |
| | [launch.md](launch.md) | Launching on 512 machines |
| | [scheduling.md](scheduling.md) | Many jobs on one cluster, and progress inside a step |
| | [leadership.md](leadership.md) | Choosing the leader |
| | [store.md](store.md) | A cluster that lives in one folder or bucket, and outlives its machines |
| | [store-failures.md](store-failures.md) | Telling an outage of storage from damage |
| | [store-identity.md](store-identity.md) | Telling a store from its copies, and from its own past |
| | [founding-permit.md](founding-permit.md) | Telling a new cluster from one whose disks were emptied |
| | [zones.md](zones.md) | Keeping a job and its busiest exchanges inside a zone |
| | [naming-the-machine.md](naming-the-machine.md) | Finding the machine that damages a state |
| | [failure-detection.md](failure-detection.md) | Dead, stuck or busy, and whom to blame |
| | [long-steps.md](long-steps.md) | Witnesses of a silence, adopting a step, and keeping memory |
| | [handover.md](handover.md) | Bringing a spare into the middle of a step |
| | [saved-positions.md](saved-positions.md) | Saving a position inside a step, and keeping spares ready |
| | [two-homes.md](two-homes.md) | Keeping saved files on two machines |
| | [unequal-shares.md](unequal-shares.md) | Shares by cores and memory |
| | [many-machines.md](many-machines.md) | A leader of thousands of machines |
| | [fault-evidence.md](fault-evidence.md) | Counting one fault once, and timing without dates |
| | [record-0.5.0.md](record-0.5.0.md) | An independent record of clients under faults, on four ledgers |
| | [record-0.5.0-tests.md](record-0.5.0-tests.md) | An independent verdict on each test that changed, and why replanned runs got other bits |
| | [independent-last-fixes.md](independent-last-fixes.md) | Removed errors, imaginary time, lost targets and the tracer, tried independently |
| | [slow-machines.md](slow-machines.md) | Finding a slow machine, and when to leave it out |
| | [damage-checks.md](damage-checks.md) | Damage in memory |
| | [repeating-work.md](repeating-work.md) | Audits, which find a machine with a lasting defect |
| | [audit-debts.md](audit-debts.md) | Who owns a run's owed audits and doubts |
| Front ends | [optimizers.md](optimizers.md) | Optimizers that resume inside a line search |
| | [evolution.md](evolution.md) | Evolution in time, and circuits that start from a stored state |
| | [states-that-runs-read.md](states-that-runs-read.md) | Who keeps a state that another run reads, and what a new plan sets aside |
| | [spectra.md](spectra.md) | Spectra and Green's functions |
| | [independent-losses-and-spectra.md](independent-losses-and-spectra.md) | Losses, evolution, spectra and CASSCF against reference values and random problems |
| | [entanglement.md](entanglement.md) | Reduced density matrices |
| | [nevpt2.md](nevpt2.md) | NEVPT2 without the vector |
| | [metric-by-differences.md](metric-by-differences.md) | Other losses, the metric, and an optimizer that the client owns |
| | [quasi-newton.md](quasi-newton.md) | A reduced Hessian, for fewer steps than L-BFGS |
| | [adapters.md](adapters.md) | PennyLane and Qiskit |
| | [small-calls.md](small-calls.md) | The fixed cost of a new circuit, and of shots |
| | [host-parity.md](host-parity.md) | Giving the answers that the host framework's own simulator gives |
| | [unitarity-checks.md](unitarity-checks.md) | Checking a trained matrix on every route of differentiation |
| | [clients.md](clients.md) | One client for private and standing clusters |
| | [state-overlaps.md](state-overlaps.md) | The overlap of two states in the sector of one, and planning a single pass |
| | [reading-amplitudes.md](reading-amplitudes.md) | Bringing a CI matrix or a whole state to the client |
| | [sampling.md](sampling.md) | A million shots without sorting them |
| | [slurm.md](slurm.md) | The batch script |
| | [operating.md](operating.md) | Watching a run of two weeks |
| Checking | [fault-harness.md](fault-harness.md) | Judging the promises from outside |
| | [leader-simulation.md](leader-simulation.md) | The real leader on a virtual clock |
| | [separate-machines.md](separate-machines.md) | Faults on machines that share nothing |
| | [audit.md](audit.md) | The independent audit, and what it found |
| | [differential-tests.md](differential-tests.md) | Fuzzing sectors, pools and converters against other simulators |
| | [odd-circuits.md](odd-circuits.md) | A budget for rounding, and fuzzing the circuit planners |
| | [true-rates.md](true-rates.md) | Refitting the forecast to real shards, and release 0.4.1 at the same rates |
| | [forecast.md](forecast.md) | Predicting the time and memory of a step, probing a cluster, dealing shards after a loss, and progress |
| | [release-0.1-figures.md](release-0.1-figures.md) | Speeds before sector storage, and the gain over the first working version |
| | [manual.md](manual.md) | The manual's structure, and the tool that builds it |
| | [ci-time.md](ci-time.md) | Where the tests' time goes, and what each cut gained |
| | [slow-tests.md](slow-tests.md) | One run of nearly all slow tests, and how CI takes them in turns |
| | [arm.md](arm.md) | Stored runs keep their bits on an emulated ARM |
| | [benchmarking.md](benchmarking.md) | How the comparisons are made |
| | [audit-0.4.0.md](audit-0.4.0.md) | The record of clients under faults, checked against each promise |
| | [promises-0.5.0.md](promises-0.5.0.md) | Each promise and limit compared with the release before |
| | [removed-tests.md](removed-tests.md) | What became of each test that went with the ledger of 0.3.0 |
| | [large-runs-0.4.0.md](large-runs-0.4.0.md) | An entangled state of 38 qubits, and a job of 1,000 ranks |
| | [large-runs-0.5.0.md](large-runs-0.5.0.md) | Release 0.5.0 on separate machines: its gain, 38 entangled qubits in a bucket, and scaling |
| | [release-figures.md](release-figures.md) | Every run behind the figures of release 0.4.0 |
| | [earlier-figures/release-0.4.md](earlier-figures/release-0.4.md) | The figures that the manual gave for 0.4.0 and 0.4.1 |
| | [small-sweeps.md](small-sweeps.md) | Why some small sweeps took longer than in release 0.3.0 |

Independent attempts to break the fixes of 0.5.1, with their verdicts on changed fault tests: [core](attempt-on-core.md), [meaning](attempt-on-meaning.md), [sources](attempt-on-sources.md), [audits](attempt-on-audits.md), [store](attempt-on-store.md).
