"""The source stays easy to search: a type's name leads to one definition."""

import ast
from collections import defaultdict
from pathlib import Path

import qshard

SOURCE = Path(qshard.__file__).parent


def parsed_modules():
    for path in SOURCE.rglob("*.py"):
        yield path.relative_to(SOURCE), ast.parse(path.read_text())


def types_in(module):
    for node in module.body:
        if isinstance(node, ast.ClassDef):
            yield node.name
        elif isinstance(node, ast.AnnAssign) and ast.unparse(node.annotation) == "TypeAlias":
            yield node.target.id


def test_every_module_and_class_of_the_cluster_says_what_it_is():
    silent = [
        (str(path), getattr(node, "name", "the module"))
        for path, module in parsed_modules()
        for node in ast.walk(module)
        if path.parts[0] == "cluster" and isinstance(node, ast.Module | ast.ClassDef)
        if not ast.get_docstring(node)
    ]
    assert silent == []


def test_every_type_name_is_defined_once():
    places = defaultdict(list)
    for path, module in parsed_modules():
        for name in types_in(module):
            places[name].append(str(path))
    assert len(places) > 100
    assert {name: paths for name, paths in places.items() if len(paths) > 1} == {}
