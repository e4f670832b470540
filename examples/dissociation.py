"""Stretch lithium hydride, starting each geometry from the last one's result. Needs PySCF."""

import qshard

previous, errors = None, []
with qshard.Connection() as cluster:
    for distance in 1.6, 2.0, 2.4, 2.8:
        run = f"runs/lih-{distance}"
        solution = qshard.solve(
            f"Li 0 0 0; H 0 0 {distance}", run=run, warm_start=previous, ranks=2, cluster=cluster
        )
        previous = run
        errors.append(solution.energy - solution.exact_energy)
        print(f"{distance} Å: {solution.energy:.6f} Ha after {solution.status.step} steps")

print(f"largest error against full CI {max(errors):.6f}")
