# Tiles are subspaces, and the Clifford frame lasts for the whole sweep

## Problem

With all cores busy, a trip through memory costs as much as 60 to 80 rotations. `scramble-24` has
1,200 rotations, so its time is its number of passes. The starting design kept a Clifford frame
within each pass only, so that between passes the layout would be a permutation of qubits. The
prototype had kept one frame throughout, and its tiles could then be any subspace, but such a tile
touches every qubit, and so cannot be sharded.

## What we found

A pass may apply any linear map that keeps each tile in its place, for nothing, as it writes the
tile back. That is enough to make the next tile a plain set of axes, once the tiles so far span the
whole space. Handing the tile's axes out by order of next use does three jobs with one rule: the
overlap with the next tile goes to the lowest bits, the next tile is aligned, and the axes needed
last are free to go global. Planning runs backwards from the Hamiltonian, where the axes must be the
qubits. The other end is a basis state, and any frame will do there.

The first few passes from the Hamiltonian's end are not yet aligned. Limiting them to four extra
axes changed no pass count. At 38 qubits on 512 ranks the passes need exactly the stages' remaps
(4, 21 and 3 for `ladder`, `scramble` and `volume`).

## Options, in passes for tiles of 2^15 doubles

| Tiles | `ladder-24` | `scramble-24` | `ladder-28` | `random-26` |
| --- | --- | --- | --- | --- |
| Subspaces, three dimensions lost to the vector lanes, greedy | 25 | 50 | | 11 |
| Sets of qubits, all dimensions used, long search ([code](gate-tiles/count_passes.py)) | 16 | 51 | 20 | 7 |
| Subspaces, all dimensions used, greedy | 16 | 39 | | 9 |
| The same with a beam of 8 to 16 sequences of passes (chosen) | 15 | 38 | 17 | 7 |

A wider beam inside one pass, without looking at the next, gained at most two passes and could lose
one. Requiring 6 shared dimensions instead of 3 cost 5% more passes on `scramble-24`.

## Using the lanes' dimensions

Rotations across lanes would have needed four times as many cases in the register kernel, and would
have stopped AVX2 from doing half the lanes at a time. Instead a pass's turns are cut into spells
that each leave three dimensions alone, and the tile is transposed in cache between them. There are
about 35 such recasts in `ladder-24`, each as dear as 5 to 8 rotations.

## Wrong guesses

- We first hoped to make gradients independent of the tiling, by accumulating on a fixed grid inside
  the FMA. On paper the error at 38 qubits comes to 6e-11 times the Hamiltonian's norm, so it was
  not built.
- `volume-26` took 21 passes, and a wider beam did not help, so we took that for the limit. The
  search over qubit sets then found 7. Our commutation test had treated the imaginary axis as a
  qubit, so that no two complex matrices commuted. Two searches are a good check on each other.
- The tangent form's rescaling was first allowed at the start of any register group. AVX2 splits
  groups, and would have rescaled elsewhere and got other bits. Only the plan's steps count now.

## Not done

Runs of controlled phases are not merged. `qft-26` takes 3 passes, and 0.11 s on a busy machine.
Constant rotations still get a gradient in the adjoint, which wastes a third of their cost.
