"""Runs of release 0.5.0 that read another run's state go on with their bits, and then keep it."""

import json
import shutil

import qshard
from tests.compat import clusters, readers
from tests.support.readers import READERS, bits_of


def test_moved_folders_find_their_source_and_then_do_without_it(tmp_path):
    clusters.extract(readers.FORMAT, readers.NAME, tmp_path)
    expected, folder = json.loads((tmp_path / "expected.json").read_text()), tmp_path / "folders"
    with qshard.Connection() as private:
        for kind, reader in READERS.items():
            reader.go_on(folder / kind, folder / readers.SOURCE, private)
            assert bits_of(folder / kind, private) == expected[kind], kind
        shutil.rmtree(folder / readers.SOURCE)
        assert qshard.resume(folder / "train", steps=5, cluster=private).step == 5
        for kind in READERS:
            assert private.client.look_up(str(folder / kind))[1].kept
            assert not qshard.verify(folder / kind, cluster=private).problems


def test_a_store_keeps_the_source_of_its_readers_and_the_doubt_about_a_run(tmp_path):
    file = clusters.unpack(readers.FORMAT, readers.NAME, tmp_path)
    clusters.call_in_namespaces(readers.go_on_in_the_store, file)
