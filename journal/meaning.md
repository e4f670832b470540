# What a state means

Up to release 0.5.0, each call guessed from the nearest operator whether qubits were electrons, in which spin order, and in which orbitals. A state that was evolved under a field,
used as a start or exported lost what had been known of it. Now a `Meaning` is found once, stored in the run's `spec`, and inherited. [Inputs](../docs/internals/inputs.md#what-a-state-means) has the rules.

## Where it is kept

| Option | Verdict |
| --- | --- |
| More notes in the problem | They are part of a run's identity, so old runs would refuse their own call |
| A field of `StateSource` | Every comparison takes problems, and a file of `export` could not carry it |
| The start's Hamiltonian in the `spec` | Faithful, but the `spec` travels with every entry of the ledger |
| **An attribute of the circuit, like its spin order** | In no hash. It passes through `start=`, `bind`, pickles and OpenQASM, and the client copies it into a new run's `spec` |

The notes are written as before, also where they hold a guessed order. Only `kind` says that the qubits are electrons, and nothing guesses that. Runs of formats up to 7 cannot tell
a guessed order from a stated one, and count theirs as stated.

## What is inherited of a guess

An order that only a lattice's terms or some gates suggest is passed on as evidence, not as a verdict. So the derived state gives the same answer or the same refusal as its start, and the user can still state the order.
A start that shows nothing leaves a gap, which a later Hamiltonian fills. In particular a field does not show that orbitals are restricted.

Gates suit any orbitals. So a circuit that was exported from a restricted run, and is then given with a molecule, takes that molecule's. Only a start's orbitals bind.

Telling a molecule's terms from a spin model's by their commutator with the number of electrons took 160 ms for 190,000 terms, where release 0.5.0's test of parities took 2 ms. Since a loop of `evaluate` may pay that
at each call, only the flips of the 32 largest terms are judged, in 7 ms.

The table of storages then showed a wrong guess: a chain of H4 in blocked order, with a field that flips spins, was refused as interleaved, since its even qubits are the orbitals of one parity. So the repulsion's terms are asked first.

## What it changes for users

- A circuit that carries a spin order counts as electrons in `analyze`, as it did in `structure_factor` and after `train`.
- `structure_factor` of a molecule's bare terms has a spin for each qubit unless an order is stated, as its documentation said and as `analyze` did. Guessing electrons there cannot be right for all spin models:
  a ladder of two chains is a Hubbard model but for Jordan-Wigner's strings.
- A lattice of spins as the Hamiltonian of electrons, or the reverse, is refused.
