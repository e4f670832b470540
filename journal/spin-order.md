# Knowing the spin order

Qiskit and ffsim put all spin-up orbitals first, while OpenFermion and PennyLane alternate the spins. A layered circuit is the same file in either order.
Of twelve such circuits that were trained for stretched BeH2 in blocked order, three were later evaluated 0.26 to 0.77 hartree too high, in silence.

## Circuits and parameters

| Option | Verdict |
| --- | --- |
| Guess from the gates and the state | It refused nine of the twelve. It cannot be completed, but stays for what others wrote |
| Require an order unless the gates show one | No wrong value, but every plain layered circuit is refused, against the documented default |
| **What qshard makes carries its order** | Chosen. Trained parameters come from a run, which knows it |

A carried order is used if none is stated, since that gives the right value where a refusal would only ask for it. Both orders are written, because
interleaved parameters are as wrong under `blocked`. Only a stated order overrules gates that look otherwise: parameters may have been paired with another circuit.

- **Files** get a comment, which other readers of OpenQASM and `numpy.loadtxt` skip. OpenFermion's text has no comments, so operators get none.
- **A `Circuit`** holds the order beside its fields. As a field it would change the hash by which a stored run knows its problem.
- **Parameters in Python** are a subclass of `ndarray`. The usual program trains a circuit of its own and hands `status.params` to `evaluate`, so nothing else
  could carry the order. The cost is that autograd, which looks at exact types, needs `numpy.asarray` first.
- **A status** takes the order from a label of the run, so that polling does not fetch the problem. Older runs lack the label, but `trained_circuit`, `export` and
  `status --params` read their problem anyway.
- **A run on a molecule's Pauli terms** passes on the order that they show. It does not store that as stated, which would turn `--correlations` from qubits to orbitals.

## Without a molecule

`analyze` reports Sz and S² for any even number of qubits, so it must know an order even for a spin chain, whose user does not care. Refusing every doubt would
turn those users away, and following every hint would read an interleaved triplet, X on qubits 0 and 2, as a blocked singlet.

The strongest sign is the operator's commutator with each spin's count, which vanishes only in its own order. A cut leaves a remainder, so the two orders are compared.
The largest term is taken, not the sum: a Heisenberg chain of 2n sites breaks the blocked counts at one bond and the interleaved ones at all, so by the sum a long chain
looks blocked. The terms are followed if they also make the two spins of an orbital interact, or if the gates agree. Gates alone only lead to a refusal,
since rotations of the spin on each site keep the blocked counts too. A first determinant is heeded only beside an operator that may be one of electrons,
which lets the Néel state of four spins pass. Our first version also refused a singlet on qubits 0 and 1: products of dimers keep the blocked counts by chance.
So a circuit without parameters must join its two halves for that sign to count.
