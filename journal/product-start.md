# A product as the start, and one spin's terms twice

"ns" is processor nanoseconds of one thread for each stored double of a real shard of `lucj-38` on 512 ranks, on a shared Emerald Rapids.

## Problem

With [windows](givens-windows.md) both sweeps took 312 ns, H psi 450 and the late terms 102. Two parts of that compute what is known. The first orbital rotation of a determinant is a product of two short vectors.
The first spin's gates were nearly free, since the other spin is still unflipped, but the second spin's ran on the whole state. And LUCJ gives both spins the same angles, so their own terms have the same mean.

## The product

| Question | Options | Choice |
| --- | --- | --- |
| A pass, or a start? | A pass would need a row in the table, slices, and a collective inside the schedule | A start. `reset` writes it, so copies of psi that are computed again, targets of a loss and the metric get it unchanged. The planner already knew starts that have reached many states |
| What makes the factors? | A small scalar kernel, or minors of the rotation's matrix. Or the kernel of blocks, on a sector whose other side is empty | The last. It takes any gates within a spin, with their derivatives and checksums. Half its lanes are empty, on 184,756 doubles |
| Jordan-Wigner strings through the other spin | Recognise the interleaved order, or solve for any CZ gates between the sides | Solve. If no CZ gates fit all first gates, there is no product. We did not look for a shorter opening |
| The contraction must not depend on the placement | Each rank could undo a factor with its own part of the contraction, and send nothing. But those parts round differently on other ranks. A full exact sum takes 64 bytes an entry | Round each term to a grid, and add integers |
| One integer or two? | One resolves 2^-51 of lam's length. Over 184,756 terms we estimated an error of 1e-11 for random signs, and terms below the grid would vanish all alike in a trained state | Two, which resolve 2^-75 |
| Who gets the sums? | An all-reduce sends them nine times on 512 ranks, or 2% of a step's bytes | One rank for each factor, along a tree. Each rank sends them once |

We expected fewer bytes too, and were wrong: the swap that the product removes moved an almost empty state. The pinned plans send 0.07% less at most.
The sweeps fell from 312 ns to 267, and writing and contracting take 6. The factors hold up all threads of a rank for some milliseconds, so small shards keep their gates.

## One spin's terms twice

If S exchanges the spins and S psi = psi at all parameters, H may be replaced by H + B - A, where A and B = S A S are the spins' own terms. The energy is the same function, so its gradient is too.

| Option | Verdict |
| --- | --- |
| Keep H, and take the derivatives of one spin's gates twice | It saves a third of the adjoint's multiply-adds on half the gates, which we count as 25 ns. It needs a symmetric lam, and so excludes the next |
| Double the columns' terms, and leave out the rows' | Chosen. The late terms go, which is 102 ns, or 12% of the step's computing |
| On one rank, the rows' terms share their bases with the terms between the spins | There the columns' go instead, since they cost more |
| A second phase with the true H, for the variance | It doubles the tables, and every new reader of H psi would have to know which to take |
| Two more passes at the end of the one phase, which add A - B, and which only a step skips | Chosen, as for [late terms](late-terms.md). Whoever runs the whole phase gets H psi |

The price falls on the variance. It runs those passes, and then the usual evaluation once more, because asking for it must change no bit of a gradient.

**The proof.** We first thought of comparing the user's gates with their mirror images. But a file spells out each Jordan-Wigner string as CZ gates, which differ between the spins, and lowering merges Z rotations with whatever is near.
So the proof comes after both are commuted away, where each axis is a sum of angles, and compares those as linear forms with exact fractions. Two circuits whose layers of commuting gates are equal as multisets are equal,
so it only asks whether each layer is its own image. That may miss a symmetric circuit, and cannot accept another.
UCCSD with shared angles fails rightly: a double excitation and its mirror image need not commute.

`lucj-26` with a fresh seed agrees with ffsim to 5e-14 in the energy and 4e-13 in every derivative, on three ranks, with the product forced and without it. A run whose rank was killed went on with the same bits.
