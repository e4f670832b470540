"""Build a circuit and a Hamiltonian in Python, train on four ranks, and measure a correlation."""

import qshard

SPINS, LAYERS = 10, 5
bonds = [(k, k + 1) for k in range(SPINS - 1)]
ising = qshard.PauliSum.from_terms(
    [(-1.0, f"Z{a} Z{b}") for a, b in bonds] + [(-1.0, f"X{k}") for k in range(SPINS)]
)

builder = qshard.CircuitBuilder(SPINS)
for k in range(SPINS):
    builder.h(k)
for _ in range(LAYERS):
    for a, b in bonds:
        builder.rzz(builder.parameter(), a, b)
    for k in range(SPINS):
        builder.rx(builder.parameter(), k)
circuit = builder.build()
start = [-0.3] * len(circuit.parameters)

with qshard.Connection() as cluster:
    where = {"run": "runs/ising", "ranks": 4, "cluster": cluster}
    status = qshard.train(circuit, ising, start, steps=400, optimizer="lbfgs", **where)
    ends = qshard.PauliSum.from_terms([(1.0, f"Z0 Z{SPINS - 1}")])
    found = qshard.analyze(observables=[ends], variance=True, **where)

print(f"correlation of the ends {found.observables[0]:.4f}, variance {found.variance:.1e}")
print(f"energy {status.energy:.6f}")
