"""Tables as common tools write them are read exactly, or refused for having two readings."""

import csv
import io
import json
from itertools import combinations

import numpy as np
import pandas as pd
import pytest

import qshard
from qshard.formats import read_params
from qshard.formats.determinants import load_determinants

LAYOUTS = ["columns", "index", "records", "split"]
TITLES = ["", "# Second attempt\n", "Results for the ring of 6 sites\n\n"]


def savetxt(rows, **options):
    np.savetxt(text := io.StringIO(), rows, **options)
    return text.getvalue()


def with_csv(rows, **options):
    csv.writer(text := io.StringIO(), **options).writerows(rows)
    return text.getvalue()


def outcomes(read, texts, path):
    """Yield each text with its values, or with None if it is refused."""
    for text in texts:
        path.write_text(text)
        try:
            yield text, read(path)
        except qshard.InputError:
            yield text, None


def check(read, wanted, clear, doubtful, folder):
    for text, found in outcomes(read, clear, folder / "file"):
        assert found == wanted, text
    for text, found in outcomes(read, doubtful, folder / "file"):
        assert found in (wanted, None), text


@pytest.mark.parametrize("seed", range(30))
def test_bonds(seed, tmp_path):
    rng = np.random.default_rng(seed)
    sites = rng.permutation(6).tolist() if seed % 3 else [*range(6)]
    pairs = [
        (sites[p], sites[q])
        for p, q in combinations(range(6), 2)
        if q == p + 1 or rng.random() < 0.2
    ]
    rows = [(*pair, int(rng.integers(-9, 9)) / 4 + 0.125) for pair in pairs]
    names = [["i", "j", "J"], ["source", "target", "weight"], ["site", "neighbor", "coupling"]][
        seed % 3
    ]
    named, plain = pd.DataFrame(rows, columns=names), pd.DataFrame(rows)
    shuffled = named[rng.permutation(names)]
    clear = [
        savetxt(rows),
        savetxt(rows, delimiter=","),
        savetxt(shuffled, header=" ".join(shuffled)),
        savetxt(shuffled, header=";".join(shuffled), delimiter=";", comments=""),
        savetxt(named.reset_index(), header=" ".join(["bond", *names])),
        *(shuffled.to_csv(sep=mark, index=index) for mark in ",;\t " for index in (True, False)),
        plain.to_csv(),
        plain.to_csv(header=False, index=False),
        str(named),
        str(plain),
        json.dumps({"bonds": rows}),
        *(shuffled.to_json(orient=layout) for layout in LAYOUTS),
        plain.to_json(orient="records"),
        str({(p, q): strength for p, q, strength in rows}),
        with_csv([names, *rows], quoting=csv.QUOTE_ALL),
        json.dumps(rows),
        json.dumps(rows, indent=1),
        str(rows),
        str([*map(tuple, np.array(rows))]),
        f"bonds = {np.array(rows)}",
        f"kagome bonds: {np.array(rows)!r}",
    ]
    doubtful = [
        plain.to_csv(index=False),
        plain.to_csv(index=False, sep=" "),
        plain.to_csv(header=False),
        plain.to_json(),
    ]
    clear, doubtful = ([t + text for t in TITLES for text in each] for each in (clear, doubtful))
    wanted = {(min(p, q), max(p, q)): strength for p, q, strength in rows}
    check(qshard.read_bonds, wanted, clear, doubtful, tmp_path)
    bare = named[names[:2]]
    clear = [bare.to_csv(), savetxt(pairs, fmt="%d"), f"edges = {np.array(pairs)}", str(pairs)]
    clear += [str(bare), pd.DataFrame(pairs).to_json(orient="records")]
    doubtful = [bare.to_csv(header=False), f"6 {len(pairs)}\n{with_csv(pairs)}"]
    check(qshard.read_bonds, dict.fromkeys(wanted, 1), clear, doubtful, tmp_path)


@pytest.mark.parametrize("seed", range(10))
def test_parameters(seed, tmp_path):
    rng, names = np.random.default_rng(seed), ["beta[0]", "beta[1]", "gamma[0]", "gamma[1]"]
    values = rng.normal(size=4).round(5)
    series = pd.Series(values, names)[rng.permutation(names)]
    order, moved = [*series.index], series.tolist()
    clear = [
        savetxt(values),
        savetxt([values], delimiter=",", header="Second attempt"),
        savetxt([moved], header=" ".join(order)),
        *(each.to_csv() for each in (series, pd.Series(values), series.to_frame().T)),
        series.to_csv(header=False),
        series.to_json(),
        "sep=,\n" + with_csv([("name", "value", "note"), *((*x, "kept") for x in series.items())]),
        with_csv([order, moved]),
        with_csv([("name", "value"), *series.items()], delimiter=";"),
        json.dumps({"names": order, "params": moved, "energy": -1.5, "units": "hartree"}),
        json.dumps({"params": [*values], "name": "gamma-beta-pi", "graph": {"degree": 3}}),
        *map(str, (values, [*values], series.to_dict())),
        str(series),
        str(pd.Series(values)),
        str([*series.items()]),
        pd.Series(values).to_csv(header=False),
        series.to_json(orient="split"),
        *(series.to_frame().T.to_json(orient=layout) for layout in LAYOUTS),
    ]
    doubtful = [
        pd.Series(values)[::-1].to_csv(),
        *(pd.DataFrame({"value": moved, "note": order}).to_csv(index_label=x) for x in ("", "n")),
        pd.Series(values)[::-1].to_json(),
        json.dumps({"params": moved, "metadata": {"names": order}}),
        json.dumps({"params": moved, "order": ", ".join(order)}),
        json.dumps({"params": moved, "order": [*map(names.index, order)]}),
        json.dumps({"params": moved, "names": {name: order.index(name) for name in names}}),
    ]
    clear += [
        title + text for title in TITLES for text in clear if not text.startswith(('{"', "[{"))
    ]
    check(lambda path: [*read_params(path, names)], [*values], clear, doubtful, tmp_path)


@pytest.mark.parametrize("values", [[1, 0], [-3, 2], [0, 1]])
def test_whole_parameters_between_commas(values, tmp_path):
    names = ["beta", "gamma"]
    named, numbered = pd.DataFrame([values], columns=names), pd.DataFrame([values])
    clear = [named.to_csv(), named[names[::-1]].to_csv(index=False), numbered.to_csv()]
    doubtful = [numbered.to_csv(index=False), 'beta,gamma\n"1,5"\n', ',beta,gamma\n0,"1,5"\n']
    check(lambda path: [*read_params(path, names)], values, clear, doubtful, tmp_path)


@pytest.mark.parametrize("seed", range(10))
def test_determinants(seed, tmp_path):
    values = [0.9, *np.random.default_rng(seed).uniform(-0.25, 0.25, 3).round(4).tolist()]
    rows = [*zip(["220", "202", "2ab", "2ba"], values, strict=True)]
    frame = pd.DataFrame(rows, columns=["determinant", "coefficient"])
    weighed = frame.assign(weight=frame.coefficient**2)
    clear = [
        savetxt(rows, fmt="%s", header="determinant coefficient"),
        *(frame.to_csv(sep=mark, index=False) for mark in ",;\t "),
        frame.to_string(index=False),
        with_csv([row[::-1] for row in rows], quoting=csv.QUOTE_NONNUMERIC),
        frame.to_csv(),
        frame.assign(Notes=["leading, by far", "", "", ""]).to_csv(index=False),
        *map(str, (frame, rows, dict(rows), pd.Series(dict(rows)))),
        pd.Series(dict(rows), name="coefficient").to_csv(),
        json.dumps(dict(rows), indent=1),
        *(frame.to_json(orient=layout) for layout in LAYOUTS),
        *(pd.DataFrame(rows).to_csv(index=index) for index in (True, False)),
    ]
    doubtful = [
        frame[:2].to_csv(header=False),
        weighed.to_csv(index=False),
        weighed.drop(columns="coefficient").to_csv(index=False),
        frame.assign(error=0.01).to_csv(index=False),
    ]
    clear, doubtful = ([t + text for t in TITLES for text in each] for each in (clear, doubtful))
    wanted = load_determinants(rows, 6, "blocked")
    check(lambda path: load_determinants(path, 6, "blocked"), wanted, clear, doubtful, tmp_path)
