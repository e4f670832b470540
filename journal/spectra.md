# Spectra and Green's functions

The image A psi may lie in another sector or irrep than psi, and a plan has one storage. A Green's function with D2h symmetry needs up to sixteen.

**One run with several plans.** The alternatives were weighed on paper, and not built.

| Option | Why not |
| --- | --- |
| One storage for the state and all images | 3 times the amplitudes, times the group's order, and the molecular kernels need one pair of counts |
| A run for each sector, driven by the client | `status`, `resume` and `--detach` would not see the whole |
| Applying A while a file is loaded | Forecast: about 100 ns for each amplitude and flip. That is 100 s for a dipole at 28 qubits, as long as its recurrence. It would need checks of its own |
| The sector's Pauli sweep from one format into another | Ranks would hold two ownerships, which no forecast, handover or position knows |

So an image is made by an ordinary operator in a joint storage, saved, and loaded by the plan of H. A digest ignores zeros and layouts, so the load is checked as any other.
The joint storage is twice a sector. For a ladder operator that changes the irrep it would be four times, but the parity of the spin's count makes up for the changed label.
Each change of plan starts new ranks. For water (8,6), all of G took 10 s with 4 plans, and 30 s when `storage="irrep"` forced 12.

**Off-diagonal elements come from overlaps.** A column needs one recurrence, with the other images held. Its error is linear in the residual, where the diagonal's is quadratic.
Polarisation would be quadratic too, in two vectors, but takes n(n+1)/2 recurrences. The worst errors in a NumPy model, 0.1 to 0.2 from the real axis:

| Steps | Hubbard 3x2: diagonal, others | Impurity model: diagonal, others |
| --- | --- | --- |
| 100 | 4e-7, 2e-4 | 7e-5, 1e-3 |
| 150 | 7e-15, 4e-10 | 2e-8, 2e-5 |
| 200 | 4e-15, 5e-15 | 1e-13, 1e-8 |
| 250 | 3e-15, 5e-15 | 2e-13, 2e-13 |

Holding each recurrence's last vector in place of its image would make all elements quadratic, but an extended run would then differ from one that began with more steps.

**Coefficients of two repetitions never mix.** Without reorthogonalisation, a change of 1e-13 soon changes every later coefficient, though not the function. `evolve` may adopt a repetition's state. A recurrence goes back to its last save instead.

**Ten applications make a step** up to 2^23 amplitudes, since a commit costs as much as a small application. The goal is rounded up and the result cut, so `steps` means the same at any size.

**Measured**, on four cores of a busy machine, in turn (`benchmarks/spectra.py`).

| Case | qshard | Lanczos on PySCF's H psi | Difference |
| --- | --- | --- | --- |
| 12 hydrogen atoms, one orbital, 50 steps | 8.9 s, 4.2 s | 64 s, 78 s | 5e-14 |

On 32 quiet vCPUs, that molecule with 100 steps took 6.3 s against 33.6, and differed by 1e-14. That is 5.3 times as fast, where we wanted 5, but it is one round, with the ranks' start. A round of the Hubbard chain, with both programs, was cut off after 40 s.
Free electrons on 30 qubits and three ranks (`--no-peer`) met their closed form to 3e-16.

**Two faults showed only when runs were moved or planned again.** An entry named just its present plan, so a backup lacked the one that holds the others. And `--replan` drops a run's vectors, which its record still listed.
