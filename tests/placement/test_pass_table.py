"""Every kind of pass has a row in the table, and the rows name only what exists."""

import ast
import re
from inspect import getsource
from pkgutil import resolve_name, walk_packages
from typing import get_args, get_type_hints

import pytest

from qshard import placement
from qshard.arithmetic.gate_passes import TilePass
from qshard.arithmetic.plan import Phase
from qshard.cluster.node.large_kernels import LARGE_KERNELS
from qshard.numerics.cache import PACKAGE
from qshard.placement.passes.table import TABLE
from qshard.placement.planned_rates import PLANNED_RATES
from qshard.placement.rates import NANOSECONDS
from tests.support.binding import bind_full


def test_the_rows_are_those_of_the_passes_that_a_plan_can_store():
    stored, _ = get_args(get_type_hints(Phase)["passes"])
    assert set(TABLE) == set(get_args(stored))


def test_nodes_compile_the_kernels_of_every_row():
    kernels = [resolve_name(name) for row in TABLE.values() for name in row.kernels]
    assert kernels and all(kernel in LARGE_KERNELS and kernel.py_func for kernel in kernels)


def test_every_rate_prices_some_work_and_all_work_has_a_rate():
    named, counted = set(), set()
    for module in walk_packages(placement.__path__, "qshard.placement."):
        if module.name.endswith("rates"):
            continue
        for node in ast.walk(ast.parse(getsource(resolve_name(module.name)))):
            named |= strings_in(node) if isinstance(node, ast.Module) else set()
            if isinstance(node, ast.Yield) and isinstance(node.value, ast.Tuple):
                counted |= strings_in(node.value.elts[0]) if ".passes." in module.name else set()
    assert len(counted) > len(TABLE) and counted <= set(NANOSECONDS) <= named
    assert NANOSECONDS.keys() == PLANNED_RATES.keys()


def strings_in(tree):
    constants = (node.value for node in ast.walk(tree) if isinstance(node, ast.Constant))
    return {each for each in constants if isinstance(each, str)}


def test_a_pass_without_a_row_is_not_taken_for_one_of_tiles():
    class NewPass(TilePass, frozen=True, tag="NewPass"):
        pass

    axes = tuple(1 << axis for axis in range(6))
    fields = {"tile": 63, "steps": (), "tile_bits": 6, "source": axes, "target": axes}
    assert bind_full([TilePass(**fields)], tuple(range(6)), 6).length == 1
    with pytest.raises(TypeError, match="NewPass has no row"):
        bind_full([NewPass(**fields)], tuple(range(6)), 6)


def test_no_module_tests_the_type_of_a_pass():
    sources = {path: path.read_text() for path in PACKAGE.rglob("*.py")}
    found = [
        f"{path}:{line}"
        for path, source in sources.items()
        if "Pass" in source and path.name != "retired.py"  # It reads tags that have no type.
        for line in type_tests_in(source)
    ]
    assert not found, "Add a column to the table of passes, or a method to Pass"


@pytest.mark.parametrize(
    "source",
    [
        "isinstance(x, TilePass | int)",
        "isinstance(x, (int, gate_passes.GatePass))",
        "type(x) is not TilePass",
        "type(x).__name__ == 'TilePass'",
        "BINDERS = {TilePass: 1}",
        "KINDS = TilePass, int",
        "match x:\n    case TilePass(): pass",
    ],
)
def test_every_form_of_a_type_test_is_found(source):
    assert type_tests_in(source)


def type_tests_in(source):
    """Return the lines that name a kind of pass other than to annotate, derive or build it."""
    nodes, allowed = list(ast.walk(ast.parse(source))), set()
    for node in nodes:
        for part in _harmless_parts(node):
            allowed |= set(ast.walk(part))
    names = {ast.Name: "id", ast.Attribute: "attr", ast.Constant: "value"}
    return [
        node.lineno
        for node in nodes
        if type(node) in names and node not in allowed
        if re.fullmatch(r"\w+Pass", str(getattr(node, names[type(node)])))
    ]


def _harmless_parts(node):
    match node:
        case ast.AnnAssign(annotation=ast.Name("TypeAlias")) | ast.Subscript():
            return [node]
        case (
            ast.AnnAssign(annotation=hint)
            | ast.arg(annotation=hint)
            | ast.FunctionDef(returns=hint)
        ):
            return [hint] if hint else []
        case ast.Call(func=ast.Name("cast")):
            return node.args[:1]
        case ast.Call(func=ast.Name("Row")):
            return [keyword for keyword in node.keywords if keyword.arg == "kind"]
        case ast.Call(func=ast.Name()):
            return [node.func]
        case ast.ClassDef():
            return [*node.bases, *node.keywords]
    return []
