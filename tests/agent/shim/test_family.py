"""A program whose parent exits while the tree is read is still of the job."""

import subprocess

import psutil
import pytest

from hocket.agent.shim import family, process_tree
from tests.waiting import eventually


@pytest.fixture
def pair():
    """A parent and its child."""
    with subprocess.Popen(["sh", "-c", "sleep 600 & wait"]) as parent:
        (child,) = eventually(psutil.Process(parent.pid).children)
        yield parent, child
        child.kill()
        parent.kill()


def test_the_child_of_one_that_has_begun_to_exit_is_found(pair, monkeypatch):
    (parent, child), read = pair, process_tree.read_process
    monkeypatch.setattr(
        family, "read_process", lambda pid: read(pid)._replace(is_ending=pid == parent.pid)
    )
    assert [(it.pid, it.parent) for it in family.family_of([parent.pid])] == [(child.pid, None)]


def test_so_is_one_that_moves_up_after_the_roots_were_listed(pair):
    parent, child = pair

    def roots():
        if parent.returncode is not None:
            return {child.pid}
        parent.kill()
        parent.wait()
        return {parent.pid}

    assert [it.pid for it in family.family_as_it_runs(roots)] == [child.pid]
