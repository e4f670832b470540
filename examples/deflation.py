"""Find an excited state by deflation, with SciPy's optimizer. Kill it and run it again at will."""

import numpy as np
from scipy.optimize import minimize

import qshard

chain = qshard.hubbard(4, u=4.0)
circuit = qshard.build_ansatz("kupccgsd", chain, layers=4).circuit
start = 0.3 * np.sin(np.arange(len(circuit.parameters)) ** 2.0)

with qshard.Connection() as cluster:
    lower = []
    for name in "ground", "excited":
        loss = qshard.Loss(chain, fidelities=[(5.0, state) for state in lower])
        with qshard.open_run(circuit, loss, run=f"runs/{name}", cluster=cluster) as objective:
            found = minimize(objective.value_and_gradient, start, jac=True, method="BFGS")
        lower.append((circuit, found.x))
        energy = qshard.evaluate(circuit, chain, found.x, cluster=cluster).energy
        print(f"{name} state after {objective.step} evaluations: {energy:.6f}")
