"""Watch a Neel state melt on a Hubbard ladder, then cool it to the ground state. It resumes."""

import numpy as np

import qshard

ladder, builder = qshard.load_molecule("hubbard 3x2 u=4"), qshard.CircuitBuilder(12)
for site in range(6):
    builder.x(2 * site + site % 2)
spin = qshard.PauliSum.from_terms([(-0.25, "Z0"), (0.25, "Z1")])

with qshard.Connection() as cluster:
    times, where = np.linspace(0, 2, 9), {"cluster": cluster}
    found = qshard.evolve(builder.build(), ladder, times, {"spin": spin}, run="runs/melt", **where)
    for time, value, overlap in zip(times, found.values["spin"], found.overlaps, strict=True):
        print(
            f"t = {time:.2f}: first spin {value:+.4f}, return probability {abs(overlap) ** 2:.4f}"
        )
    cooled = qshard.evolve(found.state, ladder, [30.0], imaginary=True, **where)
    print(f"energy after cooling: {cooled.energies[-1]:.6f}")
