# Differential tests of sectors, pools and converters

These tests were written without the code's authors, against answers that share no code with qshard. The question was
where the planners' assumptions fail. No wrong energy or derivative was found. The faults were in what *leads to* a sector, and at
the edges of the Python interface.

## Method

A dense oracle stops near 20 qubits, and index bits above 31 are where a sector's tables could break. So
`tests/oracle/sparse.py` keeps only the basis states that a circuit reaches, with Qiskit's gate matrices and forward-mode
derivatives. It applies fermionic operators by lowering and raising, never through Pauli strings, and so checks the recovery of
integrals from a Pauli sum too. A dilute problem of 50 qubits takes it seconds.

`tests/oracle/sector_problems.py` draws the problems: both spin orders, a total count, three counts, pairs only, ancillas and idle
qubits; empty and full spins; point groups that the circuit or the operator nearly respects, with one breaking gate at the angle 0;
unrestricted, complex and spin-mixing integrals; terms that leave the sector; shared, scaled and multiplied parameters.

## Runs

| Test | Runs | Result |
| --- | --- | --- |
| `qshard evaluate --gradient --storage sector` on 13 workloads of 20 to 32 qubits (`uccsd`, `excite`, `lucj`) with answers from other programs. On 1, 2, 3, 8 and 64 ranks; 107 with a random layout, 67 over TCP | 136 | Worst error 6.4e-13 in an energy and 1.5e-11 in a derivative (`lucj`; 3.3e-14 for the others in the first 123 runs). No retry |
| The same with `--storage full`, up to 28 qubits | 12 | Within 3.8e-14 of every sector run |
| `tests/oracle/test_sectors.py`, 4 to 50 qubits: energy, gradient, variance, an observable, amplitudes with their phase, marginals, density matrices, and the same samples on both storages | 761 seeds, 240 of them after the last fix | Within 1e-10. One was refused, since ancillas left it a poor sector |
| `tests/oracle/test_answers.py` on fresh seeds | 985, 300 after the last fix | Within 1e-10, apart from the oracle's fault below |
| A pool's gradient, by densities and by adjoint sweeps, with imaginary and inverted gates | 281 | Within 1e-10. One crashed, and two with ancillas were refused |
| Shard files read as the format's page says; a flipped bit for `verify`; resuming on other ranks; ADAPT-VQE's circuit through OpenQASM | 54 seeds | Right, with the same bits. Two were refused |
| Dense, sparse and controlled matrices on up to 6 qubits, through `write_qasm`, `compose`, `bind` and `inverse` | 71 seeds | Within 1e-10 |
| ffsim's UCJ operators and seven kinds of its Hamiltonians, and its Qiskit circuits | 54 problems | Equal, up to a global phase in 8 |
| PySCF: orbital lists, AVAS, CASCI, CASSCF and nuclear gradients, CCSD(T), spinors, k-points, sweeps, and unrestricted molecules of 32 to 50 qubits | 104 comparisons | All agree |
| Qiskit's primitives and the PennyLane device at 12 to 50 qubits | 32 comparisons | All agree |
| 26 PennyLane templates and QNodes, on the device and through `convert` | 117 comparisons | See below |
| `solve` and `export` for molecules and lattices, read back by Qiskit and OpenFermion | 8 | Within 1e-10 |
| The 65 checks of earlier faults | Twice, the second time after the last fix | All pass |

The property tests already had open shells, empty and full spins, and real and complex states. A sector that occupies only one of
its shards was missing.

## Findings

| Finding | Cause | Now |
| --- | --- | --- |
| 62 of 185 circuits of conserving gates lost part or all of their sector | The next two rows | None of 632 |
| A Z with two or more controls, one of them on 0 | Lowering put X gates around it, which change a count | Later candidates of lowering multiply it out into signs that ask for ones. The first candidate does not, since a Grover oracle would get 2^k signs for k zeros |
| A conserving matrix on three or more qubits | Elimination in Gray-code order passed through states of other counts, though its comment said otherwise | `model/two_level.py` eliminates within the states that the matrix connects |
| A 34-qubit problem with under 20,000 basis states was planned for 100 GiB | Stray gates freed some orbitals, so "every other counted qubit" was no longer a spin, and classes merged across spins | The spin orders of the whole register are tried too |
| An `AssertionError` in a pool's gradient, for one full and one empty spin on 4 ranks | "One shard" was taken for "no global bits", but empty shards are not counted | It tests the bits |
| `convert` crashed on a traced matrix, a basis state given as floats, or a ragged tuple of parameters, and silently fixed those in a dictionary | | Tuples, lists and dictionaries are trained. The others are refused with the cause |
| `electrons=4` or a NumPy pair gave a traceback, and `(1, 1, 1)` or an orbital 1.7 was silently cut | Each function read them by itself | One check for all |
| A false warning about the spin order | The circuit's determinant was by chance the other order's reference | What the circuit conserves decides first |

Two alarms were the references' faults. Eight seeds of the older oracle failed because it gave a controlled `u3` Qiskit's phase, where qshard
follows OpenQASM 3 and warns. And `default.qubit` gives 6.09 for the mean of a Pauli Z after a trained `qml.evolve` of a sum, where
qshard gives what `default.qubit` does without a derivative.

The fuzzer once started that 100 GiB state, because the machine had the memory. It now plans first, and fails if the state is large.

## Left as it is

These lose the sector, and so cost time and memory. The values stay right.

- PennyLane's `ParticleConservingU1`, whose decomposition conserves only as a whole.
- `uccsd` as `write_qasm` gives it, once Qiskit has transpiled its multiply controlled rotations (32 of 32 tries, at levels 1 and 2).
- `lucj` transpiled after its parameters were bound, in 4 of 8 tries. All 8 with free parameters kept it.
- Three or more counts on many qubits share two sides, so the stored sector can be far larger than the reachable one.

## The plans that send fewer bytes

Stages of parities, frame passes, tours, drops, direct exchanges and spin swaps were written side by side, so a second round looked
for faults where two of them meet. It found no wrong value.

There were 335 seeded problems. Of those, 295 had 14 to 24 qubits, and took their answers from Qulacs with Qiskit's matrices,
and from PySCF or `tests/oracle` for H psi. The other 40 were dilute sectors of 34 to 50 qubits, against the sparse oracle.
They ran on 1 to 64 ranks (37 on 31, and 14 on 64): 189 over TCP, 37 on four nodes of four slots, 94 with a random layout, 58 with
unequal spin counts, and 40 with every parameter 0.

The full vector takes a frame pass only from 22 axes on, and a small state never overlaps an exchange. None of the first 63 problems had a frame pass,
which only a look at their plans showed. So most problems ran on a copy of the source with those size thresholds lowered, and 69 on the source as it is.

| The plan had | Problems |
| --- | --- |
| A drop pass; a remap of only what is reached | 322; 296 |
| A tour; a frame pass | 187; 64, of which 12 with the real thresholds |
| Spread first stages; stages of parities (counted if the search preferred them for any split that was tried) | 151; 64 |
| A direct exchange; a spin swap; both | 96; 50; 18 |
| In slices over TCP: a remap; direct exchanges; a spin swap | 112; 31; 19 |

| Compared | Problems | Worst error |
| --- | --- | --- |
| Energy and gradient | 335 | 7.8e-14 |
| Variance; an observable, amplitudes and marginals; the samples of one rank | 137 | 2.5e-12; 5.2e-14; equal |
| Density matrices | 51 | 5.4e-14 |
| Shard files, read as the format's page says | 52 | 1.6e-15 |
| A run resumed on fewer ranks, on more and on one | 35 | The same bits |
| ADAPT-VQE resumed on fewer and more ranks; its energy and the norm of its pool's gradient | 22 | The same bits; 1.8e-14 |
| `simulate --run`, killed after up to four saved stages, some with the spins swapped, and resumed on other ranks | 17 | 1.6e-15 |

One double at a random place was damaged 215 times in 30 problems: psi by 1e-9, and H psi by 1e-7 while it is formed or 1e-2 in the adjoint.
In 118 cases the place held an exact zero, as the parts that are dropped or not sent do. All were detected, and the second attempt had the right bits.
In five problems of 26 and 28 qubits, the peak memory of all processes was 57 to 85% of what `plan` says, and the largest process's was 42 to 69%.

Five clients then trained five such problems on a cluster of four nodes, once on a directory and twice on etcd. Ranks stopped 120 times inside a direct exchange,
spin swap, borrowed round, remap or drop. Then they died, woke in time, woke too late, or lost their node, and 660 replies were lost besides.
All 5,824 steps that clients were told had the undisturbed run's bits, in order, and every run with a single owner finished by itself.

No workload of the fault catalogue had a frame pass, so `script/frames` was added. Its first run failed, because the fault point damaged lam
after the first frame pass, before any pass had written it. The point now strikes only vectors that hold data.

Nothing here reached index bits above 31 on the full vector. One UCC-like circuit lost its sector on the way through `write_qasm`, as it does in release 0.2.0.

## Starts, overlaps and reused ranks

A third round tested starts of several determinants, openings, overlaps, and what is now kept between small problems. It found no wrong computed value.
Most problems came in series of two to six on one connection or device, on 1 to 4 ranks. In the first, second and seventh rows each differed from the one before in one thing:
a coefficient (by as little as 1e-6), a sign, a gate, a matrix, the operator, the closing X gates, the layout, the wires' labels or the ranks.

| Test | Problems | Worst error |
| --- | --- | --- |
| 1 to 100 determinants on 8 to 12 qubits, real and complex, in both spin orders, against PySCF: energy, variance, density matrices, CI matrix, overlap, export and import. 467 came from files, in every form, with BOM, CRLF, quotes and titles | 657 | 4.8e-12 |
| Qiskit circuits with seven kinds of opening, over half of them transpiled at levels 0 to 3 and some routed: amplitudes, marginals, samples, overlaps and the primitives | 765 | 2.3e-12 in the last 360 |
| Starts in any irrep or in two, on 12 and 16 qubits, against ffsim | 159 | 4.3e-14 |
| ffsim's circuits on 8 to 22 qubits, after up to 500 determinants, with closing X gates and a saved simulation | 152 | 1.9e-13 |
| Dilute starts on 8 to 50 qubits, against a sparse simulation | 162 | 2.0e-13 |
| Molecular Hamiltonians on permuted or routed qubits, of which 66 needed CZ gates to regain their form. A third were also trained, resumed and grown | 84 | 1.2e-12 |
| PennyLane's preparations, measurements and Jacobians against `default.qubit`. Means from shots were within 3.2 of their estimated standard errors | 540 | 3.7e-14 |
| Shard files read as the format's page says, 56 of them with `flipped` | 60 | 8.9e-15 |
| `solve --determinants` on the command line, resumed on other ranks (the same bits), planned again, exported, and in `overlap` | 6 | 5.7e-14 |
| `FciSolver`'s energy and density matrices, against PySCF's for the same vector | 100 | 2.6e-13 |

Most gradients were compared with finite differences, and agreed within 7.6e-11. `FciSolver` stops at its own limits, so its CASCI energies were up to
1.1e-6 above PySCF's, and NEVPT2 differed by up to 6.3e-6. For OH without symmetry, its CASSCF ended 0.84 mHa higher, at a point where PySCF's also stays when it starts there.

| Finding | Now |
| --- | --- |
| `Interleaved signs:` or `orbital 0 first, interleaved signs` was skipped as a title, so the signs or the order of orbitals were wrong without a message | It is read, or refused |
| Weights with two decimals were read as imaginary parts, and a first line `a b a b 0.3` was skipped | Both are refused |
| The printed result of `large_ci(return_strs=False)` was refused, since PySCF calls its arrays `OIndexList` | It is read |
| `lucj` after determinants started at zero amplitudes, which for O2 is a stationary point, so it never trained | It starts from MP2, and in 200 steps the error falls to 5 mHa, where it stayed at 22 |

One alarm was false. ADAPT-VQE's second energy changed by up to 14 mHa when the qubits were permuted. It had chosen the same generators, but a round orders them by their qubits.

Of 214 conserving circuits with openings, two lost their sector, both after transpiling. Standing clusters, TCP, more than four ranks, warm starts and lattices were not tested in this round.
