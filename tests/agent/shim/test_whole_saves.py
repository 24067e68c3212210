"""A stop is `saved` if, and only if, all that it wrote is whole and on its disk."""

import bz2
import gzip
import tarfile
import zipfile

import pytest

from tests.agent.shim.ends import TRAIN, Script, python, train

LOOP = """
import pathlib, time
from hocket.gate.stops import Stops
stops = Stops()
open("ready", "w")
while not pathlib.Path("finish").exists():
    stops.save_if_asked(pathlib.Path("saves").touch), time.sleep(0.01)
"""
ARCHIVES = """
import bz2, gzip, tarfile, zipfile
texts = gzip.open("a.gz", "at"), bz2.open(open("a.bz2", "ab"), "at")
[it.write("row") for it in texts]
(tar := tarfile.open("a.tgz", "w:gz")).add("train.py")
(zipped := zipfile.ZipFile("a.zip", "w")).write("train.py")
"""


@pytest.mark.parametrize("how", ["stop", "cancel"])
def test_a_parked_trainer_closes_its_archives_before_it_is_killed(start, tmp_path, how):
    assert start(python(ARCHIVES + LOOP)).saves(how)
    assert gzip.decompress((tmp_path / "a.gz").read_bytes()) == b"row"
    assert bz2.decompress((tmp_path / "a.bz2").read_bytes()) == b"row"
    with tarfile.open(tmp_path / "a.tgz") as tar, zipfile.ZipFile(tmp_path / "a.zip") as zipped:
        assert tar.getnames() == zipped.namelist() == ["train.py"]


def test_but_not_if_the_stop_is_called_off(start):
    job = start(python(ARCHIVES + LOOP + "texts[0].write('more')") + " && publish")
    assert job.propose() == ""
    job.finish()


def test_a_stop_during_an_advised_save_needs_no_second(start, tmp_path):
    trainer = """
import time
from hocket.gate.stops import Stops
def save():
    print("saved", file=open("saves", "a"), flush=True)
    open("ready", "w")
    while not stops._shim.ask: stops._shim.receive(), time.sleep(0.01)
stops = Stops()
while True: time.sleep(0.1), stops.save_if_asked(save)
"""
    assert start(f"HOCKET_SAVE_EVERY_S=0.01 {python(trainer)}").saves()
    assert (tmp_path / "saves").read_text() == "saved\n"


def test_a_save_into_a_linked_folder_counts(start):
    save = train("Path('run/link/last').touch()")
    assert start(f"mkdir run disk; ln -s ../disk run/link; {save}", checkpoint="run").saves()


@pytest.mark.parametrize(
    ("error", "verdict"), [("Invalid argument", "in_time"), ("Input/output error", "failed")]
)
def test_a_save_is_synced_before_it_counts(unstarted, scheduler, tmp_path, error, verdict):
    """The launcher gives the shim's scripts a `sync` that notes its calls, and fails."""
    (tmp_path / "sync").write_text(
        f'#!/bin/sh\necho "$*" >>{tmp_path}/calls; echo "sync: error syncing x: {error}" >&2'
    )
    (tmp_path / "sync").chmod(0o755)
    (tmp_path / "launcher").write_text(f'new=PATH={tmp_path}:; exec "${{@/#PATH=/$new}}"')
    unstarted.start(scheduler, f"--launcher=bash {tmp_path}/launcher")
    end = Script(scheduler, tmp_path, TRAIN).stop()
    assert (end.save, error in end.fault) == (verdict, verdict == "failed")
    calls = (tmp_path / "calls").read_text()
    assert f"{tmp_path}/saves/weights" in calls and f"-f {tmp_path}/saves\n" in calls


def test_a_borrower_s_slow_disk_keeps_no_owner_waiting(unstarted, scheduler, tmp_path):
    """Any other job would wait for this `sync`."""
    (tmp_path / "sync").write_text("#!/bin/sh\nsleep 9")
    (tmp_path / "sync").chmod(0o755)
    (tmp_path / "launcher").write_text(f'new=PATH={tmp_path}:; exec "${{@/#PATH=/$new}}"')
    unstarted.start(scheduler, f"--launcher=bash {tmp_path}/launcher")
    end = Script(scheduler, tmp_path, TRAIN, borrow=True, grace_s=5).force()
    assert end.save == "failed" and "did not reach the disk in time" in end.fault
