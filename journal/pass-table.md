# One home for each kind of pass

## Problem

Commits that added a pass touched 13 to 21 source files. A table held each kind's costs, but four dispatchers bound passes to sweeps, and a review counted
26 tests of a pass's type in 19 files. Most had an `else`, so a new kind would have been taken for an old one. The dispatcher of gates took it for tiles.

## Options

The first two were weighed on paper.

| Option | Verdict |
| --- | --- |
| One class for each kind, with its fields, costs and sweep | Planning would import every kernel, and the stored format would depend on the layers above it |
| `functools.singledispatch` in each layer | A missing entry shows only when it is called, and a subclass inherits its parent's |
| A row that names the type and the sweep, and methods for facts about the pass alone | Chosen |

A row names its sweep by a string, as it already named its kernels, because `placement` lies below `sweeps`. `sweeps/dispatch.py` resolves all of them when it is
imported, so a wrong name fails at once. The price is that the type checker does not see that a sweep takes its row's type.
Every sweep now takes one `Binding`, on either storage. A pass whose exact type has no row is an error.

The other checks asked what a pass does to the layout, to lam or to the start. Code below the table asks that too, so they became methods of the passes. Three checks could never fail, and went.
`tests/placement/test_pass_table.py` fails if a module names a kind of pass other than to annotate, derive from or build it.

## What a new pass touches

Seven source files, of which two are new:

1. its type, in its family's module in `arithmetic/`, which also has the family's union;
2. its row, in `placement/passes/`;
3. its sweep, and 4. its kernel;
5. the planner that chooses it;
6. `placement/planned_rates.py`, if it does a new kind of work;
7. `arithmetic/planner_version.py`.

That is a count from the code, since no pass has been added yet. A new family also enters `Phase` and `passes/table.py`. A test demands a pinned problem that gets the new pass.

## A wrong guess

A search for unused names found `RealRotation.is_plain_rotation`, and we deleted it. The type checker passed, and energies agreed to 1e-14. But it was read through
`getattr` with a default, so rotations no longer shared their trips through the registers. The [pinned plans](one-planner.md#pinned-plans) failed at their first run. It is now read as an attribute.

## Import circles

`lowering` imported `starts` and the reverse, and so did `sector` and `pool`. The starts are now a part of `lowering`, and the pool's passes are in `screening.py`.

The last circle that ran at import or call time had six modules of `model`: a circuit's methods imported, inside their bodies, modules that import the circuit. `Gate` and its checks now lie below `Circuit`, and the methods hold their own logic.
`lint-imports` forbids circles in the API, chemistry, the compiler and the model. Four are left in annotations alone, under `TYPE_CHECKING`: one each in `rank` and `sweeps`, and two in the coordinator.
In three of them a part names the object that owns it. A protocol for each owner would have repeated its attributes, and changed nothing that runs.
