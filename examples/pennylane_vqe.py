"""An ordinary PennyLane optimisation of H4. Only the line that makes the device names qshard."""

import pennylane as qml

atoms = qml.numpy.array([[0.0, 0.0, 1.8 * k] for k in range(4)], requires_grad=False)
hamiltonian, qubits = qml.qchem.molecular_hamiltonian(["H"] * 4, atoms)
singles, doubles = qml.qchem.excitations(4, qubits)
device = qml.device("qshard.qubit", wires=qubits, ranks=4)


@qml.qnode(device)
def energy(angles):
    qml.AllSinglesDoubles(angles, range(qubits), qml.qchem.hf_state(4, qubits), singles, doubles)
    return qml.expval(hamiltonian)


angles = qml.numpy.zeros(len(singles) + len(doubles))
optimizer = qml.MomentumOptimizer(stepsize=0.6, momentum=0.4)
for _ in range(25):
    angles = optimizer.step(energy, angles)
print(f"energy {energy(angles):.6f}")
