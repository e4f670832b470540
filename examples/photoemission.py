"""Water's ionisation energies and first bright state, from its exact ground state. It resumes."""

import qshard

water = qshard.load_molecule(
    "O 0 0 0.1173; H 0 0.7572 -0.4692; H 0 -0.7572 -0.4692", active_space=(8, 6)
)
with qshard.Connection() as cluster:
    ground, given = (
        qshard.exact(water, run="runs/water", cluster=cluster)[0],
        {"steps": 80, "cluster": cluster},
    )
    green = qshard.greens_function(ground, [1, 2, 3], diagonal=True, run="runs/green", **given)
    for orbital, removal in green.removal.items():
        k = removal.weights.argmax()
        print(f"orbital {orbital}: {-removal.poles[k]:.6f} Ha, weight {removal.weights[k]:.3f}")
    light = qshard.absorption(ground, run="runs/light", **given)
    print(f"first bright state: {light.poles[light.oscillator_strengths > 1e-6][0]:.6f}")
