from types import SimpleNamespace

import pytest

from hocket.model.api import ServerView
from hocket.slurm.nodes import Node


@pytest.mark.parametrize(("state", "shown"), [("up", "allocated"), ("drained", "draining")])
def test_a_node_is_busy_with_a_job_that_a_restore_forgot(state, shown):
    server = ServerView(0, "server0", 0, state, "", 0, jobs=[], orphans=1, replica="0")
    assert Node(server, SimpleNamespace(accelerators_per_server=8), True).state == shown
