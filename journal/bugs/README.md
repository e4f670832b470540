# Bugs

One file for each: who found it, how it showed, its cause, the fix and the test. Those that users can still meet are in the
[README](../../README.md#known-issues) and under [Known issues](../../docs/reference/known-issues.md).

## Open

- [Bare parameters of a blocked run are read as interleaved (K215)](K215-blocked-circuit-read-interleaved.md)
- [Training converges at a saddle if another angle had a slope (K228)](K228-saddle-beside-a-slope.md)
- [Imaginary time stops a sound evolution (K238)](K238-imaginary-time-stops-early.md)
- [The test for a saddle of orbitals holds the client for minutes (K239)](K239-saddle-test-holds-the-client.md)
- [A growing run of an earlier planner cannot go on with its bits (K252)](K252-old-runs-need-replan.md)
- [A transpiled circuit loses a sector that earlier releases kept (K253)](K253-transpiled-circuit-loses-sector.md)
- [A program of `open_run` is not replayed on another processor (K255)](K255-replay-refused-on-another-blas.md)
- [`convert` keeps an angle that a device's rewriting drops](adapters-convert-keeps-dropped-angles.md)
- [An evolution without a `run` outlives its program](clients-killed-program-leaves-its-unnamed-run.md)
- [`open_run` plans anew for the ranks that it has at that moment](clients-open-run-replans-for-the-present-ranks.md)
- [The client's own memory is in no forecast](clients-own-memory-is-not-forecast.md)
- [A long transpiled circuit loses the sector that 0.3.0 kept (K170)](compiler-K170-long-circuit-loses-sector.md)
- [A run that moves to many more ranks leaves some of them idle (K171)](compiler-K171-plans-leave-more-spares.md)
- [`metric` loses digits for deep circuits with shared parameters](core-metric-shared-parameters-lose-digits.md)
- [A long evolution under a large observable is off by up to 2.4e-10](evolution-rounds-at-its-limit.md)
- [A job that cannot fit holds the queue while nodes come and go](jobs-too-large-job-blocks-queue-under-churn.md)
- [The only machine left is set aside for contradicting a wrong step of several others](last-machine-is-set-aside-for-a-wrong-step.md)
- [L-BFGS never ends if its tolerance lies below the grid's noise](lbfgs-never-ends-on-the-grid.md)
- [`resume --replan` leaves the plan that it replaces in the ledger](ledger-replan-keeps-old-plans.md)
- [A save to a bucket exceeds the memory that admitted a job](limits-bucket-save-kills-admitted-ranks.md)
- [A rank's memory grows between two times of an evolution](limits-long-stretch-fills-memory.md)
- [Ranks with many angles exceed the memory that admitted them](limits-many-angles-kill-admitted-ranks.md)
- [An edited `cluster.toml` ends a SLURM job at its requeue](operator-slurm-edited-file-ends-the-job.md)
- [`spectrum --detach` waits for slots before it queues its run](operator-spectrum-detach-waits.md)
- [A private cluster fails once the folder in which it started is removed](private-cluster-needs-its-first-folder.md)
- [Some damage in memory passes every check (K111)](ranks-K111-damage-that-no-check-sees.md)
- [Stopping a repair fails the runs that wait for it](record-clear-fails-a-run-that-awaits-a-repair.md)
- [A second `simulate --run` that waits undoes a `stop`](record-earlier-simulate-undoes-a-stop.md)
- [A handover inside a long stretch of `evolve` loses it](record-handover-of-an-evolution-loses-its-step.md)
- [Idle ranks of `open_run` keep another run waiting](record-idle-open-run-keeps-a-run-waiting.md)
- [A run ignores a notice while it repeats unsaved steps](record-notice-ignored-while-steps-are-repeated.md)
- [A program of `open_run` is told of a stop that nobody gave](record-open-run-stopped-by-nobody.md)
- [`stop` does not reach a program of `open_run` that has no ranks](record-stop-misses-open-run.md)
- [One lost page makes all of a spectrum unreadable](spectrum-with-a-lost-page-is-refused.md)
- [No position is saved in a step that an untested machine has taken over](spot-no-position-after-a-handover.md)
- [A saved position is refused where slightly less memory is free](spot-position-lost-to-a-megabyte.md)
- [A saved position is refused because a larger machine has joined](spot-position-lost-to-an-idle-machine.md)
- [A step is thrown away after two handovers of the same ranks](spot-second-notice-discards-the-step.md)
- [A run does not take spare memory again that has come free](spot-spare-memory-not-taken-again.md)
- [`solve --states` warns of a stationary start that it does not leave](states-are-called-stationary.md)
- [A run that grows or relaxes its orbitals gives up a start that was the minimum](stationary-minimum-is-lost.md)
- [The move off a stationary start can leave an angle's domain](stationary-move-leaves-the-domain.md)
- [`cluster down` succeeds, and a node that it missed goes on](store-down-leaves-a-node-that-leads.md)
- [Four workers never replace three coordinators that are cut off from them](store-majority-cannot-replace-cut-off-leader.md)
- [A shard folder that 0.5.0 has never used takes no saves until it is labelled](store-unused-old-shard-folder-takes-no-saves.md)
- [The same command does not store the lost problem of some runs of 0.4.0](targets-lost-problem-of-an-earlier-release.md)
- [Tests of etcd's members missed their deadline on starved cores](tests-starved-members-miss-a-deadline.md)

## Partly fixed

- [Two irreps of one geometry had no transition dipole](chemist-transition-refused-for-one-geometry.md)
- [Trials that judge by speed fail on a crowded machine](cluster-timing-trials-fail-under-load.md)
- [A sign that flipped in memory while the circuit was applied was missed unless a gradient followed](exchange-K12-sign-flip-returned.md)
- [A block-level clone of a ledger removes its original's amplitudes](ledger-clone-removes-originals-shards.md)
- [Nothing said that a cold start needs room for a third copy](ledger-cold-start-needs-a-third-copy.md)
- [`delete` fails on a site's etcd that is full](ledger-full-etcd-cannot-delete.md)
- [A ledger folder of 0.4.0 raises a false alarm after its nodes have served another](ledger-other-folder-raises-false-alarm.md)
- [A ledger from a damaged folder serves until a sound one has mended it](ledger-serves-before-a-returning-folder-mends.md)
- [Adam moved angles whose derivatives were only rounding noise](ranks-adam-magnifies-noise.md)
- [A machine that always computed H psi wrongly could pass the test of a new machine](ranks-defect-in-h-psi-passes-rehearsal.md)
- [The test of a new machine left out the optimizer, density matrices and the pool](ranks-optimizer-and-densities-untested.md)
- [A simulation began again although its saved state was intact](ranks-simulation-restarts-from-zero.md)
- [The same command for a radical or an atom was refused on another CPU](runs-radical-refused-on-another-cpu.md)
- [Run folders, metrics and a site's etcd are open without the secret (K154, K155)](security-K155-open-without-the-secret.md)
- [A sound machine was set aside on a network that loses packets](sound-lossy-link-judged-slow.md)
- [In a full bucket a running run could be neither stopped nor deleted](store-full-bucket-cannot-stop-or-delete.md)
- [Beyond full CI, `solve` kept the reference's symmetry against its estimates](targets-K118-reference-s-symmetry-kept.md)
- [Tests that passed or failed by luck](tests-that-depend-on-luck.md)
- [With two faulty machines, or one that failed at random, a sound one was set aside (K20)](two-faulty-machines-frame-a-sound-one.md)

## Cannot be fixed here

- [CASSCF of H2S with `FciSolver` ended above PySCF's own](chemist-k15-h2s-casscf-ends-higher.md)
- [A ready `EstimatorPub` loses small terms, and `to_circuit` takes a product formula](connectors-k14-qiskit-small-terms-and-evolution.md)
- [`qml.gradients.param_shift` of the variance of a sum is wrong](connectors-k7-param-shift-variance.md)
- [A search can miss a lower state by chance](exact-K119-lower-state-missed-by-chance.md)
- [A ledger whose only copy is rolled back serves old steps](ledger-only-copy-rolled-back.md)
- [The changelog promised a variance with the same bits on any number of ranks](ranks-variance-bits-depend-on-ranks.md)
- [Without an exact energy, a higher state can be called converged](targets-K117-converged-without-an-exact-energy.md)

## Not reproduced

- [A forked child could hang in OpenSSL if a thread ended during the fork (K17)](client-K17-fork-while-a-thread-ends.md)
- [Two signalled runs ended late, and three benchmarks passed their time limits (K150)](cluster-K150-unexplained-slow-ends.md)
- [`test_standing.py` hung once, and nobody saw why (K18)](cluster-K18-one-hang-in-a-test.md)
- [A link closed in `spins-40`, and a first step took 64 s after 512 nodes had restarted (K24)](cluster-K24-unexplained-at-scale.md)

## No promise broken

- [Two outside checks reported old ledger bugs on a starved machine](checks-took-starved-commands-for-ledger-bugs.md)
- [`FciSolver` neither saves nor checks small active spaces (K168)](clients-K168-small-spaces-have-no-checks.md)
- [`cluster status` can list a run 30 s late, and a new SLURM job stops unfinished runs (K16)](cluster-K16-stale-listing-and-slurm-clear.md)
- [A job that crashes everywhere keeps machines in quarantine, and a low priority starves (K21)](cluster-K21-crashing-job-and-low-priority.md)
- [Sound machines can be set aside as slow, and some slow ones are never found (K31)](cluster-K31-slow-machines-misjudged.md)
- [Some conserving circuits lose their sector (K28)](compiler-K28-conserving-circuit-loses-sector.md)
- [A nearly degenerate lattice had not converged after 1,000 steps](exact-few-vectors-in-a-crowded-level.md)
- [A running node keeps its shard folder's file system from being unmounted](leader-idle-node-keeps-shard-mount-busy.md)
- [A site's etcd is open to its clients, rank links lack forward secrecy, and a killed `--offline` leaves a copy (K27)](security-K27-stated-limits.md)
- [Asking for a second state lowered the first by 28 mHa](targets-more-states-change-the-active-space.md)

## Fixed

- [Errors under 1e-13 were removed beyond the proven bound if that gained structure (K212)](K212-small-errors-bought-structure.md)
- [A loss's weight multiplied what was removed (K213)](K213-weight-multiplies-cleanup.md)
- [A miss beside a handover was taken for damage](a-miss-beside-a-handover-was-taken-for-damage.md)
- [An active space took an arbitrary part of a degenerate shell](active-space-cut-a-degenerate-shell.md)
- [ADAPT-VQE never audited a machine that left in the first step of a round](adapt-leaver-is-never-audited.md)
- [An adapter used another folder's cluster](adapter-keeps-cluster-of-another-folder.md)
- [A batch of one crashed in a rotation with two controls](adapters-batch-of-one-through-two-controls.md)
- [A power or exponential of a matrix plus `qml.I()` had a wrong value](adapters-constant-on-no-wires-in-a-matrix.md)
- [`convert` added lists of angles where the QNode joins them](adapters-convert-adds-lists.md)
- [`convert` froze `qml.cond` on a trained parameter](adapters-convert-freezes-cond-on-a-parameter.md)
- [`convert` refused `theta /= 2` in a loop](adapters-convert-refuses-float-updated-in-place.md)
- [`convert` refused a QNode that read `weights.shape`](adapters-convert-refuses-shape-of-weights.md)
- [`convert` took the other branch of `isinstance(x, float)`](adapters-convert-takes-branch-on-type-of-float.md)
- [`convert` failed under some profilers](adapters-convert-under-profilers.md)
- [An evolution whose time turns complex had the gradient of its real part](adapters-evolution-turns-complex.md)
- [`to_qiskit` asked for the spin order that it had been given](adapters-export-asks-for-the-given-order.md)
- [A unitary matrix in single precision was refused at some angles](adapters-float32-unitary-refused-at-some-angles.md)
- [A pending result of a jitted QNode hung the next QNode](adapters-jax-callback-deadlock.md)
- [Many Qiskit jobs at once ran out of open files](adapters-many-jobs-exhaust-files.md)
- [Under jit, a matrix that is not unitary was called not finite](adapters-matrix-not-unitary-under-jit.md)
- [`MultiplexerStatePreparation` of a positive state lost the gradient of its phases](adapters-multiplexer-loses-phase-gradient.md)
- [Gradients were NaN at zero amplitudes and equal singular values](adapters-nan-gradient-at-zero-amplitudes.md)
- [Exact probabilities in an observable's basis broke another thread's QNode](adapters-operators-made-outside-the-lock.md)
- [Values for a whole ParameterVector were refused for a false cause](adapters-parameter-vector-as-a-key.md)
- [The phase of an amplitude that leaves zero in second order had no slope](adapters-phase-of-a-zero-has-no-slope.md)
- [Brackets in Qiskit's angles were multiplied out](adapters-qiskit-bracket-multiplied-out.md)
- [A reversed controlled gate whose parts nearly commute ran in its old order](adapters-reversed-gate-with-small-angles.md)
- [`approx_kernel` followed a start of another Sz](adapters-rough-solution-for-another-sz.md)
- [`FciSolver.approx_kernel` answered for the electrons of the call before](adapters-rough-solution-for-other-electrons.md)
- [With shots, a scaled sum with `qml.I()` failed](adapters-sampled-sum-with-identity-crashes.md)
- [A labelled Series for a ParameterVector was taken by position](adapters-series-for-a-parameter-vector.md)
- [A CAS object with `FciSolver` could not be copied, and `FciSolver(mol)` crashed](adapters-solver-cannot-be-copied.md)
- [`FciSolver` gave wrong density matrices for complex integrals](adapters-solver-drops-imaginary-densities.md)
- [`FciSolver` went on growing a circuit that was good enough](adapters-solver-grows-past-its-tolerance.md)
- [The check that a matrix stays unitary disturbed PyTorch's graph](adapters-torch-unitarity-probe-pollutes-grad.md)
- [A transform of a PennyLane device was left out, or missed most gates](adapters-transform-of-the-device-missed.md)
- [One queued job of an adapter blocked every other in its process](adapters-waiting-job-blocks-all-others.md)
- [An evolution of nine coupled qubits was refused with advice that `TrotterQRTE` cannot follow](adapters-wide-evolution-is-refused.md)
- [A blocked singlet was analysed as a triplet if no molecule was given](analysis-blocked-state-without-a-molecule.md)
- [The variance of a short ADAPT circuit took minutes](analysis-variance-of-short-circuits.md)
- [An evolution's audit blamed only sound machines](audit-blames-only-the-last-machines.md)
- [Evolutions and spectra passed their audit with a wrong start](audit-skips-the-start-circuit.md)
- [On spot machines, a training never got past an audit](audit-starves-a-spot-run.md)
- [A barely bent geometry raised an error of PySCF](barely-bent-geometry-crashes.md)
- [An entry of a per-atom basis was dropped](basis-entry-dropped.md)
- [A basis for each element ended in an AttributeError](basis-for-each-element-crashed.md)
- [The coordination benchmarks committed no step](benchmark-stand-ins-report-no-hashes.md)
- [A blocked circuit got another state's energy by default](blocked-circuit-default-order.md)
- [A spreadsheet's strength was read as another in silence](bond-strengths-were-misread.md)
- [A file of bonds missed a commented header, and took a bond's type for its strength](bond-tables-missed-a-header.md)
- [A file of bonds took prose for a header, and ignored a header above printed bonds](bond-tables-took-prose-for-a-header.md)
- [A table of bonds with a gap or other columns was misread in silence](bond-tables-were-read-by-position.md)
- [An even tour on more ranks than planned was forecast at half its bytes](borrowed-even-tours-were-forecast-at-half.md)
- [A built cache was marked in another folder than its kernels](built-cache-marked-elsewhere.md)
- [A rank that was building its tables was called failed](busy-rank-called-failed.md)
- [Calibrating the forecast changed plans, and so the bits of growing runs](calibration-changes-plans.md)
- [CASSCF's orbitals were sorted as Hartree-Fock's](casscf-orbitals-taken-for-hartree-fock.md)
- [CASSCF repeated one round 500 times, and failed](casscf-repeats-one-round.md)
- [Determinants hid that a circuit has the other spin order](chem-determinants-hide-other-spin-order.md)
- [Determinants were refused for an ansatz whose first rotation is fixed](chem-determinants-refused-if-first-rotation-is-fixed.md)
- [Names in comments were missed if they had a capital, a unit or a tag](chem-params-capital-names-above-each-value.md)
- [Parameters in degrees were taken as radians](chem-params-in-degrees-taken-as-radians.md)
- [Some parameter files that state another unit were read as radians](chem-unit-in-camel-case-or-another-key.md)
- [A blocked circuit of pair excitations met an interleaved Hamiltonian](chem-warm-start-of-paired-circuit-drops-spin-order.md)
- [An XYZ file in atomic units was read in ångström if it named a basis or a charge](chem-xyz-in-atomic-units-beside-basis-name.md)
- [A CAS object's `fcisolver.spin` was dropped](chemist-cas-spin-dropped.md)
- [A crash in CCSD(T) cost the trained result](chemist-ccsd-traceback.md)
- [CCSD(T) of Δ was the yardstick for Σ⁺](chemist-ccsdt-of-another-state.md)
- [A run for B1u answered a request for A1u](chemist-changed-irrep-not-refused.md)
- [A `Mole`'s common origin changed the dipole](chemist-dipole-common-origin.md)
- [A broken bond ended in excited atoms, as the exact and converged state](chemist-dissociated-bond-wrong-state.md)
- [The two spins got different active spaces of a restricted FCIDUMP](chemist-fcidump-active-space-differs-by-spin.md)
- [A first determinant with a remark was skipped as a title](chemist-first-determinant-taken-for-title.md)
- [The nuclear gradient left out a field or point charges](chemist-gradient-drops-weak-field.md)
- [The exact energy of a lattice without hopping was that of the Néel state's sector](chemist-hubbard-exact-energy-of-one-sector.md)
- [A lattice's lowest states were doubted for their spins](chemist-hubbard-states-never-converged.md)
- [A linear radical's B2 state was its B1 state](chemist-irrep-b2-gives-b1.md)
- [An FCIDUMP's spin orbitals could be read as orbitals, and its ISYM be dropped](chemist-k10-fcidump-guesses.md)
- [PySCF's constant ISYM=1 chose an excited state](chemist-k10-pyscf-isym.md)
- [Above 100,000 determinants, a state of the wrong symmetry was called converged](chemist-k8-wrong-symmetry-converged.md)
- [`train` stayed at a stationary start](chemist-k9-stationary-start-converged.md)
- [LDA or PBE orbitals at k-points ended in a KeyError](chemist-kpoint-dft-crash.md)
- [Singlet oxygen could not be asked for as E2g](chemist-linear-irrep-refused.md)
- [A multigrid Kohn-Sham cell lost a part of its nuclei's potential](chemist-multigrid-cell-wrong-energy.md)
- [A run refused the SGX mean field that it began from](chemist-own-sgx-mean-field-refused.md)
- [With optimised orbitals, a Σ state was returned for a Δ state](chemist-relaxed-orbitals-swap-sigma-delta.md)
- [A reversed field got the run, and the dipole, of the first field](chemist-reversed-field-old-dipole.md)
- [A linear molecule's Δ state was given for Σ⁺](chemist-sigma-state-is-delta.md)
- [`FciSolver.kernel` ignored `wfnsym=`, `orbsym=` and `nroots=`](chemist-solver-ignores-wfnsym-keyword.md)
- [A CAS object's average became one of other states](chemist-state-average-mix-other-states.md)
- [A radical's second Σ state was a Δ state](chemist-states-give-delta-as-sigma.md)
- [Several states got no word of a lower spin, or of an unclear `ISYM`](chemist-states-skip-the-survey.md)
- [`sweep` called converged what `solve` did not](chemist-sweep-says-converged.md)
- [A warm start of several states began above the usual start](chemist-warm-start-of-states-begins-higher.md)
- [An XYZ file in ångström was read in bohr](chemist-xyz-angstrom-read-as-bohr.md)
- [`--spin 0` and `--charge 0` were dropped](chemist-zero-spin-option-ignored.md)
- [The active space of an FCIDUMP in Kohn-Sham or natural orbitals was not its writer's](chemistry-active-space-of-other-orbitals.md)
- [A collapsed CCSD(T) condemned a good state](chemistry-collapsed-ccsdt-judged-state.md)
- [Density matrices came without their orbitals](chemistry-density-without-orbitals.md)
- [A CAS object's excited root gave the ground state](chemistry-excited-root-gave-ground-state.md)
- [A list of active orbitals got another core than its writer's](chemistry-frozen-orbitals-from-a-search.md)
- [k-points that were no mesh, or in another order, gave a wrong Hamiltonian](chemistry-irregular-k-points.md)
- [A `Mole` whose `nelectron` was set ended in an error of PySCF](chemistry-mole-with-set-electrons.md)
- [OpenFermion's molecule had no electrons](chemistry-molecular-data-without-electrons.md)
- [`multiplicity=` dropped the source's `ISYM` or `wfnsym`](chemistry-multiplicity-drops-irrep.md)
- [A minus before a bracketed pair reached only the real part](chemistry-negated-pair-coefficient.md)
- [Orbitals sorted by a subgroup's irreps were taken in their given order](chemistry-orbitals-sorted-by-a-subgroup.md)
- [The two components of a Π state had different energies](chemistry-pi-components-differ.md)
- [PySCF's ISYM=1 was ignored, also where it was meant](chemistry-pyscf-isym-1-dropped-in-silence.md)
- [`solve` refused an earlier release's run of PySCF's open-shell FCIDUMP](chemistry-released-open-shell-fcidump-run-refused.md)
- [A run from determinants was judged by the ground state when they were not given again](chemistry-resumed-determinants-judged-by-ground-state.md)
- [`solve` could not store a run's damaged problem again](chemistry-solve-cannot-mend-its-problem.md)
- [`FciSolver` ignored `max_memory` and PySCF's argument names](chemistry-solver-differs-from-pyscf.md)
- [The survey of states passed over all symmetries but 32](chemistry-survey-stops-at-32-symmetries.md)
- [A sweep gave a singlet's run to the triplet of the same integrals](chemistry-sweep-gives-run-to-other-spin-state.md)
- [`train --warm-start` did not take the run's spin order](chemistry-warm-start-forgets-spin-order.md)
- [A warm start gave its spin order to a circuit of the other order](chemistry-warm-start-inherits-other-order.md)
- [Prose in an XYZ comment changed the unit or the charge](chemistry-xyz-prose-changed-values.md)
- [Cirq's `q(k)` acted on a named qubit in `evolve`, spectra and `transition`](cirq-named-qubit-of-a-state.md)
- [Connections without the secret took memory and descriptors without bound](client-K25-idle-connections.md)
- [The cache of compiled kernels ran code that another user had put there](client-K26-cache-runs-planted-code.md)
- [No computation started beside an old backport of a standard module](client-backport-shadows-stdlib.md)
- [`cluster down` reported success when the cluster had refused it](client-cluster-down-lies.md)
- [The processes that compile kernels outlived a killed command](client-compilers-outlive-command.md)
- [A connection answered with a matrix that was changed after an earlier call](client-connection-keeps-changed-matrix.md)
- [Ctrl-C during planning sometimes raised SystemError](client-ctrl-c-in-planning-systemerror.md)
- [A long `evaluate` started again every 30 s if standard error could not be written](client-dead-stderr-restarts-evaluate.md)
- [The error "the run has been deleted" hung a `multiprocessing.Pool`](client-deleted-run-error-hangs-pool.md)
- [A Connection kept an open file for each run that it had trained](client-descriptor-per-run.md)
- [Output to a closed pipe or a full disk gave exit code 120](client-exit-120-closed-output.md)
- [A worker that was forked while another thread was in a call hung for ever](client-fork-during-call-hangs.md)
- [Each fork waited two minutes while another thread was inside a long import](client-fork-waits-for-its-own-program.md)
- [A Connection's idle ranks made it refuse the next problem](client-idle-ranks-refuse-next-problem.md)
- [One process killed during a launch ended the run, blaming `ulimit -u`](client-killed-forker-refused-as-ulimit.md)
- [One trial outside an angle's domain ended a run for good](client-lbfgs-trial-ends-run.md)
- [A new ledger folder could be read by every user](client-ledger-folder-open-to-all.md)
- [A forked child ended its parent's offline connection](client-offline-child-ends-parents-etcd.md)
- [With a Connection, a local run went on after `on_step` raised, or after Ctrl-C](client-on-step-raises-run-goes-on.md)
- [A client used its last plan again on machines of another size](client-reused-a-plan-for-other-machines.md)
- [After Ctrl-C, `sweep` started a new private cluster and trained on](client-sweep-revives-after-ctrl-c.md)
- [A limit on threads gave a traceback and exit code 1](client-thread-limit-traceback.md)
- [An energy and a gradient asked at once broke that problem's gradients for good](client-threads-poison-plan.md)
- [Of two starts of one run at one moment, one hung and the other could not be stopped](client-two-starts-second-hangs.md)
- [ADAPT-VQE on a spin lattice kept its warm start's filling](clients-adapt-warm-start-keeps-old-filling.md)
- [Pauli terms that were cut, rounded or penalised were misjudged as unrestricted, or as restricted](clients-altered-terms-misjudged.md)
- [Beside a batch of states, a batch of matrices controlled on 0 was controlled on 1](clients-batch-of-states-loses-control-values.md)
- [A batch through MultiRZ or IQPEmbedding gave a wrong loss and gradient](clients-batch-through-multirz-expanded-twice.md)
- [A run from a CASSCF state was refused on another processor](clients-casscf-start-differs-by-processor.md)
- [A circuit's extra qubits were taken for orbitals of the molecule](clients-ci-matrix-counts-ancillas-as-orbitals.md)
- [`convert` trained PyTorch's fixed tensors, and failed on its trained ones](clients-convert-trains-fixed-torch-tensor.md)
- [Cut Pauli terms of unrestricted orbitals counted as restricted](clients-cut-unrestricted-terms-count-as-restricted.md)
- [Density matrices turned a bare circuit's spin correlations into those of orbitals](clients-density-matrices-change-correlations.md)
- [Determinants were put before a start that was written in other gates](clients-determinants-before-a-start-in-other-gates.md)
- [A file of determinants lost the function around a coefficient](clients-determinants-drop-numpy-function.md)
- [Determinants were put in front of a start that the circuit prepares itself](clients-determinants-put-before-another-start.md)
- [An interrupted evolution forgot its unsaved work](clients-evolution-restarts-its-save-clock.md)
- [A batch of coefficients in `qml.evolve`, and trained fractional powers, crashed](clients-exponentials-and-powers-crash.md)
- [`export` wrote the Hamiltonian with the penalties of training](clients-export-includes-automatic-penalty.md)
- [An FCIDUMP of over 31 orbitals could not be given an active space](clients-fcidump-over-31-orbitals-no-active-space.md)
- [Another library's optimizer raised `AttributeError`](clients-foreign-optimizer-attribute-error.md)
- [Under JAX, the product of a Hessian with a small vector was zero](clients-jax-hvp-small-tangent-is-zero.md)
- [One lost page made all rows of an evolution unreadable](clients-lost-page-hides-a-whole-evolution.md)
- [A killed `open_run` of a molecule could never go on](clients-open-run-lost-to-rounded-integrals.md)
- [Training a fidelity's run further ended a program of `open_run` for good](clients-open-run-stranded-by-its-target.md)
- [`overlap` refused one model at two couplings](clients-overlap-of-a-model-refused.md)
- [Names in a parameter file's comments were ignored if they had a unit, a capital or a remark](clients-params-comment-with-units-ignored.md)
- [A PennyLane `Molecule` with its own exponents got the standard basis](clients-pennylane-molecule-own-basis-ignored.md)
- [Two Qiskit angles that print alike got one value](clients-qiskit-angles-that-print-alike.md)
- [Qiskit's primitives read a gate after `run` had returned](clients-qiskit-job-reads-gate-late.md)
- [After Qiskit's `reverse_ops()`, a controlled circuit ran in its old order](clients-qiskit-reverse-ops-of-controlled-gate.md)
- [A Qiskit angle from a recurrence of 34 steps or more was refused as nested too deep](clients-qiskit-running-average-now-refused.md)
- [Under `OMP_PROC_BIND`, all ranks of a Python program shared one core](clients-ranks-share-one-core-under-openmp.md)
- [A run failed for good although its start had been computed again](clients-recomputed-source-called-deleted.md)
- [A replan that was refused for its ranks threw the saved vectors away](clients-refused-replan-drops-saved-vectors.md)
- [A refused replan destroyed an evolution's only state](clients-replan-destroys-an-evolved-state.md)
- [`open_run` could not replay a program that had left an angle's domain](clients-replay-breaks-after-a-refused-point.md)
- [With shots, an observable that is controlled on 0 was measured as if on 1](clients-sampled-open-controlled-observable.md)
- [A settings object that changed `history` to None, or a penalty to 0, was ignored](clients-settings-object-change-ignored.md)
- [A signal while a command's interpreter ended printed a traceback](clients-signal-at-exit-traceback.md)
- [Ctrl-C during an import printed a `TypeError`](clients-signal-in-an-import-traceback.md)
- [A lattice in small units had a wrong exact energy, and went on with another's run](clients-small-unit-lattice-wrong-exact-and-old-run.md)
- [Without device wires, a snapshot lacked the wires that are used later](clients-snapshot-lacks-later-wires.md)
- [`solve` of a spin lattice with another `down` returned the run of the old one](clients-solve-other-filling-gets-old-run.md)
- [A lattice with further sites got the run of the smaller one](clients-solve-other-site-count-old-answer.md)
- [`FciSolver.make_rdm2(reorder=False)` returned the reordered matrix](clients-solver-rdm2-ignores-reorder.md)
- [A spectrum's length became 300 when `steps` was left out](clients-spectrum-forgets-its-steps.md)
- [One call read a live run at two different steps](clients-start-and-target-at-two-steps.md)
- [`evolve` with another start returned the first start's state](clients-start-compared-without-phase.md)
- [A stopped `solve` submitted a search for the exact energy](clients-stopped-solve-starts-a-search.md)
- [`Superposition` and a sparse `StatePrep` failed under `jax.jit`](clients-superposition-crashes-under-jit.md)
- [A point that was added to a sweep took the first point's run](clients-sweep-added-point-takes-the-run.md)
- [A sweep reported a failed point at step 0](clients-sweep-failed-point-at-step-zero.md)
- [A sweep of some of its earlier points refused them](clients-sweep-of-fewer-points-refused.md)
- [A new point of a sweep failed on the run of a dropped one](clients-sweep-point-takes-a-dropped-name.md)
- [In OpenQASM, a `default` before the matching `case` won](clients-switch-default-before-case.md)
- [`BasisRotation` at the identity, and `FABLE` of equal entries, had wrong gradients](clients-templates-lose-gradient-at-zero-angles.md)
- [`train` did not store the spin order of a qubit operator](clients-train-forgets-spin-order.md)
- [`overlap` and `transition` took their two states from different steps of one run](clients-transition-mixes-two-steps.md)
- [Density matrices in unrestricted orbitals were summed over two different bases](clients-uhf-density-matrices-mix-two-bases.md)
- [An XYZ file "in atomic units" was read in ångström](clients-xyz-in-atomic-units-read-as-angstrom.md)
- [Nine jobs did not end at a load of 200 (K138)](cluster-K138-audit-on-starved-cores.md)
- [A started simulation was refused when its workers left (K145)](cluster-K145-started-simulation-refused.md)
- [A repeated drain or lift took effect twice after 256 others (K30)](cluster-K30-late-drain-applied-twice.md)
- [A tiny job measured the cores as a hundred times too slow](cluster-a-tiny-job-measured-slow-cores.md)
- [A run without `--ranks` stayed on one rank after its machines had returned](cluster-auto-ranks-never-grow-back.md)
- [On a cluster, a damaged run could be neither deleted nor mended by its command](cluster-damage-does-not-reach-the-client.md)
- [`cluster down` could kill a node that had just obeyed it](cluster-down-kills-a-node-that-obeyed.md)
- [`cluster down` left a node running whose agent was just being restarted](cluster-down-misses-a-restarting-agent.md)
- [`cluster down` left a cluster running whose coordinator was just being restarted](cluster-down-misses-a-restarting-coordinator.md)
- [`cluster down` exited 0 though it had told no node on another machine](cluster-down-succeeds-with-nobody-told.md)
- [Machines that were drained and withdrawn stayed in the lease for ever](cluster-drained-names-grow-the-lease.md)
- [A rank's death was missing from the history if the leader died with it](cluster-failure-beside-the-leaders-is-not-recorded.md)
- [A machine with a lasting defect finished a run in silence](cluster-lasting-defect-finishes-a-run.md)
- [`setup_s` could end a run whose set-up was only slow](cluster-setup-s-ends-work-that-gets-on.md)
- [A sound machine stayed in quarantine for its neighbour's fault](cluster-sound-end-of-a-link-stays-aside.md)
- [`cluster status --json` left runs out under a new leader](cluster-status-json-left-runs-out.md)
- [`cluster status` listed a search at step "27 of 1099511627776"](cluster-status-showed-an-endless-length.md)
- [`cluster up` ended nodes that waited for an operator](cluster-up-ends-waiting-nodes.md)
- [A command could ignore its first SIGTERM or Ctrl-C](command-ignores-first-signal.md)
- [A small angle written as w (f - f0) lost digits](compiler-bracket-multiplied-out.md)
- [A Hamiltonian's constant term under a control was compiled as an X rotation](compiler-controlled-identity-term.md)
- [Determinants did not replace X gates that follow a global phase](compiler-determinants-after-global-phase.md)
- [A long run of constant gates was called damaged](compiler-fused-run-called-damaged.md)
- [Amplitudes missed 1e-10 at 1,200 ordinary angles](compiler-global-phase-drifts.md)
- [A large factor on a parameter multiplied removed rounding in the gradient](compiler-large-factor-multiplies-removed-rounding.md)
- [A circuit that nearly conserves was made to conserve, with an error that grew without limit](compiler-leak-dropped-at-large-angle.md)
- [An old plan with a miscompiled constant term could pass the check for it](compiler-miscompiled-plan-passed-its-check.md)
- [A molecule's plan for 256 ranks could not be cut finer, and its test had been loosened](compiler-plan-for-256-ranks-cannot-be-cut-finer.md)
- [Tiny differences that rebuilding removes count against no budget](compiler-rebuilding-noise-uncounted.md)
- [A weighted sum with one very small weight was refused as not finite](compiler-tiny-weight-refused.md)
- [A node that compiled took more than the least memory that `plan` gives](compiling-outgrew-the-least-memory.md)
- [The gradient of qshard's `param_shift` of a variance was wrong](connectors-adjoint-of-squared-moment.md)
- [The gradient through a trained `BasisRotation` was zero](connectors-basis-rotation-gradient-zero.md)
- [With shots, the mean of a sum lost the axis of a batch of one](connectors-batch-of-one-loses-its-axis.md)
- [A Jacobian under `jax.jit` failed with a shot vector](connectors-compiled-jacobian-with-shot-vector.md)
- [A controlled circuit with a `PauliEvolutionGate` differed from Qiskit's](connectors-controlled-evolution-not-qiskits.md)
- [`convert` failed on `qml.allocate`](connectors-convert-crashes-on-allocate.md)
- [`convert` dropped the classical part of a transform](connectors-convert-drops-postprocessing.md)
- [`convert` froze an observable that depends on a parameter](connectors-convert-freezes-observable.md)
- [Editing a converted operator changed the QNode's later results](connectors-converted-operator-shares-cache.md)
- [Qiskit's primitives read their inputs after `run` had returned](connectors-estimator-reads-observable-late.md)
- [With a cache or `max_diff=2`, different exact measurements got one result](connectors-exact-measurements-merged.md)
- [Gradients were taken at inputs that had changed since the call](connectors-five-means-reread-inputs.md)
- [`FixedHamiltonian(op)` inside a QNode applied `op` as a gate](connectors-fixed-hamiltonian-applied-as-gate.md)
- [A child that was forked beside a busy PennyLane thread could hang for ever](connectors-fork-inherits-lock-of-tapes.md)
- [`EstimatorGradient` refused because of a parameter that was not asked for](connectors-gradient-refused-for-other-parameter.md)
- [Second derivatives were zero if the first circuit of a batch was fixed](connectors-hessian-judged-by-first-tape.md)
- [Second derivatives through `ctrl(adjoint(rotation))` were wrong](connectors-hessian-of-controlled-adjoint.md)
- [A Hessian came back as autograd's `ArrayBox`](connectors-hessian-returns-a-tracer.md)
- [The Hessian of a least-squares loss was zero at a good fit](connectors-hessian-zero-at-a-fit.md)
- [Qiskit's `initialize` on used qubits was inexact, or crashed](connectors-initialize-on-used-qubits-inexact.md)
- [`convert` froze a branch on a parameter](connectors-k5-convert-freezes-if.md)
- [A matrix that is unitary only at the point got a projected gradient](connectors-k6-projected-matrix-gradient.md)
- [The PennyLane device refused a `layout` if a wire was idle](connectors-layout-refused-with-idle-wires.md)
- [A second derivative by a weight outside the QNode was zero](connectors-mixed-second-derivative-is-zero.md)
- [An observable that was built once kept its first coefficients](connectors-observable-keeps-old-coefficient.md)
- [A whole power of `qml.evolve` ended in a `TypeError`](connectors-power-of-evolution-crashes.md)
- [A fractional power had one branch in a call and another in its gradient](connectors-root-of-gate-two-branches.md)
- [With shots, different measurements got one result](connectors-sampled-measurements-merged.md)
- [`jax.jvp` by parameter shifts gave 0 for tangents below 1e-8](connectors-small-jax-tangent-is-zero.md)
- [Under PyTorch, two kinds of first derivative were zero](connectors-torch-derivative-silently-zero.md)
- [PyTorch's second derivative of a variance that no trained gate reaches failed](connectors-torch-hessian-of-unreached-variance.md)
- [Under PyTorch, a trained `BlockEncode` or mid-circuit value had no gradient](connectors-torch-numbers-detached-by-pennylane.md)
- [Gradients by a prepared state's amplitudes lacked their part along the norm](connectors-trained-state-gradient.md)
- [Sampling a wide observable listed all its eigenvalues](connectors-wide-sampled-variance-takes-memory.md)
- [A device without `wires` dropped and reordered wires](connectors-wireless-device-loses-wires.md)
- [The copies of other runs took the room that a save needed](copies-of-other-runs-fill-the-disk-of-a-save.md)
- [A large sector crashed on several ranks if its forward sweep had no pass](core-empty-forward-sweep-crashes-placement.md)
- [Without `--ranks`, a plan with even storage got another plan's Hamiltonian](core-even-plan-gets-pair-passes.md)
- [psi was lent before its remap had ended](core-psi-is-lent-during-its-remap.md)
- [A run stays crowded, and short of spare memory, after its machine returns](crowded-run-stays-short-of-spare-memory.md)
- [An ordinary training with products of parameters ended and asked for `--replan`](curved-training-ends-for-replan.md)
- [A shell that two decimals had split was cut in silence](cut-shell-with-two-decimals.md)
- [Damage to a placement was taken for another release](damage-taken-for-another-release.md)
- [Density matrices of evolved states were wrong](density-matrices-of-evolved-states.md)
- [A state made from another forgot its spin order](derived-state-forgets-spin-order.md)
- [A state made from another forgot that its orbitals are unrestricted](derived-state-forgets-unrestricted-orbitals.md)
- [A state that was made from another forgot its orbitals](derived-states-forgot-their-orbitals.md)
- [Spin couplings, and digits from the left, gave other starts](determinants-of-other-programs.md)
- [Results that an audit had found wrong were still handed out](doubted-answers-are-passed-on.md)
- [A residue that the compiler dropped could move an energy by more than 1e-10](dropped-residue-times-a-large-spread.md)
- [Each run whose folder was out of use cost `cluster clear` or a scrape a minute](each-unusable-folder-cost-a-minute.md)
- [A backup from just after a cluster's first run passed for an empty ledger](early-backup-of-etcd-passed-for-empty.md)
- [A circuit whose gates cancel could not act on a stored start](empty-circuit-on-a-stored-start.md)
- [The test of 20,000 steps failed on its limit for the disk](endurance-test-counted-one-copy.md)
- [An etcd member that aborted on its damaged database was restarted for ever](etcd-damaged-member-restarts-for-ever.md)
- [`cluster down` on a restarting coordinator's own machine left the workers running](etcd-down-on-coordinators-machine-leaves-workers.md)
- [`cluster down` did not wait for a coordinator that died while it was called](etcd-down-skips-wait-after-reset.md)
- [All etcd members defragmented at once, and the ledger stood still](etcd-members-defragment-together.md)
- [`--offline` counted a copy of a damaged database as a second vote](etcd-offline-believes-rejected-copy.md)
- [A sound member gave up its database for a damaged one and its copy](etcd-returning-member-copies-damage.md)
- [Beside a member that hung, an empty one needed up to four tries to join the survivor](etcd-revived-member-needs-several-tries.md)
- [The manual's way out of a dispute failed beside a rejected copy](etcd-way-out-of-dispute-fails-beside-rejected-copy.md)
- [`exact` gave a rough hint of a lower spin, and mixed the spins of one level](exact-K120-mixed-spins-and-a-rough-hint.md)
- [`exact` gave the triplet of H2 for an operator in blocked spin order](exact-blocked-operator-gives-the-triplet.md)
- [`exact` answered for the old operator after small terms were added](exact-changed-hamiltonian-old-answer.md)
- [`exact` damped a state out of its start, or left out its symmetry](exact-damped-or-left-out-a-state.md)
- [Distant atoms lost some of their Σ and Δ states](exact-dissociated-linear-irrep-skips-states.md)
- [The exact energy used a point group that the orbitals had left](exact-energy-in-a-point-group-that-the-orbitals-left.md)
- [The command's own full CI ended on a mixture of close states](exact-energy-of-the-client-too-loose.md)
- [With nearly cylindrical orbitals, an exact energy was no eigenvalue](exact-energy-with-nearly-cylindrical-orbitals.md)
- [A repeated `exact` ignored another `--warm-start`](exact-ignored-another-warm-start.md)
- [`exact` in two vectors did not check its state's spin or angular momentum](exact-in-two-vectors-checked-no-spin.md)
- [A model in meV had "no singlet"](exact-large-units-no-singlet.md)
- [`exact` ended on a mixture of nearly equal states](exact-mixed-nearly-equal-states.md)
- [An energy that was no eigenvalue had a residual of 2e-16](exact-nearly-symmetric-false-residual.md)
- [A search committed nothing while machines kept losing their disks](exact-never-advances-under-lost-disks.md)
- [A penalty hid a part of another spin from the residual of `exact`](exact-penalty-hides-another-spin.md)
- [`exact` skipped a state that its poor guesses lacked](exact-poor-guesses-skipped-a-state.md)
- [An unfinished search's upper bound lay 331 mHa too low](exact-quick-estimate-of-another-spin.md)
- [`exact` refused a CAS object with several roots](exact-refuses-averaged-cas.md)
- [`exact` refused the operators of OpenFermion and ffsim](exact-refuses-foreign-operators.md)
- [The result of `exact` named its run by a relative path](exact-result-names-a-relative-run.md)
- [A state of `exact` could not be read while its machine was set aside or restarting](exact-state-unread-beside-its-machine.md)
- [A symmetry that got no guess was left out of a search](exact-symmetry-without-a-guess-left-out.md)
- [A tolerance below rounding was missed in silence](exact-tolerance-below-rounding.md)
- [`exact` trusted its guesses, and skipped ground states](exact-trusted-its-guesses.md)
- [`exact` did not test new machines, and unseen damage stopped it](exact-untested-machines.md)
- [The variance of an exact state was a bound](exact-variance-is-not-measured.md)
- [A very weak field stalled a search](exact-weak-field-stalls.md)
- [Damage to the state while `analyze` measured it went unnoticed](exchange-analyze-measures-unchecked.md)
- [Damage during a Hamiltonian's change of basis was taken for the state](exchange-change-of-basis-unchecked.md)
- [Without encryption, chunks that changed places between links passed their checksums](exchange-crossed-links-pass-checksum.md)
- [A shard that was damaged while it was saved was committed and returned](exchange-damaged-checkpoint-committed.md)
- [A step was committed although one rank's parameters, moments or weights were damaged](exchange-damaged-parameter-committed.md)
- [A full disk was kept full by qshard's own uncommitted shard files](exchange-full-disk-keeps-attempt.md)
- [A node's hung disk held up the retry for `setup_s`](exchange-hung-disk-holds-the-retry.md)
- [A repeated `export` made private files readable](export-again-opened-private-files.md)
- [`export` on a full disk left a cut file](export-on-a-full-disk-cut-a-file.md)
- [An exported run over spinors got a wrong S²](exported-spinors-get-a-spin.md)
- [The flows that a slow pair is given made a sound link look slow](extra-flows-made-a-link-look-slow.md)
- [The search for a faulty machine kept it, and set the sound ones aside](fault-search-keeps-the-faulty-machine.md)
- [A faulty machine that joined an evolution or spectrum replaced its sound state](faulty-newcomer-replaces-sound-state.md)
- [With very few descriptors, commands showed tracebacks and the wrong exit code](few-descriptors-gave-tracebacks.md)
- [Files that were written side by side could take the last of a disk](files-written-side-by-side-take-the-last-of-a-disk.md)
- [The final figures of `solve` depended on the ranks that the run ended on](final-figures-depended-on-the-last-ranks.md)
- [On three ranks of a plan for four, the first machine is set aside for a slow link](first-of-three-ranks-judged-slow.md)
- [Two arguments ended in other libraries' errors](foreign-errors-for-two-arguments.md)
- [`--frequencies` lost the end of a long range](frequencies-cut-at-a-million.md)
- [The client's full CI skipped a degenerate state](full-ci-of-the-client-skipped-a-degenerate-state.md)
- [The client's full CI failed, or lost digits, for linear molecules with a deep core](full-ci-of-the-client-with-a-deep-core.md)
- [A full shard folder failed a run](full-shard-folder-failed-a-run.md)
- [The nuclear gradient of a run of 0.4.0 left out point charges](gradient-of-an-old-run-dropped-charges.md)
- [The stated bound of several starts could pass the grid's budget](grid-bound-of-several-starts.md)
- [With a grid, L-BFGS did not reach a tight tolerance](grid-noise-stops-line-search.md)
- [With a grid, a Hamiltonian of 1e-295 was taken for damaged memory](grid-step-too-fine.md)
- [A simulation that was given half storage could not resume](half-storage-simulation-not-resumed.md)
- [Ranks with half storage took more memory than was forecast](half-storage-tables-not-counted.md)
- [A handover was missing from the history after a change of leader](handover-missing-from-history.md)
- [A heartbeat overtook a machine's report, and a sound link was blamed](heartbeat-overtakes-a-late-report.md)
- [Nearly cylindrical orbitals gave a Δ state for Σ, and moved close levels](higher-states-with-nearly-cylindrical-orbitals.md)
- [Calls to a name whose lookup hangs took every thread](hung-lookup-takes-every-thread.md)
- [A Hubbard model's warm start in the other spin order was refused](hva-warm-start-in-the-other-order.md)
- [Imaginary time let rounding grow into a lower state, in silence](imaginary-time-grows-rounding.md)
- [`cluster import` called a damaged run copied](import-calls-a-damaged-run-copied.md)
- [`cluster import` drained the nodes of the running cluster](import-drains-nodes.md)
- [An import dropped the plan before an ADAPT run's last growth](import-dropped-the-plan-before-a-growth.md)
- [`cluster import` left out the last steps in silence](import-drops-last-steps-in-silence.md)
- [An import replaced a finished search by one without its states](import-drops-stored-states.md)
- [`cluster import` wrote into an empty mount point](import-into-an-empty-mount-point.md)
- [An import never won against a quick run](import-loses-race-with-run.md)
- [`cluster import` started a run that it had left alone](import-restarts-a-run-that-it-leaves-alone.md)
- [The etcd that applies an old log could take a private cluster's port](import-took-a-private-clusters-port.md)
- [Sampled indices would have been rounded above 53 qubits](indices-were-rounded-as-doubles.md)
- [A simulation that a new leader inherited got a wrong state, or came back unasked](inherited-simulations.md)
- [An inlined kernel could lose a load or a store](inlined-access-lost-at-index-zero.md)
- [A smaller space of PySCF's FCIDUMP passed over `ISYM=1`](inputs-K127-isym-of-smaller-space.md)
- [`jax.grad` of a `BasisRotation` is wrong at a zero pivot that is no entry](inputs-basis-rotation-wrong-gradient-at-hidden-pivots.md)
- [Under `jax.jit`, a real `BasisRotation` has a wrong value](inputs-basis-rotation-wrong-value-under-jit.md)
- [One flipped bit in OpenFermion's binary file crashed Python](inputs-binary-operator-segfault.md)
- [Strengths under the name `bond` were skipped](inputs-bond-column-taken-for-index.md)
- [A commented header of bonds was ignored](inputs-bond-commented-header-ignored.md)
- [The bond behind a label was lost](inputs-bond-on-label-line-dropped.md)
- [pandas' numbered header became a bond](inputs-bond-pandas-header-becomes-bond.md)
- [Titles above bonds were refused](inputs-bond-titles-refused.md)
- [A bracket that had wrapped to the next line was added instead of multiplied](inputs-bracket-on-next-line-becomes-a-term.md)
- [Some inputs were changed or passed over in silence](inputs-changed-in-silence.md)
- [Cirq's operator measured other qubits of Cirq's export](inputs-cirq-renumbers-on-export.md)
- [An operator that was cut short was computed, though its title counted its terms](inputs-cut-operator-with-count-accepted.md)
- [A damaged `.npy` or `.npz` ended in a traceback](inputs-damaged-numpy-file-traceback.md)
- [A spreadsheet's error cell removed its row](inputs-determinant-error-cell-dropped.md)
- [Weights of determinants were read as amplitudes](inputs-determinant-weights-as-amplitudes.md)
- [The XYZ comment `E = -7.88 (a.u.)` put the positions in bohr](inputs-energy-in-atomic-units-put-xyz-in-bohr.md)
- [Sorted ROHF orbitals were said not to be Hartree-Fock's](inputs-fcidump-rohf-called-not-hartree-fock.md)
- [Shots passed over a circuit's final measurements](inputs-final-measurements-passed-over.md)
- [A first determinant with a remark was still dropped as a title](inputs-first-determinant-with-remark-dropped.md)
- [`angle[n]`, `uint[n]` and `bit[n]` lost their width in `/` and `<<`](inputs-fixed-width-arithmetic.md)
- [A product that went on with a bracket in the next line was split into two terms](inputs-formula-wrapped-before-bracket-split.md)
- [An FCIDUMP with an integral below 1e-99 was refused](inputs-fortran-exponent-without-e.md)
- [The limit on gates was not kept when a repeat count was an argument](inputs-gate-limit-passed-by-pow.md)
- [`--params` refused qshard's own status](inputs-hashes-taken-for-mentions.md)
- [A table's header of names was dropped, and its values went to other inputs](inputs-header-names-ignored.md)
- [Real and imaginary parts of determinants were swapped if `imag` came first](inputs-imaginary-column-first.md)
- [An included file's `OPENQASM 2.0;` changed the version of the whole program](inputs-include-changes-version.md)
- [A column of qubits hid the index of a JSON layout](inputs-json-column-hid-the-index.md)
- [An operator saved as a Python dictionary took 45 times its size in memory](inputs-k22-literal-takes-all-memory.md)
- [A bit that was measured or assigned through a `let` kept its old value](inputs-measured-bit-through-alias.md)
- [A `MolecularData` with a geometry of text and stated electrons ended in a TypeError](inputs-moleculardata-of-text-crashed.md)
- [Parameters by name were refused if an array was called `params`, or was printed in a dictionary](inputs-named-arrays-refused.md)
- [Qiskit Nature's constant term, and PennyLane's tensors, were refused](inputs-nature-constant-refused.md)
- [A compressed `.npz` was unpacked whole, whatever its size](inputs-npz-ignores-size-limit.md)
- [`np.cos(0.3)` was read as 0.3](inputs-numpy-function-dropped.md)
- [A comment on the NV centre was taken for a spreadsheet's error](inputs-nv-comment-taken-for-an-error.md)
- [Degrees beside JSON parameters went unnoticed](inputs-params-json-degrees-unnoticed.md)
- [Names beside JSON parameters were ignored](inputs-params-json-names-ignored.md)
- [A reversed controlled gate that was controlled again, or renamed, still ran in its old order](inputs-qiskit-control-of-reversed-controlled-gate.md)
- [A deep Qiskit angle with large offsets was multiplied out, and lost digits](inputs-qiskit-deep-angle-multiplied-out.md)
- [With shots, an open control inside `exp` or an overlapping sum is measured as closed](inputs-sampled-open-control-inside-sum-or-exp.md)
- [`NELEC=3,1` was read as 3, and positions in `a0` as ångström](inputs-second-count-and-a0-ignored.md)
- [A pandas Series of named values was bound by position](inputs-series-names-ignored.md)
- [A model in small units was called converged far above its ground state](inputs-small-units-fcisolver-and-fcidump-converged.md)
- [Files that the last release read rightly were refused](inputs-sound-files-refused.md)
- [`start_from` took minutes for a 20-qubit state](inputs-start-from-is-slow.md)
- [Tables with one reading were refused](inputs-tables-with-one-reading-refused.md)
- [A `get_hcore` without arguments, and an XYZ comment with an origin, were refused](inputs-two-small-refusals.md)
- [A parameter file's `# unit=tau` was passed over](inputs-unknown-unit-key-passed-over.md)
- [A URL, or a path with `~`, became a folder of that name](inputs-url-or-tilde-becomes-a-folder.md)
- [Two whole-number parameters in a CSV row were refused](inputs-whole-parameters-between-commas-refused.md)
- [`write_qasm` wrote another circuit than `evaluate` computed](inputs-writers-skip-the-check.md)
- [An XYZ file in ångström was read in bohr if its comment gave another length in bohr](inputs-xyz-angstrom-file-now-read-as-bohr.md)
- [ASE's charges and magnetic moments were dropped](inputs-xyz-ase-charges-dropped.md)
- [A key in a sentence of an XYZ comment was obeyed, unless a listed word stood near it](inputs-xyz-key-in-a-sentence.md)
- [A plain installation could not run the demo](install-plain-needs-scipy.md)
- [A job that had left its zone stayed across two](job-stayed-across-zones.md)
- [A metal with k-points got other electrons](k-points-metal-gets-extra-electrons.md)
- [PySCF's padding of a dependent basis became orbitals](k-points-padding-becomes-orbitals.md)
- [The last leg's kept state spoilt a sector's finer splits](kept-last-leg-spoilt-finer-splits.md)
- [A process that outlived an upgrade could store old code under the new sources' key](kernel-cache-filled-by-an-old-process.md)
- [Compiled code stayed in use after an edit to a module that it imports](kernel-cache-misses-imported-modules.md)
- [A repeated `solve` answered for its stored integrals, determinants or circuit](known-K123-finite-difference-is-zero.md)
- [An unmounted shard folder took amplitudes in silence (K201)](known-K201-unmounted-shard-folder.md)
- [One run that went back inside a store was not noticed (K203)](known-K203-one-run-put-back-in-a-store.md)
- [Empty disks began an empty ledger if the cluster file lacked a guard (K204)](known-K204-empty-disks-found-a-ledger.md)
- [A run could not go on once its stored start was moved or deleted](known-K207-moved-start-strands-a-run.md)
- [A repeated `solve` answered for the stored integrals](known-K226-solve-answers-for-stored-integrals.md)
- [Readers of a lost state shut each other out](known-K235-two-readers-repair-one-state.md)
- [A state with ancillas kept its sites under a larger model](larger-model-keeps-old-sites.md)
- [A handover was blamed for a stall that had begun before it](late-handover-blamed-for-a-stall.md)
- [A command whose run was swapped for a backup could end without an error, or go on in the backup](late-watcher-was-told-of-a-backup.md)
- [The latest copy of a store was refused with advice to put it there](latest-store-refused-without-a-way-out.md)
- [`delete` held up other runs' commands while it waited for a hung node](leader-delete-waits-for-hung-writer-under-lock.md)
- [A displaced run kept the search for a faulty machine, so the next run failed](leader-displaced-run-keeps-fault-search.md)
- [Commands on a run that the nodes may not read waited 10 minutes, and `cluster clear` stopped nothing](leader-forbidden-run-holds-commands.md)
- [A hung shard mount on an idle worker slowed every run of an etcd cluster](leader-hung-mount-uses-up-agent-threads.md)
- [After a purge of its shard folder, a cluster never took its lock again](leader-remade-shard-folder-loses-lock.md)
- [A `resume` with new options that a process limit refused had stored them](leader-resume-refused-by-limit-changes-run.md)
- [A shard folder that was slow to list was called hung](leader-slow-listing-called-hung.md)
- [`cluster status --wait-for` outlasted its `--timeout` by minutes](leader-wait-for-outlasts-its-timeout.md)
- [A cancelled `resume --ranks` took effect after a later `stop`](leader-waiting-resume-undoes-later-stop.md)
- [Two etcd members started without the third, though one had been rolled back](ledger-K1-rollback-unnoticed.md)
- [A firewall that rejects packets made a running etcd member look stopped](ledger-K2-rejecting-firewall.md)
- [One flipped bit in a run's plan or problem ended its bit-identical life](ledger-K3-one-copy-of-plan.md)
- [A generation that never had a quorum outranked the logs that had gone on](ledger-abandoned-generation-wins.md)
- [An etcd that aborted while another member was away stopped the ledger](ledger-aborted-member-waits-for-the-missing.md)
- [A coordinator led the old ledger again after its alarm](ledger-alarmed-coordinator-leads-again.md)
- [Workers' fresh calls pile up at a paused coordinator](ledger-calls-pile-up-at-a-paused-coordinator.md)
- [The manual said that a connected worker follows other coordinators](ledger-connected-worker-refuses-new-members.md)
- [A coordinator led a restored copy of a site's etcd](ledger-copy-of-site-etcd-is-led.md)
- [A power cut while etcd grew from one member stopped it for good](ledger-crash-while-growing-wedges-etcd.md)
- [A folder ledger's leader that lost only the network handed over late, and recorded a false loss](ledger-cut-off-folder-leader-hands-over-late.md)
- [A damaged etcd database was copied to the members that replaced the others](ledger-damage-spreads-to-new-members.md)
- [`delete` leaves amplitudes if the cluster files differ in `data_folder`](ledger-data-folder-in-mark-keeps-shards.md)
- [A dead coordinator's objection kept a new one from leading the right ledger](ledger-dead-coordinators-objection-stays.md)
- [A deleted fork kept the later steps of a live run out of an import](ledger-deleted-fork-bars-its-live-original.md)
- [A deleted fork came back running](ledger-deleted-fork-returns-running.md)
- [A deleted run came back, and went on](ledger-deleted-run-returns.md)
- [An earlier folder made a member with a damaged log count as sound](ledger-earlier-folder-speaks-for-damaged-log.md)
- [A bad sector under an old entry, a page or the plan stopped a run, or a whole cluster](ledger-eio-is-not-damage.md)
- [Coordinators on empty folders found an empty ledger](ledger-empty-folders-found-a-ledger.md)
- [A read-only disk held up every cold start](ledger-failed-disk-blocks-founding.md)
- [Growing etcd stopped it for good if the first newcomer failed to start](ledger-failed-growth-wedges-etcd-for-good.md)
- [A site's etcd was read through its first endpoint, though that led to a restored copy](ledger-first-endpoint-of-site-etcd-is-believed.md)
- [A flipped applied index made a lagging copy the newest](ledger-flipped-applied-index.md)
- [A flipped key brought a deleted run back under a new name](ledger-flipped-key-names-a-deleted-run.md)
- [A flipped bit in a marker made etcd's cold start wait for an operator](ledger-flipped-marker-stops-a-cold-start.md)
- [One flipped bit in a position kept an intact cluster from starting](ledger-flipped-term-blocks-start.md)
- [A folder or a site's etcd that went back raised no alarm](ledger-folder-rollback-unnoticed.md)
- [A waiting member of another ledger made the sound ones stop](ledger-foreign-member-stops-sound-quorum.md)
- [A worker that had served another cluster under 0.3.0 would stop a sound one](ledger-foreign-old-position-stops-a-cluster.md)
- [A plan that was found in place was not synced](ledger-found-blob-not-synced.md)
- [Coordinators that were short of processor time took over a minute to found a ledger](ledger-founding-starves-itself.md)
- [A member that had just been sent a damaged database voted with it](ledger-fresh-copy-votes-in-reads.md)
- [A ledger folder that had filled under 0.4.0 got no leader](ledger-full-folder-of-0.4.0-is-not-led.md)
- [A lock file on a hung mount kept an agent from ending](ledger-hung-lock-file-blocks-agent.md)
- [A ledger got a new identity if its first generation ended within a second](ledger-identity-changed-after-a-short-first-generation.md)
- [Idle nodes deposed a leader after a brief cut, and a long request began again](ledger-idle-nodes-depose-leader-of-long-request.md)
- [A flipped applied index was believed after a member was sent a database](ledger-index-believed-after-a-copy.md)
- [An interrupted copy made a later start erase every run](ledger-interrupted-copy-erases-ledger.md)
- [Each interrupted cold start left one more copy of the ledger](ledger-interrupted-imports-pile-up.md)
- [A label vouched for an import that a damaged log had lost](ledger-label-vouches-for-lost-import.md)
- [A healthy run with large entries was called damaged](ledger-large-entry-called-damaged.md)
- [A late request erased runs during a cold start](ledger-late-request-erases-import.md)
- [A lone coordinator confirmed steps on an empty mount point](ledger-lone-coordinator-leads-empty-folder.md)
- [A flipped applied index made a lone member skip confirmed steps](ledger-lone-member-skips-entries.md)
- [After a power cut, a snapshot from before etcd grew led alone, and then displaced the real ledger](ledger-lone-snapshot-displaced-the-grown-ledger.md)
- [A machine that returns from a snapshot of its lone time, with its cluster file, leads beside the real cluster](ledger-lone-snapshot-with-its-cluster-file-leads.md)
- [One flipped bit on the member that was ahead outvoted two sound members](ledger-longest-log-outvotes-majority.md)
- [A lost page of notices hid a `--replan`, and the run then blamed a CPU](ledger-lost-page-hides-replan.md)
- [A member that is restored with its memory can overtake its witnesses](ledger-memory-snapshot-overtakes-witness.md)
- [A returning folder was removed before its runs were safe](ledger-mending-folder-removed-too-soon.md)
- [A waiting member went on reporting a folder that had been moved away](ledger-moved-away-folder-still-reported.md)
- [A new member never joined a large ledger while runs trained](ledger-new-member-never-joins-while-runs-train.md)
- [The folders above a member's log were not synced](ledger-node-folders-not-synced.md)
- [`--offline` believed one damaged member, and called it complete](ledger-offline-believes-one-damaged-member.md)
- [`--offline` took the folders of removed members for those of missing ones](ledger-offline-counts-removed-members.md)
- [`--offline` could not read an intact database beside a damaged old log](ledger-offline-fails-on-damaged-old-log.md)
- [`--offline` heeded a witness that `sole-survivor` had silenced](ledger-offline-heeds-a-silenced-witness.md)
- [`--offline` crashed for a user who may not enter the nodes' folders](ledger-offline-needs-the-node-folders.md)
- [`--offline` gave the old steps of a restored ledger folder](ledger-offline-serves-a-restored-folder.md)
- [Releases of etcd that do not work were accepted](ledger-old-etcd-is-accepted.md)
- [An old `sole-survivor` silenced later witnesses](ledger-old-override-silences-later-witnesses.md)
- [The `cluster import` of 0.4.0 starts a deleted run on an upgraded cluster](ledger-old-release-imports-deleted-run.md)
- [One start of 0.3.0 on an upgraded cluster raised a false alarm](ledger-old-release-relabels-folders.md)
- [One flipped bit on one member made every read fail with a KeyError](ledger-one-bit-keyerror-stops-cluster.md)
- [One flipped bit on one of three etcd members turned the ledger back](ledger-one-bit-turns-ledger-back.md)
- [One damaged copy was imported alone, in place of two sound ones](ledger-one-damaged-copy-imported-alone.md)
- [One etcd member hid a page of history, or a run's plan](ledger-one-member-hides-object.md)
- [One run's folder that is put back alone raises no alarm](ledger-one-run-rolled-back-alone.md)
- [The check of an import blocked every cold start](ledger-read-back-blocks-every-cold-start.md)
- [One read error gave a ledger folder a new identity](ledger-read-error-changes-identity.md)
- [A failed ext4 showed a step that was not on the disk](ledger-read-only-disk-shows-unsaved-step.md)
- [A rebooted etcd member started from an old or empty disk before the workers could testify](ledger-rebooted-member-started-before-workers-testified.md)
- [A lone member that reboots from a snapshot starts before a client can testify](ledger-rebooted-member-starts-before-a-client-testifies.md)
- [Lookups of a dead coordinator's name hold up a small worker's record](ledger-redials-starve-a-small-workers-record.md)
- [A replacement coordinator led a ledger that the other two rejected](ledger-replaced-coordinator-leads-wrong-site-etcd.md)
- [Replaced entries lent their term to those that replaced them](ledger-replaced-entries-lend-their-term.md)
- [A replaced host stayed a member of etcd, so one more loss stopped the ledger](ledger-replaced-host-stays-a-member.md)
- [Deleted runs returned when the right folders came back in turn](ledger-right-folders-revive-deleted-runs.md)
- [A member that was rolled back to when it was alone passed for the quorum](ledger-rolled-back-lone-member-takes-over.md)
- [`delete` left what a cluster's run had saved as a folder](ledger-run-resumed-as-folder-leaves-shards.md)
- [A ledger without runs turned upgraded nodes away](ledger-runless-ledger-shuts-out-nodes.md)
- [A snapshot of 0.4.0 without runs raises no alarm](ledger-runless-snapshot-from-before-upgrade.md)
- [Coordinators that run while a site's etcd is restored wait for the old one](ledger-running-standby-stays-with-lost-etcd.md)
- [A growth that is undone by a restore, and made again, discards the steps since the restore](ledger-second-growth-onto-old-folders.md)
- [Asking every endpoint of a site's etcd chose a dead one, and met typing mistakes](ledger-site-endpoint-probe-regressions.md)
- [Restarted coordinators led a snapshot of a site's etcd](ledger-site-etcd-identity-forgotten-at-restart.md)
- [A site's etcd without its gateway gave only "404 page not found"](ledger-site-etcd-without-gateway.md)
- [A slow ledger folder answered nobody](ledger-slow-folder-answers-nobody.md)
- [A snapshot from before the upgrade raised no alarm](ledger-snapshot-from-before-upgrade.md)
- [A lone member with a damaged log asked for a file that did nothing](ledger-sole-survivor-ignored-after-damaged-log.md)
- [`sole-survivor` gave no quorum if a start took over 30 s](ledger-sole-survivor-lapses-before-revival.md)
- [A sound copy that returned after a damaged one was not read](ledger-sound-copy-returns-unread.md)
- [A cold start after a deletion copied every folder](ledger-start-after-deletion-copies-folders.md)
- [Nodes on one host that started in another order never formed a quorum](ledger-start-order-swaps-members.md)
- [Five members that were starved of processor time founded no generation](ledger-starved-members-found-no-generation.md)
- [`cluster status` called the ledger healthy while a member held nothing](ledger-status-healthy-with-empty-member.md)
- [A moment without threads ended a node's etcd supervisor for good](ledger-supervisor-dies-node-lives.md)
- [One member that its peers could not reach kept the other two from a quorum](ledger-third-member-never-tries.md)
- [A torn last write needed an operator](ledger-torn-write-needs-operator.md)
- [Two replacement coordinators led another ledger than the third had](ledger-two-new-coordinators-lead-another-ledger.md)
- [Going back to five members after a shrink can be taken for a split, and waits](ledger-undone-shrink-is-taken-for-a-split.md)
- [The next generation forgot which folders had not been read whole](ledger-unread-folder-forgotten-by-next-generation.md)
- [A member whose log gave a read error never joined anew](ledger-unreadable-log-member-never-rejoins.md)
- [A ledger that was founded by mistake went on stopping the real one](ledger-unwanted-ledger-stays-a-witness.md)
- [A ledger folder lost a detached run's steps with no alarm](ledger-unwatched-steps-raise-no-alarm.md)
- [A position that could not be written turned the alarm off](ledger-unwritable-position-silences-the-alarm.md)
- [After an upgrade, three sound etcd members waited for an operator](ledger-upgrade-waits-for-old-copy.md)
- [An upgraded cluster in which a host had been replaced could fail to start](ledger-upgraded-cluster-with-old-member-never-starts.md)
- [A waiting member with a damaged log filled its disk with copies](ledger-waiting-member-fills-disk-with-copies.md)
- [A worker's record could lag behind a reported step](ledger-workers-record-lags-a-report.md)
- [One zeroed block in a member's log lost confirmed steps](ledger-zeroed-block-loses-steps.md)
- [A run that lent psi was refused on smaller machines](lent-psi-needed-spare-memory.md)
- [Lent psi failed on one machine with some rank counts](lent-psi-ran-twice-on-overflow-ranks.md)
- [An evolution saved one time too late](limits-long-stretch-is-not-saved.md)
- [A stretch of an evolution took time in the square of its length](limits-long-stretch-is-quadratic.md)
- [A spectrum's many operators blocked the leader for longer at each one](limits-spectrum-steps-grow-cubically.md)
- [A loaded molecule followed later changes to its `Mole`](loaded-molecule-reads-mole-late.md)
- [A file that no machine could take stayed alone in silence](lone-file-beside-leaving-machines-was-not-announced.md)
- [The sound successor of a faulty lone machine was set aside](lone-successor-is-set-aside.md)
- [The means of a long evolution drifted beyond 1e-10](long-evolution-drifts.md)
- [An evolution's means drifted with the number of its rows](many-rows-drift.md)
- [The metric of two steep angles lost a residue that it multiplies](metric-of-steep-angles.md)
- [`metrics --port` answered 500 while the cluster file was missing](metrics-failed-without-the-cluster-file.md)
- [A shard file that was removed went unnamed, if it had a copy](missing-copy-is-not-named.md)
- [A missing Hamiltonian became H = 0](missing-hamiltonian-becomes-zero.md)
- [One slope that was no number turned off the check of a trained matrix](nan-slope-hides-a-drifting-matrix.md)
- [The natural gradient took all its 100 products for 11 parameters](natural-gradient-spent-every-product.md)
- [A new leader started a drain's notice again](new-leader-restarts-a-drains-notice.md)
- [A node on crowded cores could miss its SIGTERM](notice-lost-in-a-timeout.md)
- [A given mean field could spoil the nuclear gradient](nuclear-gradient-of-a-given-mean-field.md)
- [The nuclear gradient could be that of another energy](nuclear-gradient-of-another-energy.md)
- [`rz(3 f - g)` lost digits at large parameters](numbers-plain-sum-divided-by-first-weight.md)
- [`--offline` could not read a write-protected backup, and left its copy behind](offline-failed-on-a-write-protected-backup.md)
- [After a restore, `--offline` read the node folder that had been set aside](offline-read-the-folder-set-aside-at-a-restore.md)
- [After a restore undid a growth, `--offline` read the abandoned members](offline-read-the-members-of-an-undone-growth.md)
- [`--offline` refuses a write-protected node folder that has an older backup beside it](offline-refuses-a-protected-folder-beside-its-backup.md)
- [`--offline` refuses a data folder that still has a replaced member's folder](offline-refuses-after-a-plain-replacement.md)
- [A run of 0.5.0 with angles that are not linear could not go on](old-curved-run-refused.md)
- [A program of `open_run` could skip its last audit, or not hear that it failed](open-run-loses-its-last-audit.md)
- [`open_run` took a copy of its target for the target](open-run-takes-a-copy-for-its-target.md)
- [`cluster clear` left out a queued run whose disk reported errors](operator-clear-misses-run-with-passing-eio.md)
- [`cluster down` ended another cluster's node](operator-cluster-down-kills-other-cluster.md)
- [`cluster down` of a copy ended the original](operator-copy-of-live-cluster-kills-original.md)
- [An interrupted `delete` of a run of format 1 or 2 could not be repeated](operator-delete-of-old-run-cannot-be-finished.md)
- [`cluster down` left a worker running that only the first coordinator could not hear](operator-down-misses-worker-cut-from-a-standby.md)
- [`cluster down` took 104 s and failed beside a name whose lookup hung](operator-down-waits-for-hung-lookups.md)
- [`cluster drain` returned before the machine's saved files were copied](operator-drain-returns-before-copies.md)
- [Coordinators that were once started on empty folders wiped the real disks](operator-empty-start-destroys-etcd-ledger.md)
- [Nodes on one host that started in another order never formed a quorum](operator-etcd-nodes-started-in-other-order-never-lead.md)
- [A cluster's search, read as a directory, was said to have lost its files](operator-exact-as-directory-called-missing.md)
- [`export` wrote the Hamiltonian of one step beside the parameters of another](operator-export-mixes-steps.md)
- [A hung mount on the first node by name held up every `stop` for 30 s](operator-first-named-hung-node-holds-commands.md)
- [On a full disk, `delete` could not remove the run that filled it](operator-full-folder-ledger-cannot-delete.md)
- [4f6ec22 accepted a newer ADAPT-VQE run, and changed its end](operator-going-back-changes-adapt-run.md)
- [A backup by hard links kept standbys from taking over](operator-hardlink-backup-disables-failover.md)
- [One node's hung shard mount kept every run with stored amplitudes from being resumed](operator-hung-drained-node-blocks-resume.md)
- [`cluster import` replaced intact answers by a gap](operator-import-loses-answers.md)
- [`cluster import` omitted a run whose folder was missing](operator-import-omits-a-lost-run.md)
- [`cluster import` dropped confirmed steps in silence](operator-import-skips-damaged-step.md)
- [`cluster import` stranded the runs that start from an imported run](operator-import-strands-readers.md)
- [`cluster import` of a cluster on several machines copied no amplitudes, and succeeded](operator-import-succeeds-without-amplitudes.md)
- [`cluster init` with no hosts ended in a traceback](operator-init-without-hosts-traceback.md)
- [`--offline` showed an old copy as if it were the ledger](operator-k4-offline-stale-in-silence.md)
- [`stop` of a run on a read-only disk waited seven minutes, and said "for 0 s"](operator-keep-alives-prolong-a-failing-stop.md)
- [A backup of a running etcd cluster restored members that differed](operator-live-etcd-backup-restores-differing-members.md)
- [A run whose name's log was gone started again at step 1](operator-lost-name-log-restarts-run.md)
- [After a new plan and a repair, `status` named files that had been removed](operator-manifest-names-removed-shards.md)
- [Without a quorum, a scrape of `metrics` took up to 98 s](operator-metrics-stall-without-quorum.md)
- [Nodes and clients of different releases were not refused, and gave wrong values](operator-mixed-releases-are-not-refused.md)
- [Nodes that differed in `saves_on_nodes` confirmed saves without a copy](operator-mixed-saves-on-nodes-has-no-copies.md)
- [Nodes founded an empty ledger at a moved ledger's new path](operator-moved-ledger-founds-an-empty-one.md)
- [Lost amplitudes on a small disk stopped a run, even with `--save-state never`](operator-never-still-writes-lost-amplitudes.md)
- [A new secret turned off the alarm for a ledger that had gone back](operator-new-secret-silences-witnesses.md)
- [`export --offline` of several states wrote none of them](operator-offline-export-other-state.md)
- [An older run whose problem was damaged could no longer be resumed](operator-old-run-with-damaged-problem-refused.md)
- [`cluster clear` and `metrics` gave up at one run whose folder was out of use](operator-one-runs-trouble-taken-for-the-clusters.md)
- [One run that the nodes may not read made commands on all other runs fail](operator-one-unreadable-run-blocks-cluster.md)
- [Ranks wrote a whole state into a backup that was put in a run's place](operator-ranks-write-into-backup.md)
- [Ranks wrote a state into a backup whose contents had been put in a live run's folder](operator-ranks-write-into-restored-contents.md)
- [A refused `verify --repair` turned a finished run into `refused`](operator-refused-repair-unfinishes-a-run.md)
- [A `--replan` that was refused for memory was stored anyway](operator-refused-replan-replaces-plan.md)
- [A refused `resume` changed a run, so that its own release could no longer open it](operator-refused-resume-locks-out-old-release.md)
- [A `resume` that was refused for its ranks stored them anyway](operator-refused-resume-stores-its-options.md)
- [Repairing a cluster's run as a folder gave up its sound amplitudes](operator-repair-as-directory-abandons-shards.md)
- [Repairing a cluster's run as a folder took it out of the queue, and left it one rank](operator-repair-as-folder-unqueues-run.md)
- [`verify --repair` of a spectrum deleted all its saved vectors, and said "Repaired"](operator-repair-deletes-a-spectrums-vectors.md)
- [`verify --repair` left a damaged newest entry in place](operator-repair-leaves-newest-entry-damaged.md)
- [A repeated `cluster import` made a running search start over](operator-repeated-import-restarts-search.md)
- [A replaced host stayed a member of etcd, so one more loss stopped the ledger](operator-replaced-coordinator-leaves-ghost-member.md)
- [A `--replan` that a process limit refused had replaced the run's plan](operator-replan-refused-by-limit-replaces-plan.md)
- [A restored backup joined the live etcd cluster](operator-restored-copy-joins-live-etcd.md)
- [A restored copy of a cluster removes the original's amplitudes from a common shard folder](operator-restored-copy-removes-originals-shards.md)
- [A restored copy of an etcd cluster removed its original's stored amplitudes](operator-restored-etcd-copy-removes-originals-shards.md)
- [A run that was moved to a younger cluster could never be resumed](operator-restored-run-hangs-on-younger-cluster.md)
- [A returning node kept states that its run had replaced](operator-returning-node-keeps-replaced-states.md)
- [Turning on `saves_on_nodes` abandoned the store's amplitudes](operator-saves-on-nodes-abandons-the-store.md)
- [`--offline` read another cluster's run](operator-shared-data-folder-offline-reads-other-cluster.md)
- [A late node of a requeued SLURM job cost the saved position](operator-slurm-late-node-drops-position.md)
- [A SLURM job with an old job's ID did not start](operator-slurm-old-job-id.md)
- [A SLURM job with `resume --from-audit` died at its first requeue](operator-slurm-requeue-repeats-from-audit.md)
- [The SLURM script replaced a standing cluster's file](operator-slurm-script-overwrites-cluster-file.md)
- [A SLURM store that was upgraded from 0.4.1 could not be copied or moved](operator-slurm-upgraded-store-is-not-whole.md)
- [`solve` took another warm start for the stored one](operator-solve-accepts-other-warm-start.md)
- [`stop` exited 0 and stopped nothing, if the run's command was paused](operator-stop-of-paused-command-does-nothing.md)
- [`stop` of a ledger's folder did nothing if the run waited for machines](operator-stop-of-waiting-run-did-nothing.md)
- [A sweep labelled u=0.5 as u_0, and an added point restarted all others](operator-sweep-labels-cut-and-changed.md)
- [One unreadable run stopped a whole sweep](operator-sweep-one-damaged-point-stops-all.md)
- [A sweep of a circuit cut its stored runs to 200 steps](operator-sweep-resets-steps-to-200.md)
- [An I/O error in one run's `log` folder blocked new runs, `delete` and `drain`](operator-unlistable-run-blocks-cluster.md)
- [A shard folder that was not really shared filled disks, and was called intact](operator-unshared-shard-folder-fills-disks.md)
- [A queued run that the nodes may not write held up the others, and restarted the leader](operator-unwritable-run-restarts-leader.md)
- [A wrong exact energy of an earlier release came back with `--exact`](operator-upgrade-keeps-wrong-exact-energy.md)
- [A lone etcd member that was upgraded and grown to three at once never started](operator-upgraded-lone-member-cannot-grow.md)
- [`verify` called a cluster's sound run damaged when it was given as a folder](operator-verify-as-directory-calls-shards-missing.md)
- [`verify` could call the discarded plan of a growing run damaged](operator-verify-calls-live-adapt-plan-lost.md)
- [`verify` called a state intact that an earlier release had damaged while saving it](operator-verify-misses-damage-before-saving.md)
- [`verify` of a sector with one spin took ten times a shard's size in memory](operator-verify-of-high-spin-sector-takes-memory.md)
- [Orbitals that were measured to be a saddle were called converged](orbitals-at-a-saddle-are-called-converged.md)
- [The orbitals of a symmetric geometry skipped the saddle test](orbitals-geometry-skipped-the-saddle-test.md)
- [Optimised orbitals left a symmetry that the circuit kept](orbitals-left-the-circuit-s-symmetry.md)
- [One damaged TLS record ended a run as failed](outside-damaged-tls-reply-fails-the-run.md)
- [One timeout of a shared folder discarded a saved search](outside-folder-timeout-discards-saved-search.md)
- [On NFS, other nodes called a fresh save missing](outside-nfs-sound-save-called-missing.md)
- [On MinIO 2024-12-18 no amplitudes were ever removed](outside-old-minio-keeps-every-save.md)
- [Renewed credentials were never read](outside-renewed-credentials-never-read.md)
- [A throttled bucket never got a save](outside-slowdown-save-never-completes.md)
- [`overlap` compared amplitudes that were in different orbitals](overlap-ignored-other-orbitals.md)
- [The overlap of two runs changed its last bits with the ranks](overlap-of-runs-changed-with-the-ranks.md)
- [`overlap` of a molecule with its ion was refused](overlap-refused-an-ion.md)
- [A batch of observables was summed](pennylane-batched-observable-is-summed.md)
- [Sampling dropped the gates of another thread's QNode](pennylane-sampling-drops-gates-of-other-thread.md)
- [Placing a sector could loop for ever if all its rows were global](placement-loops-if-all-rows-are-global.md)
- [A cluster's plan could follow the memory that happened to be free](plan-followed-free-memory.md)
- [Equal commands gave other last digits on machines of another size](plans-depended-on-the-machines-memory.md)
- [A position's missing ranks are awaited only for as long as its last stage took](position-is-awaited-only-for-its-last-stage.md)
- [Before Python 3.11.5, a formula could be read as another operator](possessive-groups-swallow-a-sign.md)
- [Progress stopped, with a traceback, under a loss with a fidelity and the variance](progress-stopped-under-a-loss.md)
- [A machine that handed over during its proof counted as tested](proof-credited-to-machine-that-left.md)
- [A state without a CI matrix did not follow into natural orbitals](pyscf-natorb-without-ci-matrix.md)
- [Qiskit's rotation about the identity lost its phase](qiskit-identity-rotation-loses-its-phase.md)
- [Each CX of Qiskit's self-contained export became a controlled iX](qiskit-own-cx-gets-a-phase.md)
- [`to_circuit` took QDrift's random formula if the terms commuted](qiskit-qdrift-of-commuting-terms.md)
- [A reduced density matrix lost the products of overflow shards](races-reduced-matrix-loses-overflow-shards.md)
- [The test of a new machine between two rounds was refused by `--min-ranks`](ranks-adapt-detour-refused-by-min-ranks.md)
- [A damaged plan of the round before ended a run that did not need it](ranks-adapt-last-plan-damaged-verify-intact.md)
- [Planning ADAPT-VQE's next round took memory that admission did not count](ranks-adapt-round-exceeds-reservation.md)
- [Damage to the adjoint's copy of psi gave a wrong derivative at a small angle](ranks-adjoint-copy-unchecked.md)
- [A direct pass in the background could lose another pass's addition to a derivative](ranks-background-pass-loses-an-addition.md)
- [Damage to tables that a rank builds on first use was missed](ranks-cached-tables-unchecked.md)
- [With half storage, ranks compare the pieces of another program](ranks-compare-the-pieces-of-another-program.md)
- [Damaged integrals of optimised orbitals passed a handover, or the first sweep of new ranks](ranks-damaged-integrals-survive-handover.md)
- [Damage during a handover or a position was acted on before it was checked](ranks-damaged-record-played-before-its-check.md)
- [Damage to the sums of the derivatives was missed while they were added up](ranks-derivative-sums-unchecked.md)
- [A successor whose rehearsal differed was trusted if the run had no proof](ranks-differing-rehearsal-trusted.md)
- [A healthy handover over TCP was reported as damaged memory](ranks-healthy-handover-called-damaged.md)
- [A high-spin sector took many times the memory that `plan` and admission allowed](ranks-high-spin-sector-exceeds-plan.md)
- [Ranks that share a sweep mix their schedules of panels](ranks-in-threads-mix-their-panel-schedules.md)
- [A gradient failed where late terms cancelled the rest of H psi](ranks-late-terms-negative-square.md)
- [A flipped bit in psi's norm gave a wrong energy](ranks-norm-not-sealed.md)
- [A flipped bit in an optimizer's scalars was committed](ranks-optimizer-scalars-not-sealed.md)
- [A position's record could be played into a later request](ranks-position-played-into-later-request.md)
- [Reading a state took memory that nothing counted, and `--largest` grew with the square of the ranks](ranks-reading-a-state-exceeds-memory.md)
- [The ranks of `exact` could not be handed over if H psi borrowed rotated rows](ranks-rehearsal-of-exact-divides-by-zero.md)
- [A flipped sign of H psi passed while ADAPT-VQE measured its pool](ranks-sign-of-h-psi-in-screening.md)
- [`simulate` refused a small sector that has a frozen core](ranks-simulate-refuses-frozen-core.md)
- [A defective machine that joined a simulation early gave wrong amplitudes](ranks-simulation-s-early-joiner-untested.md)
- [Elements between a state of `exact` and a circuit left out the circuit's global phase](ranks-stored-vector-takes-other-phase.md)
- [Two values of H psi could change places unnoticed in a pass through rotated bases](ranks-swap-in-rotated-basis-unseen.md)
- [Damage to the plan or a table while the others were built was sealed in](ranks-tables-unsealed-while-built.md)
- [Transition density matrices of a real run with tapered storage were only their symmetric part](ranks-tapered-transition-matrices-symmetric.md)
- [Many small ranks that talk by TCP took up to 20% more memory than was reserved](ranks-tcp-small-ranks-exceed-plan.md)
- [Counting the noise of rebuilding cost a transpiled Trotter circuit its sector](ranks-transpiled-trotter-loses-sector.md)
- [The variance of HI was off by 1e-8](ranks-variance-of-heavy-atoms.md)
- [A wide, dilute sector on two ranks planned 2^25 rounds, and filled the memory](ranks-wide-sector-rounds-fill-memory.md)
- [A read-only image's kernels were not used](read-only-image-lost-its-kernels.md)
- [Ranks that had read a state of `exact` outlived their client](readers-of-exact-states-outlived-their-client.md)
- [Before a run's first step, its analysis changed with the ranks](record-analysis-before-first-step-other-bits.md)
- [An outage of the bucket for seconds set a sound machine aside](record-bucket-outage-quarantines-sound-machines.md)
- [`cluster clear` gave up halfway if a run was deleted meanwhile](record-clear-leaves-runs.md)
- [A closed `analyze` held a finished search at its priority](record-closed-reader-holds-a-search.md)
- [A converged run ended as failed, from a step that was no part of it](record-converged-run-fails-on-one-rank.md)
- [A bit that flipped in amplitudes from another rank was committed as a step](record-damaged-copy-of-psi-committed.md)
- [Nodes raced in `delete`, printed tracebacks, and did not answer](record-delete-races-in-shared-folder.md)
- [A search that was deleted under its reader was reported as damaged](record-deleted-search-called-missing-shards.md)
- [Extending a trained run ended the runs that read its state](record-extended-start-kills-its-readers.md)
- [A run that retried against a full disk kept all slots idle for 12 minutes](record-failing-run-holds-idle-cluster.md)
- [A failure was announced but never recorded, if the options were changed just afterwards](record-failure-missing-from-history.md)
- [A run with four stored targets failed after one loss of machines](record-four-lost-targets-fail-the-run.md)
- [A machine that was mended and lifted was left out of the next run, and quarantined](record-lifted-machine-quarantined-by-old-search.md)
- [A read of a stored state gave up when an idle node was lost](record-lost-bystander-fails-a-read.md)
- [A lost file of the start made an evolution give up its own intact save](record-lost-start-discards-intact-saves.md)
- [A run stayed refused after its shard folder had been read-only for a moment](record-mended-folder-stays-refused.md)
- [A node that was left out for a limit was never taken back once mended](record-mended-node-never-taken-back.md)
- [A run held more states on disk than the manual says](record-more-states-on-disk-than-promised.md)
- [A standing cluster refused a circuit whose angles are not finite where all parameters are 1](record-probe-refuses-valid-angles.md)
- [The command of a queued run gave up with a refusal that had passed](record-queued-command-gives-up.md)
- [`--ranks all` missed a machine that became usable while the run was being sized](record-ranks-all-misses-machine.md)
- [Reading a search overwrote its steps, priority and ranks](record-reading-a-search-rewrites-its-options.md)
- [A new leader dropped a repair, and called the run done](record-repair-dropped-by-new-leader.md)
- [A command whose run had been taken over took it back](record-replaced-command-takes-run-back.md)
- [`evaluate` gave a silent cluster 60 s instead of `patience_s`](record-request-ignores-patience.md)
- [`resume` of a run that was just being created was refused](record-resume-during-creation.md)
- [`resume` of a run that was shown as failed was accepted, and did nothing](record-resume-of-failed-run-swallowed.md)
- [`resume` wrote an old length back over another command's extension](record-resume-undoes-new-length.md)
- [Of two `solve` commands for one run, the slower lost its exact energy](record-second-solve-loses-exact-energy.md)
- [With `heartbeat_s = 10`, no long step could finish](record-slow-heartbeat-limits-steps.md)
- [`sole-survivor` gave no quorum beside members that hung](record-sole-survivor-loops-beside-hung-members.md)
- [`solve` returned the energy of one step beside the parameters of another](record-solve-mixes-two-steps.md)
- [After a crash, a later run took all of another run's spares](record-spares-taken-after-crash.md)
- [`status` showed "stopped" for a run that was being resumed](record-status-shows-false-stop.md)
- [The history recorded a stop one step too early](record-stop-recorded-at-wrong-step.md)
- [Threads that shared a connection got the energy of another Hamiltonian](record-threads-get-other-problem.md)
- [A bit that flipped while a variance was formed gave a wrong variance](record-variance-outside-parities-unchecked.md)
- [A rehearsal passed machines that the proof would have refused](rehearsal-skips-remaps-and-digests.md)
- [With optimised orbitals, H psi could leave the stored irrep](relaxing-terms-left-the-stored-irrep.md)
- [A reader of a removed state of `exact` got an error](removed-state-of-exact-is-not-computed-again.md)
- [The repair of a Green's function gave up its audit](repair-of-a-spectrum-waives-its-audit.md)
- [A repeated `cluster import` could never bring a search's later steps](repeated-import-refuses-later-steps.md)
- [`resume --replan` turned a doubted evolution into `done`](replan-clears-a-failed-audit.md)
- [`resume --replan` dropped the audit that a run owed](replan-drops-the-owed-audit.md)
- [`resume --replan` of a spectrum reported damage that never happened](replan-spectrum-false-damage.md)
- [Imaginary time blamed the start for large coefficients](reports-imaginary-large-units.md)
- [A request waited for a repair that had other options than its own](request-waited-on-another-repair-s-options.md)
- [A `train` that had finished stopped a later `resume` on the same Connection](requests-finished-call-stops-later-resume.md)
- [A hung shard folder on one drained node held every submission for 30 s at each stop](requests-idle-hung-mount-blocks-all-commands.md)
- [A refused call on a shared Connection stopped another thread's training](requests-refused-call-stops-other-thread.md)
- [A `simulate --run` that had been taken over took the run back](requests-replaced-simulation-takes-run-back.md)
- [`resume --replan` failed every time if one node met a process limit](requests-replan-fails-on-one-limited-node.md)
- [Results had their run's snapshot among their fields](results-had-their-snapshot-as-a-field.md)
- [A circuit that was used again kept the spin order of its former Hamiltonian](reused-circuit-overrules-its-hamiltonian.md)
- [`exact` gave the run of another target](review-exact-old-run-for-other-target.md)
- [A molecule that was turned or moved got the dipole of its old place](review-moved-molecule-old-dipole.md)
- [A result's `found[k]` could later name another state](review-result-names-another-state.md)
- [`cluster status` listed a run as failed while it was being deleted](run-being-deleted-was-listed-as-failed.md)
- [A run failed for good when the state that it reads lost its files](run-fails-when-its-target-is-lost.md)
- [The same command with `--avas` is refused on another CPU](runs-avas-refused-on-another-cpu.md)
- [The same command was refused where Hartree-Fock ended otherwise](runs-geometry-refused-for-its-hartree-fock.md)
- [An FCIDUMP with other `ORBSYM` got the run of the old labels](runs-irrep-of-other-labels-got-the-old-run.md)
- [A Hubbard lattice without `--multiplicity` got the run of its singlet](runs-lattice-of-any-spin-got-the-singlet.md)
- [With optimised orbitals, a `Mole` without symmetry got the symmetric run](runs-mole-without-symmetry-got-the-symmetric-run.md)
- [An active space with the other of two degenerate orbitals got the old run](runs-other-degenerate-orbital-got-the-old-run.md)
- [A run of spinors was refused on another CPU](runs-spinors-refused-on-another-cpu.md)
- [The same `train` failed once its warm start had been deleted](runs-train-needed-its-deleted-warm-start.md)
- [A weak field across a molecule got the relaxed run without it](runs-weak-field-got-the-relaxed-run.md)
- [The allowance for X2C hid a changed field](runs-x2c-hid-a-changed-field.md)
- [The search for a faulty machine ended without it if the job had a spare](search-for-a-faulty-machine-ended-without-it.md)
- [A second stop signal could end a node with a traceback](second-signal-broke-a-node-s-wait.md)
- [Any client could run code on a new node (K153)](security-K153-kernels-shared-by-default.md)
- [`stop` and `delete` returned before the writers had tidied a shard folder](shards-removed-after-the-command-returns.md)
- [A shared parameter multiplied what was removed from H](shared-parameter-multiplies-cleanup.md)
- [Raising `silence_s` did not carry short steps through an outage](silence-s-did-not-apply-to-links.md)
- [A silent receiver of a handover was blamed for a stall](silent-receiver-blamed-for-a-stall.md)
- [With loopback down, a local command waited ten minutes in silence](silent-wait-with-loopback-down.md)
- [Each new range of seeds finds new faults in the leader (K19)](simulation-K19-new-faults-in-new-seeds.md)
- [A simulation's last audit accused a sound machine](simulation-audit-accuses-a-sound-machine.md)
- [On unequal machines, a simulation's audit compared no rehearsals](simulation-audit-skips-unequal-machines.md)
- [`cluster clear` called a new run unreadable, and could miss runs](simulation-clear-reads-the-queue-in-parts.md)
- [A leader that was cut off dropped a queued run, and recorded nothing](simulation-cut-off-leader-drops-run.md)
- [A replaced leader restarted a run whose stop it had just recorded](simulation-recorded-stop-undone.md)
- [A sound machine was set aside, and a finished run was started again](simulation-seeds-18479-and-19353.md)
- [A job that was requeued while it started trained an earlier, cancelled run](slurm-early-requeue-revives-cancelled-run.md)
- [SLURM's notice killed the ranks that it was meant to warn](slurm-notice-killed-the-ranks.md)
- [A requeue put back the `--steps` of `sbatch`](slurm-requeue-undoes-new-length.md)
- [A requeued job trained the run of another, cancelled job](slurm-requeued-job-trains-another-jobs-run.md)
- [One dead or hung node kept a SLURM job from being requeued](slurm-silent-node-prevents-requeue.md)
- [The SLURM script missed its time limit while it waited for its nodes](slurm-time-limit-missed-while-starting.md)
- [A smaller model landed on the wrong qubits of a blocked state](smaller-hamiltonian-on-a-blocked-state.md)
- [The idle spare was a machine that held the run's saved vectors](spare-was-the-machine-with-the-files.md)
- [`spectrum` refused PennyLane's fermionic operators](spectrum-refuses-fermionic-mappings.md)
- [A spin model with four-spin terms was taken for electrons](spin-model-taken-for-electrons.md)
- [The notice that `plan` asks for was too short for two withdrawals in one step (K166)](spot-K166-notice-too-short-for-two-withdrawals.md)
- [A handover left the step's saved shards behind, and the run ended done without them](spot-handover-leaves-shards-behind.md)
- [A leader with notice left in the middle of another machine's handover](spot-leader-with-notice-left-during-a-handover.md)
- [No position was saved after a handover and a change of leader in one step](spot-no-position-after-handover-and-new-leader.md)
- [A notice early in a stage saved no position, though earlier stages were at stake](spot-notice-early-in-a-stage-saved-nothing.md)
- [A handover that was pending as a proof ended dropped the saved position in silence](spot-pending-handover-dropped-a-position.md)
- [Beside another run, a run did not wait for the ranks of its position](spot-position-dropped-beside-another-run.md)
- [The position of a run on one machine died with that machine](spot-position-on-one-machine-has-no-copy.md)
- [A position that adopted ranks had saved was thrown away](spot-position-useless-after-adoption.md)
- [With a large placement, only one spare got ready](spot-ready-spares-wait-for-replaced-order.md)
- [A sound position was called damaged after a quick test of a new machine](spot-restored-position-called-damaged.md)
- [A simulation's position was lost with one disk](spot-simulation-position-dies-with-one-disk.md)
- [With several slots a node, `--spares` left no machine idle](spot-spares-scattered-over-busy-machines.md)
- [A start's gates hid that free electrons hop in blocked order](start-hides-blocked-hopping.md)
- [With `start=`, a blocked state was read as interleaved](start-skips-the-spin-order-check.md)
- [A starved coordinator evicted sound machines](starved-coordinator-evicts-sound-machines.md)
- [A state-specific CAS object was optimised as an equal average](state-specific-cas-becomes-an-average.md)
- [`cluster status --all` omitted an imported run](status-omits-an-imported-run.md)
- [Every `status` waited a heartbeat while half of the workers were silent](status-waits-for-silent-workers.md)
- [A `stop` that waited for a hung disk held up commands on other runs](stop-held-up-other-runs-while-a-disk-hung.md)
- [`stop` of a run on a read-only disk hung, and ended the leader](stop-of-a-read-only-run-hung-and-ended-the-leader.md)
- [NEVPT2 gave a wrong energy when its work was stopped](stopped-nevpt2-gives-a-wrong-energy.md)
- [A rank that was stopped again and again was never named as slow](stopped-rank-not-named-slow.md)
- [Any list of inputs in a JSON record reordered its `params`](storage-any-json-list-reorders-params.md)
- [A run that had lost both folders called `log` started again at step 1](storage-lost-log-folders-restart-run.md)
- [A member that lost every vote was neither named nor mended](storage-outvoted-member-halts-ledger.md)
- [Names in comments between or behind the values were still ignored](storage-param-names-still-ignored.md)
- [A brief I/O error while a leader started stopped a training for good](storage-passing-eio-drops-run-from-queue.md)
- [After a brief I/O error, `cluster status` kept calling a finished run failed](storage-passing-eio-lists-run-as-failed.md)
- [A user's runs `run-1` and `run-2` made their parent folder look like a damaged run](storage-user-folders-taken-for-lost-runs.md)
- [A save that filled MinIO's disk stopped the training](store-bucket-too-small-blocks-training.md)
- [Commands and nodes for a store's copy reached the original](store-copy-reaches-original.md)
- [`delete` succeeded and left the amplitudes in the bucket](store-delete-leaves-amplitudes-in-bucket.md)
- [`cluster down` missed the nodes that had yet to find a new leader](store-down-missed-nodes-after-a-takeover.md)
- [`cluster down` missed nodes that never lead](store-down-missed-nodes-that-never-lead.md)
- [A running leader took an emptied bucket for an empty ledger](store-empty-bucket-taken-for-empty-ledger.md)
- [Two seconds of a bucket's errors cost the saved position](store-failed-read-drops-saved-position.md)
- [An outage of a folder store used up the run's retries](store-folder-outage-uses-up-retries.md)
- [An import ended at a save that was removed meanwhile](store-import-ended-at-a-removed-save.md)
- [Importing an unmounted ledger succeeded](store-import-of-an-empty-ledger-succeeded.md)
- [Amplitudes that no run needed kept the nodes from starting](store-leftover-saves-stop-the-nodes.md)
- [A leader that was lost inside a write kept the head locked](store-lost-leader-kept-the-head-locked.md)
- [One node without the store's mount made intact amplitudes count as lost](store-lost-mount-taken-for-damage.md)
- [A folder store that was copied to a bucket passed for an empty one](store-moved-to-a-bucket-looks-empty.md)
- [The default cluster file of 0.5.0 began no ledger](store-old-default-file-does-not-start.md)
- [One idle node that could not reach the bucket blocked `resume` for ever](store-one-node-without-bucket-blocks-resume.md)
- [One flipped bit on MinIO's disk ended every leader](store-one-rotten-object-stops-the-cluster.md)
- [Steps told to `open_run` had no witness](store-open-run-steps-have-no-witness.md)
- [A store that was rolled back served its old steps](store-rolled-back-unnoticed.md)
- [Amplitudes that were damaged on MinIO's disk could not be repaired](store-rotten-shard-cannot-be-repaired.md)
- [A run waited for room without a word](store-run-waited-for-room-without-a-word.md)
- [A save could take the ledger's room](store-save-took-the-ledgers-room.md)
- [A search whose last save failed ended without it, in silence](store-search-ends-without-its-last-save.md)
- [A long run in a slow bucket ended every leader](store-slow-bucket-ends-every-leader.md)
- [In a bucket, `status` showed a step that only the head had](store-status-shows-uncopied-head.md)
- [A `stop` during a save left that save's files](store-stop-keeps-an-unfinished-save.md)
- [A training committed a save whose file was already lost, and said nothing](store-training-saves-a-lost-file.md)
- [A fidelity was wrong for a circuit that acts on a stored complex state, on 15 ranks](stored-start-rests-with-a-global-imaginary-axis.md)
- [A low `ulimit -v` was not named](stress-address-limit-not-named.md)
- [The client computed a large full CI for nearly cylindrical orbitals](stress-client-computes-full-ci.md)
- [Compilers ignored a node's cores and memory](stress-compilers-ignore-memory-limit.md)
- [The plan of a wide molecule was not counted](stress-hamiltonian-memory-not-counted.md)
- [The huge pages of many small vectors were not counted](stress-huge-page-padding-not-counted.md)
- [The leader grows a little through 20,000 steps and 200 failures](stress-leader-grows-through-20000-steps.md)
- [The leader grew with each drain and each `resume`](stress-leader-grows-with-each-restart.md)
- [Waiting requests filled a node's memory](stress-waiting-requests-fill-a-node.md)
- [A sweep's parameters lost their spin order](sweep-parameters-lose-their-spin-order.md)
- [Tables with only one reading were refused](tables-with-one-reading-refused.md)
- [A nuclear gradient included the slope of a slight penalty](targets-K116-gradient-under-a-slight-penalty.md)
- [A penalty on Lz moved trained states in nearly cylindrical orbitals](targets-K121-penalty-in-nearly-cylindrical-orbitals.md)
- [Optimised orbitals kept a point group that the mean field did not have](targets-K131-unasked-point-group-kept.md)
- [An atom in a linear group had no axis](targets-atom-in-dooh-gets-nan.md)
- [AVAS on one of several equal atoms crashed, or spoiled the orbitals](targets-avas-on-one-of-equal-atoms.md)
- [A state of another Lz at the same energy got no penalty](targets-degenerate-rival-got-no-penalty.md)
- [Orbitals that changed places lost the irrep that was asked for](targets-exchanged-orbitals-lose-the-irrep.md)
- [The remedy for a refused gradient did not help a CAS object with density fitting](targets-gradient-remedy-lacks-density-fitting.md)
- [An interrupted `delete` left a training's search behind](targets-interrupted-delete-orphans-a-search.md)
- [An irrep that needs a triple excitation was refused](targets-irrep-of-a-triple-excitation-refused.md)
- [Several states of a small lattice stopped at a saddle](targets-lattice-states-stop-at-a-saddle.md)
- [`solve` believed a search that 0.4.0 had left unfinished](targets-left-search-of-an-earlier-release-is-believed.md)
- [Where S exceeded Sz, `FciSolver`'s CI matrix had another energy than it reported](targets-lowered-state-has-another-energy.md)
- [In half of a π pair, a state with Lz² = 4 passed for Σ](targets-lz-meter-blind-to-paired-electrons.md)
- [Optimised orbitals were refused for a penalty on Lz that was not needed](targets-needless-penalty-bars-optimised-orbitals.md)
- [A B2 run of 0.4.0 was confirmed, though it held B1](targets-old-b2-run-is-still-b1.md)
- [Rounding decided whether optimised orbitals left the point group](targets-orbitals-left-symmetry-by-chance.md)
- [Right runs of 0.4.0 were refused](targets-right-old-runs-refused.md)
- [The search of an interrupted `solve` outlived `stop` and `delete`](targets-search-outlives-its-solve.md)
- [`FciSolver` took any square matrix for a rotation of the orbitals](targets-solver-takes-any-matrix-for-a-rotation.md)
- [`FciSolver` raised raw errors for a list or a matrix that is not square](targets-solver-transformation-raises-raw-errors.md)
- [Energies would have been wrong from 58 qubits on](term-keys-overflowed-from-58-qubits.md)
- [A test expected two damaging machines to be set aside together](test-expected-two-bad-machines-at-once.md)
- [A test waited for a state of a node's files that passes by itself](test-waited-for-a-passing-state-of-a-node-s-files.md)
- [The trial `slow/cores/one` failed two of three runs (T2)](tests-T2-slow-cores-named-late.md)
- [The mutant that overwrites entries had been weakened twice, and a test had been deleted (T3)](tests-T3-weakened-mutant-and-deleted-test.md)
- [A test's clone kept a node that had followed the original](tests-a-clone-kept-its-originals-witness.md)
- [Tests went on before their workers had joined](tests-a-worker-had-dialled-but-not-joined.md)
- [An expected failure passed if its node joined late](tests-deletion-before-a-node-joined.md)
- [A test of reading a stopped member failed now and then on an empty snapshot](tests-empty-snapshot-fails-offline-copy.md)
- [A test of handovers failed once under load](tests-handover-failed-once.md)
- [The simulation's judge excused a change that a running run dropped](tests-judge-excused-a-dropped-change.md)
- [A test of a joining machine raced with a restart on twice the ranks](tests-lift-raced-a-restart.md)
- [Tests could miss a line of a log, or fail on a folder that had just gone](tests-looks-at-changing-logs-and-folders.md)
- [A test of a site's etcd failed if it ran after a later one](tests-mark-of-another-test.md)
- [The mutant that ignores a chunk's tag was sometimes not caught](tests-mutant-without-tags-still-guarded.md)
- [Two tests could take a port of another test's cluster](tests-overlapping-ports.md)
- [Four tests could meet a process that had just ended](tests-processes-that-had-just-ended.md)
- [A test of progress took the first that it saw](tests-progress-of-an-earlier-phase.md)
- [A test's restore left a running member without a log for a moment](tests-restore-left-a-member-without-a-log.md)
- [A test of rolled-back disks accepted either of two reasons for waiting](tests-rollback-accepts-two-reasons.md)
- [On a crowded machine, a test's throttle hardly slowed its rank](tests-short-stops-slow-nothing.md)
- [A test of shortages raced with a restart on more ranks](tests-shortage-raced-a-restart.md)
- [The leader's simulation took a tested spare for an untested one](tests-simulation-forgot-a-tested-spare.md)
- [A test of damaged etcd members failed when a snapshot fell due at its restart](tests-snapshot-due-after-a-restart.md)
- [A random history hung in its own snapshot](tests-snapshot-met-a-vfork.md)
- [Three tests had become weaker than in release 4f6ec22](tests-three-had-become-weaker.md)
- [Two tests of late processes depended on the machine's speed](tests-two-races-under-load.md)
- [Tests could wake a process before it had paused](tests-woke-a-process-before-it-paused.md)
- [A test of damaged etcd members sometimes gave the operator's word too early](tests-word-given-too-early.md)
- [Tests took a job server for the fork server when process ids wrapped round](tests-wrapped-process-ids.md)
- [Lists of times with two meanings were not refused](times-read-in-two-ways.md)
- [`to_qiskit` took ancillas for a further orbital](to-qiskit-counts-ancillas.md)
- [The tracer could end a run, and its table misread faults](tracer-ended-runs-and-misread-faults.md)
- [A repeated `train` accepted a warm start that had moved by under 1e-7](train-accepted-a-moved-warm-start.md)
- [A trained state on used qubits had a NaN gradient where an amplitude leaves zero](trained-state-has-no-gradient-at-zero.md)
- [ADAPT-VQE said converged while its circuit was untrained](training-adapt-converged-untrained.md)
- [An ADAPT-VQE run failed at its next round after `--replan`](training-adapt-replan-breaks-run.md)
- [A warm start of `lucj` lost energy where orbitals had been mixed](training-lucj-warm-start-not-exact.md)
- [A machine that joined as a round of ADAPT-VQE began took a step unproven](training-new-machine-unproven-between-rounds.md)
- [`pool_gradient` could be an estimate](training-pool-gradient-was-an-estimate.md)
- [Water in joules converged 38 hartree below full CI](training-small-unit-drops-terms.md)
- [SPSA failed for good once its learning rate had underflowed](training-spsa-rate-underflow.md)
- [A gradient below 2e-22 counted as zero](training-tiny-gradient-read-as-zero.md)
- [A trial freed a full disk at the ledger's alarm, and then missed the failure](trial-freed-a-disk-at-the-ledgers-alarm.md)
- [A trial killed a rank that an audit had dismissed, and then missed the failure](trial-killed-a-rank-that-an-audit-had-dismissed.md)
- [A trial lifted a cut at a line of progress, and then missed the failure](trial-lifted-a-cut-at-a-line-of-progress.md)
- [CASSCF with unequal weights ended at a saddle](unequal-weights-end-at-a-saddle.md)
- [A run of `open_run` had a state before its first point](unevaluated-open-run-has-a-state.md)
- [An unfinished spectrum had an error bound of 0](unfinished-spectrum-claims-accuracy.md)
- [A saved position of the last release was dropped without a notice](upgrade-position-dropped-in-silence.md)
- [A run of `open_run` with `start=` could not be analysed](user-open-run-start-not-analysable.md)
- [The variance of a stored state left out terms of H](variance-of-a-stored-state.md)
- [`verify` advised a `--repair` that a simulation refused](verify-advises-a-repair-that-a-simulation-refuses.md)
- [`verify` hung when an agent ran out of memory](verify-hung-when-an-agent-ran-out-of-memory.md)
- [`verify` called a run intact whose audit snapshot was damaged](verify-misses-snapshot.md)
- [`verify` overlooked a plan that had lost its copy](verify-overlooks-missing-copies.md)
- [Checks that waited for a shard folder used up the leader's threads](waiting-verifies-used-up-the-leaders-threads.md)
- [`--warm-start` took the result of a run that had failed its audit](warm-start-takes-a-doubted-result.md)
- [Even storage took a weak repulsion's rounding for damage](weak-repulsion-taken-for-damage.md)
- [Three XYZ comments changed values that they may not have meant](xyz-comments-with-two-readings.md)
