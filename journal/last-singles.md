# The last singles turn the integrals

## Problem

Until its singles, UCCSD fills only the determinants of even excitation level, so half of both vectors is zeros. At half filling 38 qubits need 127 GiB, which just misses
a machine of 128. There are two ways to use the parity, and both were built.

| | Half storage (this file) | Skipping in the sweeps (`SectorStripPass`) |
| --- | --- | --- |
| Stored | The state before the singles. The parity is a label | The whole sector |
| Singles | They turn the integrals at every step | They are gates |
| H psi | Blocks, with the even half of the terms | Rotated bases, which mix the parities |
| The singles' derivatives | Density matrices | The adjoint sweep |

Times are from 4 vCPUs of a Xeon with AVX-512, on a host whose load changed them by up to two times within minutes. So only figures in one row compare. "ns" is core-nanoseconds for each stored double.

## The proof

A gate is a function of a few Pauli strings: its own, and Z on each mask that it tests. Walking back from the end, a fermionic single is taken if those commute with the span of all
later gates that were not taken. The span has at most two vectors a qubit, so this is linear in the circuit. The labels then come from the remaining gates, by the code that finds point groups.

- A string of Z may differ from Jordan and Wigner's by a whole conserved set. That is only a sign.
- In a routed circuit the strings lie between renamed qubits. The CZ gates that already mend the Hamiltonian mend the singles too.

We expected transpilers to leave stray Z gates behind the singles. They did not: all 48 of Qiskit's variants were recognised (levels 0 to 3, three sets of gates, routed on a line or not, bound or not).
A fourth label, beside those of D2h, needed no change in any kernel. Circuits with several layers keep no parity. That includes our Cr2 workloads of 24 to 32 qubits, which repeat their few excitations.

## Integrals that depend on the parameters

| Option | Verdict |
| --- | --- |
| Plan and bind H anew at each step | Planning takes seconds, and the tables would no longer be shared by a machine's ranks |
| Plan at random angles, and refill | A zero by accident would drop a term for good |
| Plan for the exact pattern, and refill | Chosen |

The pattern is the integrals' own, turned in Boolean arithmetic. Its entries hold a power of two above their block's root mean square. By Cauchy and Schwarz those bound the weights at any angles, so
the checks' bounds on rounding need nothing new. One-electron stand-ins have a further root of 2. Without it they can cancel a power of two when they are spread over pairs, and a test then gets a wrong answer.

`Refillable.refilled` returns a sweep that shares all tables but the weights. It knows nothing of singles: `LocalState.take_integrals` takes any function. Pair passes and rotated passes have no such method yet, since
labels rule both out. A rotated pass would repeat its two fits on the stored bases, and must be planned for integrals of full rank.

Turning uses the optimizer's ordered sum of rows, so nothing new is compiled. A seal cannot cover the quarter transformations, so everything is made twice and compared. Both together take
23 ms at 28 qubits and 60 ms at 32, on one thread.

Coefficients that were rounded to ten digits no longer cancel outside the sector, and an ordinary plan gives those terms to Pauli passes. Here they cannot stay Pauli terms. But the rotation commutes with the
projection on the sector, so the projected integrals give the exact energy and gradient. Only a variance in which the rest would show is refused.

## The singles' derivatives

They need the odd half of H in some form. Counted for 30 qubits:

| Way | Multiply-adds a stored double | Verdict |
| --- | --- | --- |
| The odd half of H psi, and two transition matrices | About 1,650 between the spins | Not built. It costs a second H (177 ns) and the matrices, and needs kernels whose target is another irrep |
| Two-particle density matrices | 1,100 between the spins, and 480 within them | Chosen: 300 ns with the kernel that there was. Orbital optimisation needs them too |

Tracing the one-particle matrices from these removed two of five passes, which had taken 12%. Letting a spin's sets of four orbitals begin with its sets of two saves three of 9 to 12 layouts, for all density matrices.
Their energy must equal that of H psi, which checks the refill and the matrices against each other at every step.

**This is far from the roofline.** At the 0.02 ns of H's multiply-adds it would take 32 ns. Between the spins it takes 0.15 to 0.18 ns for each useful one, from 30 to 38 qubits.

| Tried, between the spins | Before, ns | After, ns |
| --- | --- | --- |
| 24 cores a ticket in place of 4, so that no core has a panel alone | 214 | 214 |
| Chunks of 128 or 2,048 lines | 214 | 236, 213 |
| Panels of 24 members | 214 | 214 |
| No products at all, at 38 qubits | 580 to 690 | 38 |
| All entries point into the first-level cache, at 38 qubits | 580 to 690 | 470 |

We had guessed that panels of 12 MB made it wait for memory. It is rather the loop: about half of its lanes multiply members of different cores, and an entry has 12 instructions beside its 9 products.
Lanes that hold eight cores of one shape would need 48 instructions where these need 126. But such panels take 32 MB a thread at 38 qubits, unless lines go by blocks, which packs each amplitude three times as often.
We counted 1.65 for that pass and 1.15 for a step, and did not build it. Half storage would still be no quicker than the other design.

## The whole circuit's state

| Option | Verdict |
| --- | --- |
| Save the half, with the rotation in the manifest | Half the disk. But a program that reads shard files would get another state than the circuit's |
| Apply the singles in place, from psi into psi and lam | A new kernel, and files of two irreps |
| Keep the plan of the whole circuit inside the plan | Chosen. Its one vector is as large as the two halves, and it costs a forward sweep |

It had three pitfalls. We saw the first two in the code, and the fault trials found the third.

- An idle thread of the team keeps its last call's arguments, and would keep the old vectors in memory. It now drops them.
- The leader's probe runs passes of the job's own plan, and failed on a density pass.
- `status` showed the saved state's digest if the last step had one, and else the half's. All three fault trials took that for a broken promise 8. The saved state now has a field of its own.

The variance sends the odd terms through Pauli passes: 3.3 s against 0.75 at 28 qubits. Molecular passes onto another irrep would cure that, as they would [for point groups](irrep-observables.md#what-is-still-slower).

## The choice

| Circuit, ranks | Half over whole: forecast | Measured, best of three, s | Bytes sent |
| --- | --- | --- | --- |
| `uccsd-28`, 1 | 1.38 | 0.80 and 0.68 | |
| `uccsd-pennylane-30`, 1 | 1.24 | 4.1 and 3.9 | |
| `uccsd-mp2-30`, 1 | 1.20 | 5.5 and 4.5 | |
| One layer of UCCSD for Cr2 in 32 qubits, 1 | 1.89 | 3.5 and 2.2 | |
| One layer of `kupccgsd` in 28 qubits, 1 | 0.17, without the turning | 0.19 and 0.55 | |
| `uccsd-30`, 4 | 0.92 | | 0.70 |
| `uccsd-38`, 16 | 1.09 | | 0.82 |
| `uccsd-40`, 32 | 1.24 | | 0.96 |

The last three rows are from before the shorter tour. Against the kernels of release 0.3.0, half storage had gained 1.64 for `uccsd-30`. Rotated bases and strips gained more, so one parity does not pay.
Pair doubles keep one for each orbital, of which four are used, and that does. Half storage must be forecast 15% quicker. An estimate in its favour comes first and takes 15 to 150 ms, so no `uccsd` above is planned twice.
At first it left out the turning, so dilute sectors with pair doubles were planned twice in vain: 4.0 s instead of 1.2 for 3+3 electrons in 44 qubits, and 2.0 s instead of 0.5 for 4+4 in 32.

**When memory decides.** The two storages round differently, so whatever chooses between them becomes part of "started alike".

| Decided by | Verdict |
| --- | --- |
| The user alone | 38 qubits are refused on a machine that can train them |
| The memory that is free | A neighbour's job would change a run's bits, and slow all its steps |
| The size of the memory | Chosen. It changes only with the machines. If others hold what the plan needs, the job is refused, and a warning names `--storage half` |

The choice of ranks on a cluster had read the free memory, against the promise. It now reads the size too.

## Result

| `uccsd`, one rank | Peak of all processes | Release 0.3.0 |
| --- | --- | --- |
| 32 qubits, with a save | 1.64 GiB | 2.89 GiB. Energies differ by 2e-15 |
| 38 qubits, chosen by `auto` on 125 GiB | 64.25 GiB | Its vectors alone take 127 GiB |

The step of 38 qubits was run once, at `bce7f47e`, on 4 vCPUs that other jobs shared. It took 2,139 s: 93 forward, 1,740 for the density matrices and H psi, and 193 backward.
It passed all checks for damage. No other program has confirmed its energy.
