"""A client that writes down all that it sends and gets. `record.py` starts it.

    client.py ROLE NAME FOLDER INPUTS CLUSTER_FILE [KIND...]

A run's name is KIND-VARIANT-SERIAL. Without a cluster file ("-") it is a directory in FOLDER.
"""

import hashlib
import json
import logging
import subprocess
import sys
import threading
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import cache
from pathlib import Path
from random import Random

import numpy as np
import problems as p

import qshard

QSHARD = str(Path(sys.executable).with_name("qshard"))
ROW = "step", "energy", "gradient_norm", "accepted", "time", "active_ranks", "wire_bytes"
ROW += "rounding_bound", "retries"
SGD = {"name": "sgd", "learning_rate": p.RATE}
OPTIMIZERS = {
    "adam": "adam",
    "churn": "adam",
    "spsa": "spsa",
    "natural": {"name": "natural", "learning_rate": p.RATE, "metric_shift": p.SHIFT},
}
EXTENDED = "adam", "lbfgs", "loss", "start", "kept", "spectrum"
"""These are first asked for half of their steps. Their twins are not."""


class CommandError(Exception):
    """The command line has ended with another code than 0."""


def plain(value):
    if isinstance(value, complex):
        return [value.real, value.imag]
    return value.tolist()


def digest(value):
    return hashlib.sha256(json.dumps(value, sort_keys=True, default=plain).encode()).hexdigest()


def row(step):
    return [step[key] if isinstance(step, dict) else getattr(step, key) for key in ROW]


def brief(status):
    get = status.get if isinstance(status, dict) else lambda key: getattr(status, key)
    found = {key: get(key) for key in ("state", "step", "steps", "energy", "params", "message")}
    if manifest := get("manifest"):
        found["manifest"] = {
            "step": manifest["step"],
            "plan": manifest["plan"],
            "keys": sorted(key for key, value in manifest.items() if value is not None),
            "shards": [[own["start"], own["stop"], own["digest"]] for own in manifest["shards"]],
            "optimizer": digest(manifest["optimizer"]),
        }
    return found


@cache
def circuit(kind):
    qubits, gates = p.circuit(kind)
    builder = qshard.CircuitBuilder(qubits)
    for name, on, k in gates:
        builder.add(name, list(on), [] if k is None else [builder.parameter(f"t{k}")])
    return builder.build()


def pauli(terms):
    return qshard.PauliSum.from_terms(terms)


def chain(u):
    return qshard.hubbard(p.SITES, u=u, electrons=p.ELECTRONS)


def parts(name):
    return [f"{name}.{point}.0" for point in p.POINTS] if name.startswith("sweep") else [name]


class Client:
    def __init__(self, name, folder, inputs, file):
        self.name, self.folder, self.inputs, self.file = name, folder, inputs, file
        self.path, self.lock, self.dice = folder / f"{name}.jsonl", threading.Lock(), Random(name)
        self.log = self.path.open("a", buffering=1)
        self.own = threading.local()
        self.at = {"cluster": qshard.Connection(file)} if file else {}

    def write(self, event, **fields):
        line = {"event": event, "call": self.own.call, "at": time.time(), **fields}
        with self.lock:
            self.log.write(json.dumps(line, default=plain) + "\n")

    def call(self, op, run, function, **arguments):
        """Return the answer, or None after an error."""
        self.own.call = f"{self.name}/{threading.get_native_id()}/{time.time_ns()}"
        self.write("sent", op=op, run=run, **arguments)
        try:
            answer = function()
        except (qshard.QshardError, CommandError) as error:
            return self.write("error", type=type(error).__name__, message=str(error))
        except Exception:
            return self.write("error", type="Crash", message=traceback.format_exc())
        self.write("answer", answer=answer)
        return answer

    def place(self, name):
        return name if self.file else str(self.folder / "runs" / name.replace(".", "/", 1))

    def teller(self, name):
        call = self.own.call

        def tell(step, run=name):
            self.own.call = call
            self.write("step", run=run, row=row(step))

        return tell

    def command(self, *words, on_step=None):
        """Return the lines of JSON, but for the steps that `on_step` takes."""
        words = [QSHARD, *map(str, words), *(["--cluster", self.file] if self.file else [])]
        lines, errors = [], self.folder / f"{self.name}-{threading.get_native_id()}.stderr"
        with errors.open("w+") as error:
            with subprocess.Popen(words, stdout=subprocess.PIPE, stderr=error, text=True) as child:
                for found in map(json.loads, child.stdout):
                    (on_step if on_step and "accepted" in found else lines.append)(found)
            error.seek(0)
            said = error.read()
        if "Traceback" in said:
            raise RuntimeError(said)
        if child.returncode:
            raise CommandError(f"exit {child.returncode}: {said[-700:]}")
        return lines

    def compute(self, name, kind, variant, steps=None, op="compute", **more):
        work = getattr(self, f"_{kind}", self._train)
        steps = steps or p.STEPS.get(kind)
        options = {"run": self.place(name), "ranks": 4, "threads": 1, **self.at, **more}
        return self.call(
            op,
            name,
            lambda: work(kind, variant, steps, options | {"on_step": self.teller(name)}),
            kind=kind,
            variant=variant,
            steps=steps,
        )

    def _stored(self, variant):
        return qshard.RunState(self.place(f"ground-{variant}-0"), 0)

    def _train(self, kind, variant, steps, options):
        operator = pauli(p.terms(p.circuit(kind)[0], variant))
        options |= {"steps": steps, "optimizer": OPTIMIZERS.get(kind, SGD), "save_state": 25}
        if kind == "loss":
            states = (p.LOSS["stored"], self._stored(variant))
            states = [states, (p.LOSS["circuit"], (circuit(kind), p.angles(kind, variant) / 2))]
            weights = {key: p.LOSS[key] for key in ("energy", "variance")}
            operator = qshard.Loss(chain(p.quenched(variant)), states, **weights)
            options["spin_order"] = "interleaved"
        if kind == "start":
            operator, options["start"] = chain(p.quenched(variant)), self._stored(variant)
        if kind in p.BIG:
            options |= {"transport": "tcp", "save_state": "final" if kind == "kept" else "never"}
        if kind == "lent":
            operator = self.inputs / "lent0.fcidump"
            options |= {"spin_order": "blocked", "spare_memory_gib": 1}
        status = qshard.train(circuit(kind), operator, p.angles(kind, variant), **options)
        return {"status": brief(status)}

    def _line(self, options, *words):
        places = "--run", options["run"], "--ranks", 4, "--threads", 1, "--json"
        return self.command(*words, *places, on_step=options["on_step"])

    def _files(self, kind, variant):
        return self.inputs / f"{kind}.qasm", "--params", self.inputs / f"{kind}{variant}.params"

    def _lbfgs(self, kind, variant, steps, options):
        files = *self._files(kind, variant), self.inputs / f"terms{variant}.txt"
        self._line(options, "train", *files, "--steps", steps, "--optimizer", kind)
        return {"status": brief(qshard.status(options["run"], **self.at))}

    def _imaginary(self, kind, variant, _, options):
        files = *self._files(kind, variant), self.inputs / f"terms{variant}.txt"
        times = "--times", ",".join(map(repr, p.IMAGINARY_TIMES)), "--imaginary"
        more = "--observable", self.inputs / "observable.txt"
        found = self._line(options, "evolve", *files, *times, *more)[-1]
        (values,) = found["values"].values()
        own = {key: found[key] for key in ("energies", "overlaps", "log_norms")}
        return own | {"values": values, "status": brief(found["status"])}

    def _simulate(self, kind, variant, _, options):
        picked = "--amplitudes", ",".join(map(str, p.PICKED))
        found = self._line(options, "simulate", *self._files(kind, variant), *picked)[-1]
        return {"amplitudes": [found["amplitudes"][str(k)] for k in p.PICKED]}

    def _exact(self, _, variant, __, options):
        file = self.inputs / f"terms{variant}.txt"
        found = self._line(options, "exact", file, "--states", 2)[-1]
        return {"energies": found["energies"], "status": brief(found["status"])}

    def _ground(self, _, variant, __, options):
        found = qshard.exact(chain(p.repulsion(variant)), **options)
        return {"energies": found.energies, "status": brief(found.status)}

    def _search(self, _, variant, __, options):
        found = qshard.exact(chain(p.repulsion(variant)), states=3, **options)
        return {"energies": found.energies, "status": brief(found.status)}

    def _casscf(self, _, variant, __, options):
        molecule = qshard.load_molecule(p.hydrogens(variant), basis="6-31g", active_space=(6, 6))
        found = qshard.exact(molecule, optimize_orbitals=True, **options)
        own = {"energies": found.energies, "mo_coeff": found.mo_coeff}
        return own | {"status": brief(found.status)}

    def _solve(self, kind, variant, _, options):
        ansatz = {"name": "adapt", "max_angles": 40} if kind == "adapt" else "uccsd"
        found = qshard.solve(self.inputs / f"solve{variant}.fcidump", ansatz=ansatz, **options)
        grown, params = qshard.trained_circuit(options["run"], **self.at)
        own = {key: getattr(found, key) for key in ("energy", "exact_energy", "variance")}
        more = {"ranks": 3, "threads": 1, **self.at}
        state = qshard.simulate(grown, params, amplitudes=sector(), **more).amplitudes
        state = {str(k): complex(value).real for k, value in state.items()}
        return own | {"state": state, "status": brief(found.status)}

    _adapt = _solve

    def _scipy(self, kind, variant, _, options):
        from scipy.optimize import minimize

        del options["on_step"]
        asked, operator = [], pauli(p.terms(10, variant))
        name = Path(options["run"]).name

        def answer(x):
            value, gradient = objective.value_and_gradient(x)
            asked.append([x.copy(), value, gradient.copy()])
            self.write("point", run=name, row=[len(asked), value, digest(asked[-1])])
            return value, gradient

        with qshard.open_run(circuit(kind), operator, **options) as objective:
            start, limit = p.angles(kind, variant), {"maxiter": 120}
            minimize(answer, start, jac=True, method="BFGS", options=limit)
        return {"points": asked[::10], "status": brief(qshard.status(options["run"], **self.at))}

    def _evolve(self, _, variant, __, options):
        operator, observed = chain(p.quenched(variant)), {"double": pauli(p.DOUBLE)}
        found = qshard.evolve(
            self._stored(variant), operator, p.REAL_TIMES, observed, save_state=20, **options
        )
        own = {"energies": found.energies, "overlaps": found.overlaps}
        return own | {"values": found.values["double"], "status": brief(found.status)}

    def _spectrum(self, _, variant, steps, options):
        found = qshard.spectrum(self._stored(variant), pauli(p.SPIN), steps=steps, **options)
        return {"values": found.at(p.FREQUENCIES), "status": brief(found.status)}

    def _green(self, _, variant, steps, options):
        state = self._stored(variant)
        found = qshard.greens_function(state, p.GREEN_ORBITALS, steps=steps, **options)
        return {"values": found.at(p.FREQUENCIES), "status": brief(found.status)}

    def _sweep(self, kind, variant, steps, options):
        tell, name = options.pop("on_step"), Path(options["run"]).name
        points = qshard.sweep(
            {point: pauli(p.terms(10, 3 * variant + k)) for k, point in enumerate(p.POINTS)},
            circuit=circuit(kind),
            starts=[p.angles(kind, variant)],
            steps=steps,
            optimizer=SGD,
            at_once=3,
            on_step=lambda point, step: tell(step, f"{name}.{point}"),
            **options,
        )
        if late := [f"{own.state}: {own.message}" for own in points if own.state != "done"]:
            raise qshard.QshardError("; ".join(late))
        return {"ends": [[own.step, own.energy, own.params] for own in points]}

    def status(self, name, by_line=False):
        if by_line:
            return self.call(
                "status", name, lambda: brief(self.command("status", name, "--json")[0])
            )
        return self.call("status", name, lambda: brief(qshard.status(self.place(name), **self.at)))

    def history(self, name, by_line=False):
        def by_api():
            events = qshard.history(self.place(name), **self.at)
            steps = [row(own) for own in events if isinstance(own, qshard.Committed)]
            told = [own for own in events if isinstance(own, qshard.Notice)]
            return {"rows": steps, "notices": [[n.kind, n.step, n.time, n.message] for n in told]}

        def by_command():
            return {"rows": [*map(row, self.command("history", name, "--format", "jsonl"))]}

        return self.call("history", name, by_command if by_line else by_api)

    def watch(self, name):
        def follow():
            last = qshard.watch(name, self.teller(name), after_step=0, **self.at)
            return {"status": brief(last)}

        return self.call("watch", name, follow)

    def finish(self, name, kind, variant):
        """Take a run to its end, though others may stop it."""
        if kind in EXTENDED and self.file:
            self.compute(name, kind, variant, p.STEPS[kind] // 2)
        if kind == "spsa":  # It must end with no client that asks for it.
            self.compute(name, kind, variant, op="detach", detach=True)
            self.watch(name)
        for _ in range(8):
            answer = self.compute(name, kind, variant)
            if answer and answer.get("status", {"state": "done"})["state"] == "done":
                return
            for _ in range(2):
                self.status(parts(name)[0])
                time.sleep(0.7)
            if kind in ("adam", "start", "evolve", "search", "green"):
                self.call("resume", name, lambda: self._resume(name))

    def _resume(self, name):
        return {"status": brief(qshard.resume(name, on_step=self.teller(name), **self.at))}

    def is_due(self):
        return not (self.folder / "calm").exists()

    def own_runs(self, kinds):
        """After a kill, the client that is started again repeats the calls for its last run."""
        mark = self.folder / f"{self.name}.serial"
        serial = int(mark.read_text()) if mark.exists() else 0
        while True:
            mark.with_suffix(".new").write_text(str(serial))
            mark.with_suffix(".new").rename(mark)
            kind = kinds[serial % len(kinds)]
            variant = 0 if kind in p.BIG else serial // len(kinds) % 2
            name = f"{kind}-{variant}-{self.name}n{serial}"
            self.finish(name, kind, variant)
            if kind in ("adam", "natural", "search", "evolve", "loss", "spectrum"):
                self.compute(name, kind, 1 - variant, op="change")
            serial += 1
            if not self.is_due() and serial >= len(kinds):
                return

    def churn(self, _):
        """Use one name for two problems in turn, and make requests between."""
        variant = 0
        while self.is_due():
            self.finish("churn", "churn", variant)
            self.history("churn")
            while not self.call("delete", "churn", self._delete) and self.status("churn"):
                time.sleep(1)
            self.status("churn")
            variant = 1 - variant
            for _ in range(3):
                self.request()
                time.sleep(1)

    def _delete(self):
        qshard.delete("churn", **self.at)
        return True

    def request(self):
        seed, variant = self.dice.randrange(10**6), self.dice.randrange(2)
        options = {"ranks": self.dice.randint(1, 5), "threads": 1, **self.at}
        op = self.dice.choice(["evaluate", "amplitudes", "from-stored"])
        kind = "start" if op == "from-stored" else "adam"
        x, layout = p.angles(kind, seed), self.dice.sample(range(10), 10)

        def ask():
            if op == "amplitudes":
                found = qshard.simulate(
                    circuit(kind), x, amplitudes=p.PICKED, layout=layout, **options
                )
                return [complex(found.amplitudes[k]) for k in p.PICKED]
            more, operator = {"layout": layout}, pauli(p.terms(10, variant))
            if op == "from-stored":
                more, operator = {"start": self._stored(variant)}, chain(p.quenched(variant))
            found = qshard.evaluate(circuit(kind), operator, x, gradient=True, **more, **options)
            return [found.energy, *found.gradient]

        self.call(op, None, ask, seed=seed, variant=variant, ranks=options["ranks"])

    def look(self, _):
        """Read the runs of others, follow them, and sometimes stop one."""
        names, stop_at, spared = ["churn"], time.time() + 10, {"ground-0-0", "ground-1-0"}
        while self.is_due():
            running = self.call("jobs", None, self._running) or []
            names = (names + [name for name in running if name not in names])[-12:]
            name = self.dice.choice(running if running and self.dice.random() < 0.7 else names)
            op = self.dice.choices(["status", "history", "watch"], [10, 3, 0.5])[0]
            by_line = self.dice.random() < 0.03
            if time.time() > stop_at and name in running and name not in spared:
                spared |= {name} - {"churn"}
                stop_at = time.time() + self.dice.uniform(8, 20)
                self.call("stop", name, lambda name=name: qshard.stop(name, **self.at) and None)
                self.status(name)
            elif op == "watch":
                self.watch(name)
            else:
                getattr(self, op)(name, by_line)
            time.sleep(self.dice.uniform(0, 0.5))

    def _running(self):
        jobs = qshard.cluster_status(self.at["cluster"]).jobs
        return [job.run for job in jobs if job.state == "running" and job.run and job.step]

    def ground(self, _):
        for variant in 0, 1:
            self.finish(f"ground-{variant}-0", "ground", variant)

    def twins(self, kinds):
        for kind in kinds:
            for variant in (0,) if kind in p.BIG else (0, 1):
                self.compute(name := f"{kind}-{variant}-0", kind, variant)
                for part in parts(name):
                    self.history(part)
                if kind == "ground":
                    self.stored(name)

    def stored(self, name):
        def read():
            found = qshard.analyze(run=self.place(name), amplitudes=range(4**p.SITES)).amplitudes
            return [complex(found[k]).real for k in range(4**p.SITES)]

        self.call("stored", name, read)

    def review(self, words):
        """Read every run. Verify and analyze the last of each kind, after a repair if asked."""
        sent = []
        for path in self.folder.glob("*.jsonl"):
            for line in path.read_text().splitlines():
                with suppress(ValueError):
                    sent += [json.loads(line)] if '"op": "compute"' in line else []
        sent = [own for own in sorted(sent, key=lambda own: own["at"]) if own["run"] != "churn"]
        last = {(own["kind"], own["kind"] == "ground" and own["variant"]): own for own in sent}

        def examine(own):
            name = parts(own["run"])[0]
            for repair in [True] * ("repair" in words) + [False]:
                self.call("repair" if repair else "verify", name, lambda r=repair: verify(name, r))
            if own["kind"] in ("adam", "lbfgs", "scipy", "start", "evolve", "ground", "kept"):
                self.call("analyze", name, lambda: analyze(name))

        def verify(name, repair):
            return {"problems": qshard.verify(name, repair=repair, **self.at).problems}

        def analyze(name):
            seen = qshard.analyze(run=name, observables=[pauli(p.DOUBLE)], **options)
            return list(seen.observables)

        options = {"ranks": 3, "threads": 1, **self.at}
        names = {part for own in sent for part in parts(own["run"])}
        with ThreadPoolExecutor(6) as pool:
            list(pool.map(lambda name: (self.history(name), self.status(name)), sorted(names)))
            list(pool.map(examine, last.values()))


def sector():
    """Return the basis states of six orbitals with three electrons of each spin."""
    return [k for k in range(4096) if (k & 0x555).bit_count() == (k & 0xAAA).bit_count() == 3]


if __name__ == "__main__":
    role, name, folder, inputs, file, *rest = sys.argv[1:]
    logging.basicConfig(format="%(created).2f %(name)s %(message)s")
    np.seterr(all="ignore")
    getattr(Client(name, Path(folder), Path(inputs), file.strip("-")), role)(rest)
