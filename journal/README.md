# Journal

One file for each key design decision: the problem and how we knew, the options with their
numbers, what failed, and why we chose. A folder of the same name holds the code of options that
lost. Figures here are those of the day, often taken on a busy machine; current ones are in
[docs/performance.md](../docs/performance.md) and [docs/scaling.md](../docs/scaling.md).

Start with [starting-design.md](starting-design.md) and [two-plans.md](two-plans.md).
