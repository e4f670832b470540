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
- **Parameters in Python** must carry it themselves, since the usual program trains a circuit of its own and hands `status.params` to `evaluate`.
  They are a plain array whose `base` holds the order. We first gave users a subclass of `ndarray`, which kept it through copies. But autograd and `qml.grad`
  refused that even as a constant, so did encoders that go by exact types, and its pickles needed qshard. Metadata on the dtype would outlast copies too, but `numpy.save` warns of it.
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

An independent test, by a model, then crossed 13 generic circuits with 10 spin operators on 4, 6 and 8 qubits, and found ordinary ones refused: dimers that turn, on a Heisenberg chain.
A Néel state's `--correlations` had no way out at all, since a stated order turns them from qubits to orbitals. So terms on at most two qubits each that
fit no free electrons count as a spin model. And a doubt no longer blocks results that need no order: only the spin is then left out.
