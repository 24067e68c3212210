"""The store keeps its latest 10,000 writes in memory, so their mean size is bounded."""

from contextlib import closing
from functools import partial

import pytest

from hocket.model.spec import JobSpec
from hocket.scheduler.core.state.commands import Submit
from hocket.scheduler.replication import log_follower
from hocket.store.client import Put
from tests.scheduler.simulation.world import World

TRIES = 40
IMPOSSIBLE = JobSpec(("echo", *["x" * 30_000] * 4), accelerators=1_000_000)


def propose(submit: Submit, replica) -> None:
    """As a client does, it tries again when it is turned away."""

    def answered(result) -> None:
        if result.result().code == "retry_later":
            propose(submit, replica)

    replica.proposals.propose(submit, None).add_done_callback(answered)


def test_refused_submissions_do_not_raise_the_mean_size_of_entries(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr(log_follower, "BURST_BYTES", 300_000)
    with closing(World(0)) as world:
        sizes: list[int] = []

        def written(put: Put) -> None:
            world.checks.written(put)
            if put.key.startswith(b"hocket/log/"):
                sizes.append(len(put.value))

        world.timeline.run_until(5.0)
        monkeypatch.setattr(world.store, "_written", written)
        for number in range(TRIES):
            submit = Submit("mallory", f"key{number}", IMPOSSIBLE)
            world.network.nodes[0].deliver(0.0, partial(propose, submit))
        world.timeline.run_until(30.0)
    assert sum(sizes) > TRIES * 120_000
    for first in range(len(sizes)):
        assert sum(sizes[first : first + 50]) <= 300_000 + 256 * 1024 + 50 * 16 * 1024
