# One circuit on several starts

## Problem

Release 0.3.0 refused excited states. Started from the determinants of water's second ¹A1 state, `solve` fell to the ground state.
Training one circuit on K orthogonal starts keeps the results orthogonal for nothing, but a plan knew only one start, and used it
everywhere: to skip amplitudes, to prove parities, and to check the adjoint sweep for damage.

## How a plan gets K starts

Only the last was built. The others were rejected on paper.

| Option | Verdict |
| --- | --- |
| Ancilla qubits that are entangled with the starts | K times the memory, and density matrices need two qubits an orbital |
| A plan for each start | K times the planning and tables in every round of ADAPT-VQE, and K layouts |
| A list of amplitudes for each start, which ranks load | Only a sector's plan loads. The full vector, tapering and half storage would each need new code |
| **Rotations between the starts' determinants, whose angles are the circuit's first parameters** | The planner learns nothing new. It proves what holds at all values, so starts of different irreps just keep fewer parities |

The optimizer sees those parameters with the derivative 0. Ranks got one loop, and no new kind of job: handovers and saved positions replay it like any other request.
An eigenstate is the same circuit at other values, so `analyze`, `ci_matrix`, `overlap` and `export` needed only its parameters.

## The elements between the states

We hoped to read them from lam after the adjoint sweep, where they would be free. But that sweep drops and skips whatever its own start cannot reach.
With equal weights the training needs only the trace. So the elements are measured once, at the end, from the means at K(K+1)/2 mixtures of starts, or K² for a complex circuit.

Those means come from a new plan, whose roundings follow the rank count. A run that had moved to other ranks would print other last digits than its twin.
So that plan is made for a number of ranks that follows from the run's stored split.

Unequal weights would make the circuit sort the states too. `FciSolver` trains equal ones under `state_average_`, since the exact states do not depend on them.

## Starts, pool and penalty

The worst root's error in mHa after 60 steps, and the parameters, in the calling process. [variants.py](several-states/variants.py) has the code.

| Variant | Water (8,10), 3 | N2 at 2 Å, 3 | C2, 3 | Formaldehyde, 4 of any irrep |
| --- | --- | --- | --- | --- |
| **Chosen** | 1.56, 630 | 10.9, 127 | 0.37, 167 | 0.87, 258 |
| Starts of all configurations with a weight over 0.1 | 1.55, 707 | 12.7, 147 | 0.54, 156 | 0.87, 258 |
| Over 0.01 | 1.47, 701 | 16.8, 203 | 1.78, 212 | 0.67, 257 |
| The two spins unpaired in the pool | 1.61, 1,231 | 4.6, 261 | 0.33, 293 | 0.87, 450 |
| No spin penalty | 1.29, 705 | 115, 131 | 0.43, 156 | 0.48, 257 |
| A penalty of 1, for the chosen 0.21, 0.13, 0.014 and 0.16 | 1.77, 724 | 17.4, 128 | 0.58, 181 | 1.51, 193 |
| Curvatures from the mean energy, and not each state's own | 1.56, 688 | 9.4, 150 | 0.38, 164 | 0.65, 311 |

Closer starts are no better, and twice much worse. A penalty costs steps, so it is only as large as the lowest state of higher spin demands. A fixed 0.25 would be too
much for C2, and too little once the wanted states span over half a hartree above that state. We expected each state's own energy to save steps. It saves up to a sixth of the angles instead.

Two roots can share their leading configuration, and a degenerate pair comes in any mixture. So a start is not taken root by root. It is the function of one configuration with the most weight in
what is left of the roots' span.

On a Hubbard lattice's sites these starts failed. A hop has opposite slopes in a determinant and in its mirror image, and a spin function has both. Errors of the lowest root at U = 4, after at most 300 steps:

| Starts | 3x2, 3 states | 3x2, 2 singlets | A chain of 6, 2 states |
| --- | --- | --- | --- |
| Spin functions | 0.18 | 0.21 | |
| The heaviest determinants | 0.014 | 3e-7 | 3.1: the two Néel states, with no slope at all |
| **Determinants, with amplitudes divided by 4 for each electron moved from the heaviest** | 1e-4 | 8e-4 | 0.002 |

Two and three sites still stopped at saddles, until the circuit [began with random gates](bugs/targets-lattice-states-stop-at-a-saddle.md).

Four roots of any spin of CH2 (4,4) stayed on a plateau, 0.07 mHa high. `FciSolver` leaves it by random gates, as it does for one state.

## Results

In `benchmarks/several_states.py`, 18 cases of 12 to 20 qubits ran to their end, in 38 to 274 steps. They have up to six roots, with open shells, degenerate levels and mixed irreps. No root was skipped, and the worst was 0.35 mHa high.
Three states of water in 32 qubits, on four busy cores, took 0.48 to 0.92 s a step, and one state 0.21 to 0.38 s. The floor is three times one.

## Optimised orbitals

A step makes K forward sweeps for the mean density matrices, moves the orbitals, and then makes its K evaluations. The mean energy by those matrices must agree with H psi's.
The usual limit ended too early. These are errors of the mean against PySCF in mHa, and steps:

| `pool_gain` | CH2, cc-pVDZ, 2 states | CH2, 6-31G, 3 | Water, 2 | LiH, 3 |
| --- | --- | --- | --- | --- |
| 2e-5 | 0.24, 51 | 0.15, 112 | 0.03, 93 | 0.02, 25 |
| 1e-5 | 0.02, 97 | 0.13, 124 | 0.02, 96 | 0.002, 29 |
| **4e-6** | 0.008, 139 | 0.05, 234 | 0.02, 105 | 0.002, 29 |
