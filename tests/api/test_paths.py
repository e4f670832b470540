"""Wherever a path is taken, a URL is refused and `~` is the home folder."""

import os
from pathlib import Path

import pytest

import qshard
from qshard import formats
from qshard.cli.app import build_app
from qshard.wire.cluster_file import read_cluster_file

QASM = 'OPENQASM 3; include "stdgates.inc"; include "more.inc"; input float a; qubit q; ry(a) q;'
CALLS = {
    "circuit": lambda x: qshard.evaluate(x, "h.txt"),
    "operator": lambda x: qshard.evaluate("c.qasm", x),
    "params": lambda x: qshard.evaluate("c.qasm", "h.txt", x),
    "cluster": lambda x: qshard.evaluate("c.qasm", "h.txt", cluster=x),
    "run": lambda x: qshard.train("c.qasm", "h.txt", run=x, steps=1),
    "warm start": lambda x: qshard.train("c.qasm", "h.txt", run="r", steps=1, warm_start=x),
    "molecule": qshard.load_molecule,
    "bonds": lambda x: qshard.load_molecule(f"hubbard bonds={x}"),
    "status": qshard.status,
    "report": lambda x: qshard.write_report("run", x),
    "cluster file": qshard.cluster_init,
    "data": lambda x: qshard.cluster_init(data_folder=x),
    "ledger": lambda x: qshard.cluster_init(ledger_folder=x),
    "shards": lambda x: qshard.cluster_init(shard_folder=x),
}


@pytest.fixture(autouse=True)
def home(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", os.getenv("XDG_CACHE_HOME", str(Path.home() / ".cache")))
    for folder in tmp_path / "home", tmp_path / "work":
        folder.mkdir()
        (folder / "more.inc").write_text("")
        (folder / "c.qasm").write_text(QASM)
        (folder / "h.txt").write_text("1.0 [Z0]")
    monkeypatch.setenv("HOME", str(tmp_path / "home"))
    monkeypatch.chdir(tmp_path / "work")
    yield tmp_path / "home"
    assert not [*Path().glob("*:")]


def command(line):
    build_app()(line.split(), "qshard", standalone_mode=False)


@pytest.mark.parametrize("url", ["s3://bucket/x", Path("gs://bucket/x")])
@pytest.mark.parametrize("taker", CALLS)
def test_a_url_is_refused(taker, url):
    with pytest.raises(qshard.InputError, match="URLs are not supported"):
        CALLS[taker](url)


@pytest.mark.parametrize(
    "line",
    [
        "ansatz lih -o s3://bucket/x",
        "node --cluster c.toml --data-folder s3://bucket/x",
        "cluster import file:///backup",
        "analyze s3://bucket/x",
        "sweep lih --run s3://bucket/x",
    ],
)
def test_a_url_is_refused_on_the_command_line(line):
    with pytest.raises(qshard.InputError, match="URLs are not supported"):
        command(line)


@pytest.mark.parametrize("key", ["data_folder", "shard_folder", "path"])
def test_paths_in_a_cluster_file(home, key):
    qshard.cluster_init(
        data_folder=home / "data_folder",
        shard_folder=home / "shard_folder",
        ledger_folder=home / "path",
    )
    text = (file := Path("cluster.toml")).read_text()
    file.write_text(text.replace(f'"{home / key}"', '"~/x"'))
    cluster = read_cluster_file(file)
    assert getattr(cluster.ledger if key == "path" else cluster, key) == str(home / "x")
    file.write_text(text.replace(f'"{home / key}"', '"s3://bucket/x"'))
    with pytest.raises(qshard.InputError, match="URLs are not supported"):
        read_cluster_file(file)


def test_a_tilde_is_the_home_folder(home):
    (home / "FCIDUMP").write_text(formats.write_fcidump(qshard.bundled_molecule("lih")))
    assert qshard.load_molecule("~/FCIDUMP").orbitals == qshard.bundled_molecule("lih").orbitals
    qshard.train("~/c.qasm", "~/h.txt", [0.3], run="~/runs/a", steps=1)
    assert qshard.status(home / "runs/a").step == 1
    command("export ~/runs/a --output=~/out")
    assert (home / "out/params.txt").exists()
    assert qshard.cluster_init("~/c.toml", shard_folder="~/s").shard_folder == str(home / "s")
    assert not Path("~").exists()


def test_a_run_that_an_earlier_release_put_under_a_tilde_is_not_begun_again():
    Path("~/runs/a").mkdir(parents=True)
    with pytest.raises(qshard.InputError, match="exists too"):
        qshard.train("c.qasm", "h.txt", run="~/runs/a", steps=1)


def test_the_home_of_an_unknown_user_is_refused():
    with pytest.raises(qshard.InputError, match="home folder is not known"):
        qshard.status("~no-such-user/run")


@pytest.mark.parametrize(
    "path",
    [
        *("$SCRATCH/a", "runs/job_${SLURM_JOB_ID}", "me@host:/data", "3fs://a/b", "s3:bucket/a"),
        *("arn:aws:s3:::bucket", "./s3://bucket/a", "out/gs:/bucket"),
    ],
)
@pytest.mark.parametrize("taker", ["run", "shards"])
def test_what_only_a_shell_or_another_machine_knows_is_no_folder(taker, path):
    with pytest.raises(qshard.InputError, match="not supported"):
        CALLS[taker](path)


def test_a_url_that_pathlib_has_made_absolute_is_refused():
    with pytest.raises(qshard.InputError, match="not supported"):
        CALLS["run"](Path("s3://bucket/a").absolute())


def test_odd_folders_that_exist_or_are_in_a_cluster_file_stay_usable():
    Path("$SCRATCH").mkdir()
    assert CALLS["run"]("$SCRATCH/h2:0.7@a").step == 1
    qshard.cluster_init(shard_folder=(shards := Path.cwd() / "shards"))
    text = (file := Path("cluster.toml")).read_text()
    file.write_text(text.replace(f'"{shards}"', '"/old/s3:/bucket"'))
    assert read_cluster_file(file).shard_folder == "/old/s3:/bucket"


def test_a_basis_may_be_a_file_at_home(home):
    pytest.importorskip("pyscf")
    (home / "h.nw").write_text("H S\n1.0 1.0\nH S\n0.2 1.0\n")
    assert qshard.load_molecule("H 0 0 0; H 0 0 0.7", basis="~/h.nw").orbitals == 4


def test_a_url_for_traces_is_refused(monkeypatch):
    monkeypatch.setenv("QSHARD_TRACE", "s3://bucket/a")
    with pytest.raises(qshard.QshardError, match="URLs are not supported"):
        CALLS["run"]("run")


def test_an_included_file_is_a_path_too(home):
    (home / "own.inc").write_text("x q;")
    Path("c.qasm").write_text('qubit q; include "~/own.inc";')
    assert [gate.name for gate in qshard.read_circuit("c.qasm").gates] == ["x"]
