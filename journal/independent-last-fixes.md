# An independent attempt on the last fixes of 0.5.0

A model that wrote none of the code spent 30 minutes on three changes, through the Python interface and the command line.
It had four cores of an overloaded machine. Its references were closed forms, symmetries, NumPy, mpmath, Qiskit's statevector, uninterrupted twins and release 0.4.1.

## What the compiler removes, and imaginary time

The first fix of [dropped residues](bugs/dropped-residue-times-a-large-spread.md) sized the budgets by the operators. So the attempt looked for anything else that multiplies an error.

| Found | Off by | Repeated after the fix |
| --- | --- | --- |
| A loss's weight on the energy, of 50 or 2,000 | 2.5e-10, 3.8e-9 | Right |
| A weight of 50 on a fidelity | 2.2e-10 | Right |
| A loss's variance, with coefficients of 30 | 1.6e-10 | Right |
| A step with an angle of 9e-14, repeated 5,000 times | 4.5e-10 | Right |
| 2e-12 X0 in H, evolved to the time 9, with the observable 10 Y0 | 3.6e-10 | Right |
| A spectrum's weights | 3.4e-10 | Right |
| The derivative of a parameter that 40 gates use | 2.8e-10 | Right |
| The observable 8 X, asked later of an evolution's stored state | 1.5e-10 | Right |
| Imaginary time from a triplet that lies 0.017 above a singlet, at the time 675 | 1.3e-9 | It stops in time |
| 50 angles of 1.9e-14 under 200 Z, or 5,000 of 9e-16 under 50 Z, which the fix calls unproven | 1.6e-10, 1.9e-10 | Not fixed when the attempt ended |

Each fix also refused or slowed something sound:

- Of 72 files from Qiskit, 63 were compared with 0.4.1 at first. Files with pi to 14 or 15 digits had lost their sector under water or HCl. They have it again.
  Two of the 72, from levels 2 and 3 under HCl, now conserve a count on only 10 of their 20 qubits. As the start of an evolution, nine conserve less than in 0.4.1's training.
- The second bound on imaginary time refused water from Hartree-Fock at the time 10, and HCl at 1, if H was also an observable. They pass now. Stretched water with that observable still stops at the time 20, though it passed under the first bound.
- A start with a tiny overlap stops at once, as documented. A Heisenberg chain of 10 from a domain wall does so at the time 1.

These held. The energies of 54 of those files agreed with Qiskit's states to 7e-13. Real time agreed with mpmath to 3e-11, at the time 10,000 for H2 and 1,000 for a chain with a constant of 4,600.
Two trainings of 0.4.1 whose circuits are now lowered differently went on with 0.4.1's bits. Its ADAPT run asked for `--replan`, as documented.

## Runs whose target is lost

The readers were a training from a start, a loss with fidelities, an evolution and a spectrum. Files were removed, cut short or changed in one bit. No value differed from its twin's.

| Found | Repeated after the fix |
| --- | --- |
| **A standing cluster hung with all slots idle.** Three of six clusters that ran four readers while nodes were killed or paused did so. One node that joins or dies is enough, if a run's repair has no slots just then. By the code, a change of machines has the waiting run's claim sized again. Nothing does that, and no later run is admitted meanwhile | The join, and those three clusters with the same seeds, ended. Their 44 runs had the bits of their twins, through 13 faults |
| Commands on private clusters that need one lost state at once each begin its repair. All but one fail with "another coordinator has written" | Not fixed when the attempt ended |

Without a change of machines, standing clusters repaired chains of runs for four readers at once. A run also came through `cluster down` and `up`, and a private one through Ctrl-C and SIGKILL during the repair.
Stopping the repair fails the reader with that cause, and the same call then succeeds.

## The tracer

Nothing false was found. All ranks ran on one machine, so the table's account of a slow network was not tested.

| Case | The table | Measured otherwise |
| --- | --- | --- |
| Three steps of 24 qubits, s | 2.18, 3.69, 2.47 | 2.18, 3.69, 2.48 by the history |
| Bytes of a step, GB | 4 × 0.160 | 0.642 |
| A rank is stopped for 3 s | Frozen for 3.05 s, and the most awaited | |
| A rank is stopped for three quarters of the time, 60 or 300 ms at once | One rank computed for 3.0 and 2.5 s, and was the most awaited. The median was 1.2 | |
| A rank is killed, s | A gap of 1.2 with a new launch, and a step of 1.88 | 3.08 from commit to commit |
| A save, s | 0.64 on disk | 0.61 |
| An ADAPT run's steps, growths and gaps, s | 2.38 | 2.31 |

The tool also read traces of `exact`, `evolve`, spectra, losses, the natural gradient and separate commands in one folder.
Stops of under half a second count as whatever the rank was doing, and show as computing without CPU. A rank that only passes a late sum on is listed as awaited too. Runs whose folders have the same last name share a row.
