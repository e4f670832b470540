"""No line, column or key that may change a value is passed over."""

import json

import pytest

import qshard
from qshard import InputError, formats
from qshard.chemistry.geometry import parse_geometry
from qshard.chemistry.xyz_columns import net_quantities
from qshard.formats.determinants import load_determinants

RING = "0 1 1.0\n1 2 0.5\n2 3 1.0\n3 0 0.5\n"
QAOA = ["beta[0]", "beta[1]", "gamma[0]", "gamma[1]"]
COLUMNS = "Properties=species:S:1:pos:R:3"


@pytest.fixture
def saved(tmp_path):
    def save(content):
        (path := tmp_path / "file").write_text(content)
        return path

    return save


@pytest.mark.parametrize(
    "title",
    [
        "plaquette",
        "# i j J (S=1/2)",
        "i j J (1/cm)",
        "# A-B sublattice bonds",
        "# It is a ring",
        "Dimerised ring",
        "# Dimerised Heisenberg ring",
        "Bonds from i to j of the ring",
        "Bonds of the ring",
        "Ring of 4 sites\ni j J\n-----",
        "Ring with 4 sites and 4 bonds, saved on 2024-05-06 10:30",
    ],
)
def test_titles_above_bonds(title, saved):
    assert qshard.read_bonds(saved(f"{title}\n{RING}")) == qshard.read_bonds(saved(RING))


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        ("site1,site2,bond (meV)\n0,1,12.5\n1,2,3.1", "may hold strengths"),
        ("i,j,Unnamed: 2\n0,1,2\n1,2,2", "may hold strengths"),
        ("i,j,J (x 1e-3)\n0,1,2", "may be a scale"),
        ("0,1,2\n0,3,1.0\n3,1,0.5", "as pandas writes"),
        ("4 5\n0 1\n1 2\n2 3\n3 0\n0 2", "numbers of sites and bonds"),
        ("0,2,1\n1,2,0\n2,3,1", "may also be in columns 2 and 3"),
        ("The strength of each comes first\n7 0 1\n5 1 2", "may also be in columns 2 and 3"),
        ("Couplings for ring\n7 0 1\n5 1 2", "may be a title"),
        ("length of bond\n0 1 1.4", "may be a title"),
        ("# Nummer von nach\n7 0 1\n5 1 2", "may also be in columns 2 and 3"),
        ("# i j J\n0 1 2.0\n# J i j\n3 1 2", "line 3: .*another order"),
        ("i j bond length\n0 1 1.4", "Name the columns"),
        ("chain i j\n7 0 1\n7 1 2", "not clear"),
        ("3 2\n0 1\n1 2", "numbers of sites and bonds"),
        ("4 3 1\n0 1 1\n1 2 1\n2 3 2", "numbers of sites and bonds"),
        ("0,1,2\n0,3,2\n3,1,1", "as pandas writes"),
        ("0,1\n0,2\n2,1", "as pandas writes"),
        ("0,1\n0,2\n1,2\n1,4\n3,4\n0,3", "as pandas writes"),
        ("0,1\n0,2\n0,3\n1,3\n1,4", "as pandas writes"),
        ("0;1;2\n0;3;2\n3;1;1", "as pandas writes"),
        ("{(0, 1): 1.0, (1, 2): 0.5, (0, 1): 2.0}", "line 1"),
        ('[{"i": 0, "j": 1}, {"i": 1, "j": 2, "J": 0.5}]', "line 1"),
        ('{"bonds": [[0, 1], [1, 2]], "scale": 2}', "line 1"),
        ("weak bond 0 1\n1 2", "line 1"),
        ("O 1\n1 2", "line 1"),
    ],
)
def test_bonds_in_doubt(text, cause, saved):
    with pytest.raises(InputError, match=cause):
        qshard.read_bonds(saved(text))


@pytest.mark.parametrize(
    "text",
    [
        "4 3\n3 2\n2 1\n1 0",
        "0 1 2\n1 2 0.5",
        "0,1,2\n1,2,0.5\n2,3,1",
        "0,1,2\n1,2,1\n2,3,2",
        "0,1,2\n1,2,0.5\n2,0,0.5",
        "0,1\n1,2\n2,3\n3,0",
        "0,1\n0,2\n1,3\n2,3",
        "0,1\n0,2\n0,3",
        "0,1\n0,2\n1,2",
        "0\t1\n0\t2\n1\t2",
    ],
)
def test_a_first_row_that_may_be_a_header_is_refused_with_the_line_that_settles_it(text, saved):
    with pytest.raises(InputError, match=r"line 1: this may be a bond") as refusal:
        qshard.read_bonds(saved(text))
    header, rows = str(refusal.value).split("'")[1], text.splitlines()
    for kept in rows, rows[1:]:
        assert len(qshard.read_bonds(saved("\n".join([header, *kept])))) == len(kept)


@pytest.mark.parametrize("text", ["0 1\n0 2\n2 1", "0 1\n0 2\n0 3\n1 3\n1 4", "0,1,2.0\n1,2,1.0"])
def test_the_first_row_of_an_edge_list_is_a_bond_in_any_graph(text, saved):
    assert len(qshard.read_bonds(saved(text))) == len(text.splitlines())


@pytest.mark.parametrize(
    "entry",
    [
        {"comments": "angles in degrees"},
        {"angle_format": "degrees"},
        {"radians": False},
        {"unit": "cycles"},
        {"info": [{"units": {"params": "grad"}}]},
        {"scale": 3.14},
        {"slices": {"beta": [2, 4], "gamma": [0, 2]}},
        {"slices": {"beta": "2:4", "gamma": "0:2"}},
        {"slices": {"beta": "2:", "gamma": ":2"}},
        {"slices": {"beta": str(slice(2, 4)), "gamma": str(slice(2))}},
        {"slices": {"beta": [2, 4, None], "gamma": [None, 2, None]}},
        {"slices": {"beta": {"stop": 4, "start": 2}, "gamma": {"stop": 2, "start": 0}}},
        {"slices": {"2-3": "beta", "0-1": "gamma"}},
        {"blocks": {name: {"dtype": "float", "shape": [2]} for name in ("gamma", "beta")}},
        {"slices": {"beta": "-2:", "gamma": "-4:-2"}},
        {"layout": {"beta": {"size": 2, "param_index": 2}, "gamma": {"size": 2, "param_index": 0}}},
        {"layout": {"beta": {"order": 2}, "gamma": {"order": 1}}},
        {"layout": {"beta": {"columns": [2, 3]}, "gamma": {"columns": [0, 1]}}},
        {"layout": {"beta": {"qubit": 0, "index": 2}, "gamma": {"qubit": 1, "index": 0}}},
        {"layout": {"beta": {"layer": 0, "slot": 2}, "gamma": {"layer": 1, "slot": 0}}},
        {"layout": {"beta": {"slot": 2.0}, "gamma": {"slot": 0.0}}},
        {"layout": {"beta": {"where": {"slot": 2}}, "gamma": {"where": {"slot": 0}}}},
        {"layout": {"beta": "x[2:4]", "gamma": "x[0:2]"}},
        {"layout": [{"name": "beta", "slot": 2}, {"name": "gamma", "slot": 0}]},
        {"layout": [{"name": "gamma", "qubit": 1}, {"name": "beta", "qubit": 0}]},
        {"at": {"beta": {"index": 2, "q": {"index": 0}}, "gamma": {"index": 0, "q": {"index": 1}}}},
        {"at": {"beta": {"slot": 2, "index": 0}, "gamma": {"slot": 0, "index": 1}}},
        {"layout": [{"name": "beta", "number": 2}, {"name": "gamma", "number": 0}]},
        {"layout": {"name": QAOA, "position": [2, 3, 0, 1]}},
        {"sizes": {"gamma": 2, "beta": 2}},
        {"names": dict(enumerate(QAOA[::-1]))},
        {"gamma": [1, 2], "beta": [3, 4]},
        {"names": ["gamma", "beta"]},
        {"labels": ["Gamma", "Beta"]},
        {"labels": ["gamma1", "gamma2", "beta1", "beta2"]},
        {"order": "gammaOpt betaOpt"},
        {"names": {"beta": 1, "gamma": 0}},
    ],
)
def test_an_entry_that_puts_params_in_doubt(entry, saved):
    with pytest.raises(InputError, match=r"never converted|another order"):
        formats.read_params(saved(json.dumps({"params": [1, 2, 3, 4], **entry})), QAOA)


@pytest.mark.parametrize(
    "layout",
    [
        {"beta": {"qubit": 1, "index": 0}, "gamma": {"qubit": 0, "index": 2}},
        [{"name": "gamma", "start": 2}, {"name": "beta", "start": 0}],
    ],
)
def test_a_layout_whose_places_are_the_circuits(layout, saved):
    text = json.dumps({"params": [1, 2, 3, 4], "layout": layout})
    assert [*formats.read_params(saved(text), QAOA)] == [1, 2, 3, 4]


@pytest.mark.parametrize(
    ("parse", "text"),
    [
        (formats.parse_operator, "0.5 Z0\n#DIV/0! X0\n"),
        (formats.parse_operator, "0.5 Z0\n#NV X0\n"),
        (formats.parse_operator, "0.5 Z0\n#NV PauliX(0)\n"),
        (formats.parse_operator, "0.5 Z0\n#NV 1e-3 X0\n"),
        (formats.parse_fcidump, "&FCI NORB=1,NELEC=2 /\n#N/A 1 1 1 1\n-1 1 1 0 0\n0 0 0 0 0\n"),
    ],
)
def test_an_error_cell_is_no_comment(parse, text):
    with pytest.raises(InputError, match=r"line 2: .*spreadsheet's error"):
        parse(text)


@pytest.mark.parametrize(
    "rest",
    [
        {"commit": "9c0b7a1", "id": "5b1a07c2-0c4b-41a9-8b2a-3c0b9a7d6e5f"},
        {"state": "done", "manifest": {"plan": "3c0b9a7d"}, "ranks": [{"host": "c-b-a"}]},
    ],
)
def test_hashes_and_the_fields_of_a_status_mention_no_inputs(rest, saved):
    path = saved(json.dumps({"params": [1, 2, 3], **rest}))
    assert [*formats.read_params(path, ["a", "b", "c"])] == [1, 2, 3]


@pytest.mark.parametrize("words", ["centre in diamond", "13C", "14N hyperfine", "- 13C", "ZFS"])
def test_a_comment_on_the_nv_centre_is_no_error_cell(words):
    assert [*formats.parse_operator(f"#NV {words}\n0.5 Z0\n").coefficients] == [0.5]


@pytest.mark.parametrize(
    ("comment", "cell", "option"),
    [
        (f"{COLUMNS}:initial_charges:R:1", "-1.0", "charge"),
        (f"{COLUMNS}:forces:R:3:initial_magmoms:R:1", "0 0 0 1.0", "spin"),
        ('charges="-1.0 -1.0"', "", "charge"),
        ('magmoms="1 1"', "", "spin"),
        ("InChI=1S/O2/c1-2/q-2", "", "charge"),
        ("", "-0.5", "charge"),
        ("", "0.1 0.2 0.3 -0.5", "charge"),
        (f"{COLUMNS}:mulliken:R:1", "-1.0", "charge"),
        (f"{COLUMNS}:my_scheme:R:1", "-0.5", "charge"),
        (f"{COLUMNS}:mulliken_spin:R:1", "1.0", "spin"),
    ],
)
def test_a_net_charge_or_spin_of_the_atoms_must_be_stated(comment, cell, option):
    text = f"2\n{comment}\nO 0 0 0 {cell}\nO 0 0 1.2 {cell}"
    with pytest.raises(InputError, match=f"--{option}"):
        parse_geometry(text)
    assert getattr(parse_geometry(text, **{option: 2}), option) == 2


@pytest.mark.parametrize(
    "comment",
    ['origin="0.5 0.5 1.0"', 'moments_of_inertia="0.6 1.1 1.7"', 'nuclear_charges="8 1 1"'],
)
def test_three_other_numbers_are_no_charges_of_three_atoms(comment):
    atoms = "O 0 0 0\nH 0 0.76 0.59\nH 0 -0.76 0.59"
    assert parse_geometry(f"3\n{comment}\n{atoms}") == parse_geometry(atoms)


def test_columns_that_cancel_or_are_idle_change_nothing():
    text = f"2\n{COLUMNS}:charges:R:1:tags:I:1\nLi 0 0 0 0.4 1\nH 0 0 1.6 -0.4 1"
    assert parse_geometry(text) == parse_geometry("Li 0 0 0; H 0 0 1.6")


@pytest.mark.parametrize("title", ["Kagome couplings", "Bond definitions"])
def test_two_words_above_two_columns(title, saved):
    assert qshard.read_bonds(saved(f"{title}\n0 1\n1 2")) == {(0, 1): 1, (1, 2): 1}


@pytest.mark.parametrize("comment", ["negative charge=2", "lambda=450 unit=nm", "0 3.0"])
def test_an_xyz_comment_with_two_readings(comment):
    with pytest.raises(InputError, match="nothing states"):
        parse_geometry(f"2\n{comment}\nO 0 0 0\nO 0 0 1.2")


def test_remarks_between_bonds(saved):
    text = "0 1 1.0\n# exchange Cu1-Cu2\n1 2 0.5\n#TODO?\n"
    assert qshard.read_bonds(saved(text)) == {(0, 1): 1, (1, 2): 0.5}


def test_the_units_and_scales_of_other_things_leave_params_alone(saved):
    record = {"params": [1, 2, 3, 4], "scheduler": {"factor": 0.5}, "time": {"unit": "days"}}
    record["layout"] = {"gamma": {"start": 2}, "beta": {"start": 0}}
    record["optimizer"] = {name: {"lr": 0.1, "steps": 100} for name in ("gamma", "beta")}
    record["init"] = {"gamma": 0, "beta": 0}
    record |= {"orbitals": {"indices": [2, 1, 3]}, "bounds": {"gamma": [0, 3], "beta": [0, 6]}}
    assert [*formats.read_params(saved(json.dumps(record)), QAOA)] == [1, 2, 3, 4]


@pytest.mark.parametrize(
    "text",
    [
        "coefficient determinant error\n0.9 20 0.1\n-0.3 02 0.2",
        "determinant,coefficient,importance (%)\n20,0.9,0.1\n02,-0.3,0.2",
        "det magnitude phase\n20 0.9 0.1\n02 0.3 0.2",
        "ket,coefficient,energy in Ha\n20,0.9,0.1\n02,0.3,0.2",
        "determinant CI coefficient error\n20 0.9 0.1\n02 -0.3 0.2",
        "index,up,down,x,spread\n0,01,01,0.9,0.1\n1,10,10,-0.3,0.2",
        "# A copper complex, in imaginary time\ndet amplitude phase [rad]\n20 0.9 0\n02 0.3 0.2",
        "# det coeff error (imaginary parts are zero)\n20 0.9 0.1\n02 -0.3 0.2",
        "# det coeff err\n# imag parts dropped\n20 0.9 0.1\n02 -0.3 0.2",
        "det coefficient error of coefficient\n20 0.9 0.1\n02 -0.3 0.2",
        "# from real and imag parts\ndet amplitude phase\n20 0.9 0.1\n02 0.3 0.2",
        "determinant fraction\n20 0.85\n02 0.08",
        "# each one's share of the CI vector\n20 0.85\n02 0.08",
        "20 0.1 0.9  # imaginary, then real\n02 0.3 0.0",
    ],
)
def test_a_column_that_is_no_amplitude(text, saved):
    with pytest.raises(InputError, match=r"imaginary part|may hold weights"):
        load_determinants(saved(text), 4, "blocked")


@pytest.mark.parametrize(
    "text",
    [
        "det,im,re\n20,0.1,0.9\n02,0.3,0.0",
        "determinant,imagpart,realpart\n20,0.1,0.9\n02,0.3,0.0",
        "det,cIm,cRe\n20,0.1,0.9\n02,0.3,0.0",
        "imag value det\n0.1 0.9 20\n0.3 0.0 02",
        "# det  c (imag)  c (real)\n20 0.1 0.9\n02 0.3 0.0",
        '{"20": {"imag": 0.1, "real": 0.9}, "02": {"imag": 0.3, "real": 0.0}}',
        *(
            f"{above}\n20 0.9 0.1\n02 0.0 0.3"
            for above in (
                "H2 ground state\n# det real imag",
                "# det re im\n# CI vector, root 0",
                "det cRe cIm",
                "# real part, imaginary part",
                "det coefficient imag",
            )
        ),
    ],
)
def test_a_header_tells_the_real_part_from_the_imaginary(text, saved):
    wanted = load_determinants({"20": 0.9 + 0.1j, "02": 0.3j}, 4, "blocked")
    assert load_determinants(saved(text), 4, "blocked") == wanted


@pytest.mark.parametrize(
    "above",
    [
        "# col 3 real, col 2 imag",
        "# complex coefficients (the imaginary part precedes)",
        "# Imaginärteil zuerst",
        "# CASCI ground state",
        "# det real imag\n# det imag real",
        "# imaginary and real parts of the coefficients",
        "det,imag part of c,real part of c",
        "determinant,Imag (ground state),Real (ground state)",
        "determinant,imag,x",
        "det,abs,imag",
        "# real part follows its imaginary part",
        "# complex coefficients, real part second",
        "# (det, abs, phase)",
        "# amplitudes (magnitude and phase)",
        "# imag: column 3, real: column 2",
        "# columns (det, imag, real)",
        "# coefficients (imaginary part first)",
        "# imaginary part first",
        "# complex coefficients (imaginary part first)",
        "# complex coefficients (modulus and phase)",
        "# imaginary part after real part",
        "# imaginary second, real first",
        "# real part after imaginary part",
        "# complex coefficients, imaginary part first",
        "# complex coefficients: magnitude, angle",
    ],
)
def test_two_numbers_that_may_not_be_real_and_then_imaginary_are_refused(above, saved):
    wanted = load_determinants({"20": 0.9 + 0.1j, "02": 0.3j}, 4, "blocked")
    with pytest.raises(InputError, match="'real' and 'imag'"):
        load_determinants(saved(f"{above}\n20,0.1,0.9\n02,0.3,0.0"), 4, "blocked")
    assert load_determinants(saved(f"{above}\n20,0.9+0.1j\n02,0.3j"), 4, "blocked") == wanted


def test_imaginary_parts_come_first_also_if_the_real_ones_are_zero(saved):
    wanted = load_determinants({"20": 0.8j, "02": -0.6j}, 4, "blocked")
    assert load_determinants(saved("det,im,re\n20,0.8,0.0\n02,-0.6,0.0"), 4, "blocked") == wanted


@pytest.mark.parametrize(
    ("source", "plain"),
    [
        ("amplitude bitstring\n(0.9+0.1j) 20\n0.3 02", {"20": 0.9 + 0.1j, "02": 0.3}),
        ("# S^2 = 0\ncoefficient\n0.9 20\n0.05 02", {"20": 0.9, "02": 0.05}),
        ("Ground state amplitudes\nre im det\n0.9 0.1 20\n0.3 0 02", {"20": 0.9 + 0.1j, "02": 0.3}),
        ("0.9 0.1 20\n0.3 0 02", {"20": 0.9 + 0.1j, "02": 0.3}),
        ("state expansion\n0.9999 20\n0.012 02", {"20": 0.9999, "02": 0.012}),
        ({(0, 0, 1, 1): 1}, {0b1100: 1}),
    ],
)
def test_determinants_with_one_reading(source, plain, saved):
    source = saved(source) if isinstance(source, str) else source
    assert load_determinants(source, 4, "blocked") == load_determinants(plain, 4, "blocked")


@pytest.mark.parametrize(
    ("name", "cell"), [("radius", 1.5), ("mulliken_population", 8.0), ("hirshfeld_c6", 14)]
)
def test_other_quantities_of_atoms_are_no_charges(name, cell):
    rows = [[str(cell)]] * 2
    assert not [*net_quantities(f"{COLUMNS}:{name}:R:1", rows)]
    assert [*net_quantities(f"{COLUMNS}:mulliken:R:1", rows)] == ["charge"]
