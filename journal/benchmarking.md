# How the benchmarks compare

## Decisions

**Time the command line, not the kernels.** A step's time is what `qshard train --json` reports from
one commit to the next, so the coordinator, the digest and the ledger's `fsync` are in it. This
mattered: on a 24-qubit UCCSD circuit the two sweeps and the Hamiltonian took 31 ms, and the rest 20.

**Give the peers every help.** Their own Pauli sums are far too slow for a molecule, so PySCF applies
the Hamiltonian for them, Qulacs gets an adjoint sweep that does not repeat the forward pass, and
small cases try fewer threads. A sparse Hamiltonian was no faster for Lightning at 16 qubits
(0.230 s against 0.223 s), so it was left out.

**Peers read a plain list of gates**, not qshard's parser, so that a shared misreading cannot agree
with itself.

**Variants share an answer where they can.** A Qulacs step at 24 qubits takes about a minute, and four
encodings would each need one. Parity, Bravyi-Kitaev and blocked spins are the Jordan-Wigner state
followed by a few CX or CZ gates, so those circuits end with such gates and must give the plain
circuit's energy and gradient. Only the tapered one needs a peer of its own.

## What went wrong

- The answer check first fired on a peer. Merging gates for Kokkos with Qiskit's `ConsolidateBlocks`
  gave a 26-qubit QFT that was 1.1e-9 off, while Aer agreed with qshard to 3e-18. Unmerged, Kokkos
  agrees too, and is twice as fast with its own controlled-phase kernel.
- Qiskit 2.6 did not finish translating `xx_plus_yy` to a CZ basis in minutes. Going through CX works.
- OpenMP peers collapse on a shared machine: Qulacs took 2.6 s for a 16-qubit step that takes 0.35 s
  on a slower, quiet one. Ratios from a busy machine flatter qshard, and none is published.
- We took the quiet machine for a copy of the development one, and its 200 G FMA/s for a fault in the
  measurement. It had no AVX-512. That gave figures for both instruction sets.

## Every call beside a yardstick

Slow calls used to be found by chance, so `benchmarks/calls` has a row for each, and took the place of `adapter_cost.py`. A time alone
says nothing, and an earlier release hides what was always slow. So each row is set beside another library's call for the same answer, which also checks it.

- The first yardstick of `write_report` was `history`, and gave a ratio of 100 to 270. That measured Matplotlib, so it is now five plain charts.
- Eight ranks on cores that other programs use are meaningless for small calls: `overlap` of 8 qubits took 240 ms there, and 33 ms on reserved cores.
- Lightning's `vn_entropy` asked for 16 TiB at 20 qubits, so its `density_matrix` stands in.
- Sizes that every peer can run stop at 24 qubits. The slow planning of single passes at 38 qubits ([state-overlaps.md](state-overlaps.md)) did not show in the table.
