"""Turns a state and the operators that act on it into the problem and settings of their run."""

import math
from collections.abc import Sequence
from typing import NamedTuple

from msgspec.structs import replace

from qshard.api.inputs import OperatorLike, load_operator
from qshard.chemistry import SpinOrder, qubit_map
from qshard.cluster.protocol.options import whole_number
from qshard.compiler.response_routes import Perturbation, Route, Router
from qshard.compiler.search_space import stored_amplitudes
from qshard.errors import InputError
from qshard.model.loss import StoredSpan
from qshard.model.numbers import listed
from qshard.model.pauli import PauliSum
from qshard.model.problem import Problem
from qshard.model.response import ResponsePart
from qshard.model.search import Space
from qshard.procedures.response_records import ImageRoute
from qshard.state.sector import Storage

_STRIDE, _MOST_STRIDDEN_AMPLITUDES = 10, 1 << 23
"""A step has so many applications of H, unless the vectors are so long that a commit is nothing."""
_CANCELLED = 1e-12


class Asked(NamedTuple):
    """An operator, and what is wanted of its image."""

    name: str
    probe: Perturbation
    sign: int = 1
    has_recurrence: bool = True


class Requested(NamedTuple):
    """All that a run is to compute. `orbitals` and `columns` are those of a Green's function."""

    asked: list[Asked]
    orbitals: tuple[int, ...] = ()
    columns: tuple[int, ...] = ()
    is_centred: bool = False
    """Whether each operator is taken less its mean."""

    def less(self, means: Sequence[float]) -> "Requested":
        """Subtract the operators' means, if they are given. A constant that cancels is left out."""
        asked = self.asked[:]
        for number, mean in enumerate(means):
            operator = asked[number].probe.real
            is_cancelled = abs(operator.constant - mean) < _CANCELLED * _scale(
                Perturbation(operator)
            )
            operator = replace(operator, constant=0.0) if is_cancelled else operator - mean
            asked[number] = asked[number]._replace(probe=Perturbation(operator))
        return self._replace(asked=asked)


def ladder_questions(
    qubits: int,
    order: SpinOrder,
    orbitals: Sequence[int] | None,
    columns: Sequence[int] | None = None,
    spin: str = "up",
    diagonal: bool = False,
) -> Requested:
    """Ask for a Green's function: each orbital's creator, and then each one's annihilator."""
    if qubits % 2:
        raise InputError(f"the state's {qubits} qubits are not two for each orbital")
    if spin not in ("up", "down"):
        raise InputError(f'the spin is "up" or "down", not {spin!r:.60}')
    rows = _chosen("orbitals", orbitals, range(qubits // 2))
    if diagonal and columns is not None:
        raise InputError("give either columns, or ask for the diagonal")
    across, places = _chosen("columns", columns, rows), qubit_map(qubits // 2, order)
    asked = []
    for sign in 1, -1:
        for orbital in rows:
            qubit = int(places[int(spin == "down"), orbital])
            string = "".join(f"Z{k} " for k in range(qubit))
            x, y = (PauliSum.from_terms([(0.5, f"{string}{axis}{qubit}")]) for axis in "XY")
            asked.append(Asked(str(orbital), Perturbation(x, -sign * y), sign, orbital in across))
    return Requested(asked, rows, () if diagonal else across)


def _chosen(name: str, given: Sequence[int] | None, among: Sequence[int]) -> tuple[int, ...]:
    if given is None:
        return tuple(among)
    found = tuple(whole_number(name, each, 0, 1 << 20) for each in listed(given, name))
    if not found or len({*found}) < len(found) or not {*found} <= {*among}:
        raise InputError(
            f"the {name} must be some of {', '.join(map(str, among))}, each once, not {[*found]}"
        )
    return found


def routed(
    problem: Problem, span: StoredSpan | None, questions: Requested, storage: Storage
) -> tuple[Problem, tuple[ImageRoute, ...], int]:
    """Give the problem its parts, in the order of their use. Add the starts and the stride."""
    router, asked = Router(problem, span, storage), questions.asked
    scales = [_scale(each.probe) for each in asked]
    probes = [
        Perturbation(*(part / scale for part in each.probe.parts))
        for each, scale in zip(asked, scales, strict=True)
    ]
    size = len(questions.orbitals) or 1
    routes = [x for k in range(0, len(asked), size) for x in router.routes(probes[k : k + size])]
    groups: dict[tuple[Space, Space, int], list[int]] = {}
    for number, (each, route) in enumerate(zip(asked, routes, strict=True)):
        groups.setdefault((route.joint, route.image, each.sign), []).append(number)
    parts, starts = list[ResponsePart](), list[ImageRoute]()
    for numbers in groups.values():
        if not any(asked[k].has_recurrence for k in numbers):
            continue  # Their elements with every column are zero.
        source, first = len(parts), 0
        parts += _parts_for([routes[k] for k in numbers], bool(questions.columns))
        for number in numbers:
            name, _, sign, has_recurrence = asked[number]
            own = tuple(range(first, first := first + len(routes[number].probe.parts)))
            start = ImageRoute(
                source, own, len(parts) - 1, scales[number], name, sign, has_recurrence
            )
            starts.append(start)
    largest = max(stored_amplitudes(route.image, problem.circuit.qubits) for route in routes)
    stride = _STRIDE if largest <= _MOST_STRIDDEN_AMPLITUDES else 1
    return replace(problem, response=tuple(parts)), tuple(starts), stride


def planned_response(
    problem: Problem,
    order: SpinOrder,
    operator: OperatorLike | None,
    orbitals: Sequence[int] | None,
    storage: Storage,
) -> Problem:
    """Make the problem that `plan` forecasts, for a circuit's state or a search's."""
    if operator is not None and orbitals is not None:
        raise InputError("give either --spectrum or --greens-function")
    if operator is None:
        questions = ladder_questions(problem.circuit.qubits, order, orbitals)
    else:
        questions = Requested([Asked("", Perturbation(load_operator(operator, order)))])
    space, search, span = problem.space, problem.search, None
    if space and search:
        span = StoredSpan(space.real, space.reference, search.conserved, space.flips)
    return routed(Problem(problem.circuit, problem.hamiltonian), span, questions, storage)[0]


def _parts_for(routes: list[Route], holds_images: bool) -> list[ResponsePart]:
    """Make one part for routes with the same spaces, or two if those differ from each other."""
    _, joint, image = routes[0]
    operators = tuple(part for route in routes for part in route.probe.parts)
    held, spare = len(routes) * (holds_images and len(routes) > 1), len(operators) > len(routes)
    if joint == image:
        return [ResponsePart(replace(joint, vectors=2 + held + spare), operators, True)]
    return [
        ResponsePart(replace(joint, vectors=2 + spare), operators, False),
        ResponsePart(replace(image, vectors=2 + held), (), True),
    ]


def _scale(probe: Perturbation) -> float:
    """Find the power of two by which an operator comes to weigh between a half and 1."""
    sizes = (size for part in probe.parts for size in (part.constant, *part.coefficients.tolist()))
    return math.ldexp(1.0, math.frexp(math.fsum(map(abs, sizes)))[1])
