"""Computes with a stored plan by docs/internals/formats.md alone, in NumPy, without qshard."""

import json
import math
import operator
from functools import partial, reduce
from itertools import product

import numpy as np
import xxhash

OPERATORS = {
    "add": lambda *terms: sum(terms),
    "multiply": operator.mul,
    "divide": operator.truediv,
    "power": operator.pow,
}


def array(stored):
    dtype, shape, data = stored
    return np.frombuffer(data, dtype).reshape(shape)


def label(fields):
    """The text of a node's label. A checksum among the fields is computed anew."""
    fields = {key: value for key, value in fields.items() if key != "checksum"}
    compact = partial(json.dumps, separators=(",", ":"))
    return compact(fields | {"checksum": xxhash.xxh3_64_hexdigest(compact(fields).encode())})


def angle_value(angle, params):
    if isinstance(angle, float):
        return angle
    name, operands, index = angle
    if name == "parameter":
        return params[index]
    function = OPERATORS.get(name) or getattr(math, name)
    return function(*(angle_value(each, params) for each in operands))


def logical_doubles(files, layout):
    physical = np.concatenate([np.fromfile(path, "<f8") for path in files])
    logical = np.empty_like(physical)
    logical[_mapped(np.arange(len(physical)), [1 << axis for axis in layout])] = physical
    return logical


def sector_doubles(files, state):
    """The whole vector in logical order, from the shard files of a sector."""
    shards, shard_bits = state["ownership"]["sector"], state["ownership"]["shard_bits"]
    rows, columns = np.arange(1 << shards["row_bits"]), np.arange(1 << shards["column_bits"])
    planes = np.arange(shards["planes"])
    logical = np.zeros(1 << len(state["layout"]))
    for path, prefix in zip(files, shards["prefixes"], strict=True):
        global_rows, global_columns = divmod(prefix, 1 << shards["global_column_bits"])
        values = np.fromfile(path, "<f8")
        for k, m in shards["counts"]:
            own_rows = rows[np.bitwise_count(rows) + global_rows.bit_count() == k]
            m -= global_columns.bit_count()
            own_columns = columns[np.bitwise_count(columns) == m]
            for plane, row in product(planes, own_rows if len(own_columns) else ()):
                physical = (prefix << shard_bits) + (plane * len(rows) + row) * len(columns)
                index = _mapped(physical + own_columns, [1 << axis for axis in state["layout"]])
                width = len(index)
                if "labels" in shards:
                    index = index[_mapped(index, shards["labels"]) == shards.get("irrep", 0)]
                    width = shards["widths"][m]
                line, values = values[:width], values[width:]
                assert len(line) == width and not line[len(index) :].any()
                logical[index] = line[: len(index)]
        assert not len(values)
    return logical


def digest(doubles):
    index = np.flatnonzero(doubles).astype(np.uint64)
    mixed = doubles[index].view(np.uint64) ^ ((index + 1) * np.uint64(0x1E3779B97F4A7C15))
    for shift, factor in (30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB), (31, 1):
        mixed = (mixed ^ (mixed >> shift)) * np.uint64(factor)
    return int(mixed.sum(dtype=np.uint64))


class Interpreter:
    """A plan at one point of parameters. Vectors are doubles in logical order."""

    def __init__(self, plan, params):
        self.phases = plan["phases"]
        self.angles = [angle_value(each, params) for each in plan["angles"]]
        self.index = np.arange(1 << (plan["shape"]["qubits"] + (not plan["shape"]["real"])))

    def basis_state(self, phase):
        return (self.index == self.phases[phase]["basis_state"]).astype(float)

    def sweep(self, phase, psi, passes=None):
        undo = self.phases[phase]["kind"] == "adjoint"
        for each in self.phases[phase]["passes"][:passes]:
            if each["type"] == "TilePass":
                own = psi[_mapped(self.index, each["source"])]
                own = self._steps(each["steps"], own, undo)
                psi = np.empty_like(own)
                psi[_mapped(self.index, each["target"])] = each["sign"] * own
            elif each["type"] == "DropPass":
                psi = psi * self._holds(each["kept"])
            else:
                turns = each["turns"] if each["type"] == "SectorPass" else [each["turn"]]
                psi = self._steps(turns, psi, undo)
        return psi

    def energy(self, psi):
        phase, energy = self.phases["hamiltonian"], 0.0
        for each in phase["passes"]:
            for x, factors in self._matrix_elements(each):
                energy += psi[self.index ^ x] @ (factors * psi)
        return phase["constant"] + energy

    def _steps(self, steps, psi, undo):
        for tag, *fields in steps:
            if tag == "Turn":
                psi = self._turn(psi, undo, *fields)
            elif tag == "Mix":
                psi = self._mix(psi, undo, *fields[:3])
            elif tag == "Group" or tag == "SubtileGroups":
                psi = self._steps(fields[1], psi, undo)
            else:
                assert tag == "Recast"
                (places,) = fields
                psi = psi.reshape(-1, 1 << len(places))
                psi = psi[:, _mapped(np.arange(psi.shape[1]), places)].ravel()
        return psi

    def _turn(self, psi, undo, x, z, conditions, cos, sin, angle):
        if angle >= 0:
            half = self.angles[angle] / 2
            cos, sin = cos * math.cos(half), sin * math.sin(half)
        turned = cos * psi + sin * self._string(psi, 0, x, z, transposed=undo)
        return np.where(self._holds(conditions), turned, psi)

    def _mix(self, psi, undo, strings, zeros, matrix):
        parts = [psi]
        for string in strings:
            parts += [self._string(part, *string, transposed=True) for part in parts]
        matrix = array(matrix).T if undo else array(matrix)
        parts = matrix @ (np.array(parts) * self._holds(zeros))
        for string in reversed(strings):
            low, high = np.split(parts, 2)
            parts = low + [self._string(part, *string) for part in high]
        return parts[0]

    def _matrix_elements(self, each):
        """Pairs (x, f) that stand for lam[v ^ x] += f[v] psi[v]."""
        if each["type"] == "PauliPass":
            for x, z, coefficient in _rows(each["terms"], "x", "z", "coefficients"):
                yield x, coefficient * self._signs(z)
        elif each["type"] == "ElectronPass":
            for x, amplitudes in _rows(each["doubles"], "x", "amplitudes"):
                table = np.zeros(16)
                table[[0b0011, 0b0101, 0b0110]] = table[[0b1100, 0b1010, 0b1001]] = amplitudes
                pattern = sum(((self.index >> mode) & 1) << k for k, mode in enumerate(_axes(x)))
                yield x, table[pattern] * self._signs(_jordan_wigner_string(x))
            for x, (*by_axis, constant) in _rows(each["hops"], "x", "amplitudes"):
                amplitude = constant + sum(a * self._signs(1 << k) for k, a in enumerate(by_axis))
                if len(_axes(x)) == 1:
                    yield 0, amplitude * self._signs(x)
                else:
                    signs = self._signs(_jordan_wigner_string(x))
                    yield x, amplitude * signs * self._holds([(x, 1)])
        else:
            assert each["type"] == "ClearPass"

    def _string(self, psi, negative, x, z, transposed=False):
        signs = (-1) ** negative * self._signs(z)
        return (signs * psi)[self.index ^ x] if transposed else signs * psi[self.index ^ x]

    def _signs(self, mask):
        return 1.0 - 2.0 * (np.bitwise_count(self.index & mask) & 1)

    def _holds(self, conditions):
        each = (self._signs(mask) == (-1) ** value for mask, value in conditions)
        return reduce(operator.and_, each, True)


def _rows(table, *columns):
    return zip(*(array(table[name]).tolist() for name in columns), strict=True)


def _axes(mask):
    return [axis for axis in range(mask.bit_length()) if (mask >> axis) & 1]


def _jordan_wigner_string(x):
    return reduce(operator.xor, ((1 << mode) - 1 for mode in _axes(x))) & ~x


def _mapped(index, masks):
    """The XOR of masks[j] over the bits j of each index."""
    return reduce(operator.xor, (((index >> j) & 1) * mask for j, mask in enumerate(masks)))
