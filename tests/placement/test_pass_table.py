"""Every kind of pass has a row in the table, and the rows name only what exists."""

import ast
from inspect import getsource
from pkgutil import resolve_name, walk_packages
from typing import get_args, get_type_hints

from qshard import placement
from qshard.arithmetic.plan import Phase
from qshard.cluster.node.large_kernels import LARGE_KERNELS
from qshard.placement.passes.table import TABLE
from qshard.placement.rates import NANOSECONDS


def test_the_rows_are_those_of_the_passes_that_a_plan_can_store():
    stored, _ = get_args(get_type_hints(Phase)["passes"])
    assert set(TABLE) == set(get_args(stored))


def test_nodes_compile_the_kernels_of_every_row():
    kernels = [resolve_name(name) for row in TABLE.values() for name in row.kernels]
    assert kernels and all(kernel in LARGE_KERNELS and kernel.py_func for kernel in kernels)


def test_every_rate_prices_some_work_and_all_work_has_a_rate():
    named, counted = set(), set()
    for module in walk_packages(placement.__path__, "qshard.placement."):
        if module.name.endswith(".rates"):
            continue
        for node in ast.walk(ast.parse(getsource(resolve_name(module.name)))):
            named |= strings_in(node) if isinstance(node, ast.Module) else set()
            if isinstance(node, ast.Yield) and isinstance(node.value, ast.Tuple):
                counted |= strings_in(node.value.elts[0]) if ".passes." in module.name else set()
    assert len(counted) > len(TABLE) and counted <= set(NANOSECONDS) <= named


def strings_in(tree):
    constants = (node.value for node in ast.walk(tree) if isinstance(node, ast.Constant))
    return {each for each in constants if isinstance(each, str)}
