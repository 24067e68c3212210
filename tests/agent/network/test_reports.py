"""What the agent makes of the records that a job's processes write."""

import math

import pytest

from hocket.agent.network.outflows import UNLISTED
from hocket.agent.network.reports import TrafficReports
from hocket.gate.channel import CHANNEL_BYTES, SENT_DESTINATIONS, Sent, pack_sent, sent_place
from hocket.model.messages import Peer
from tests.agent.launches import launch


class Job:
    """Node task n is server 1000 + n, and this is the first."""

    def __init__(self) -> None:
        self.file = bytearray(CHANNEL_BYTES)
        peers = tuple(Peer(1000 + task, "", 1) for task in range(200))
        self.reports = TrafficReports(launch(peers=peers), lambda: bytes(self.file))

    def write(self, local_rank: int, sent: Sent) -> dict[int, float]:
        self.file[sent_place(local_rank)] = pack_sent(sent)
        return {server: size for server, size in self.reports.survey().items() if size}


def test_processes_add_up_from_when_each_is_first_seen_and_through_a_restart() -> None:
    job = Job()
    job.write(0, Sent(900, 0, {1: 900}))
    job.write(15, Sent(0, 0, {}))
    job.write(0, Sent(1000, 10, {1: 950, 2: 50}))
    assert job.write(15, Sent(7, 5, {2: 7})) == {1001: 50, 1002: 57}
    assert job.reports.loop_bytes() == 15
    job.write(0, Sent(5, 0, {1: 5}))
    assert job.write(0, Sent(8, 0, {1: 8})) == {1001: 53, 1002: 57}


def test_a_destination_that_enters_a_full_list_is_not_given_its_whole_past() -> None:
    job, listed = Job(), dict.fromkeys(range(2, SENT_DESTINATIONS + 1), 100.0)
    job.write(0, Sent(20_000, 0, listed | {1: 90}))
    assert job.write(0, Sent(20_050, 0, listed | {150: 95})) == {1150: 5, UNLISTED: 45}


@pytest.mark.parametrize(
    "hostile",
    [
        Sent(math.nan, 1, {1: 1}),
        Sent(1e300, 1, {1: 1e300}),
        Sent(9, math.inf, {1: 9}),
        Sent(9, -1, {1: 9}),
        Sent(9, 1, {1: math.nan}),
        Sent(9, 1, {1: -9, 2: 18}),
        Sent(9, 1, {0: 9}),
        Sent(9, 1, {200: 9}),
    ],
)
def test_a_record_that_cannot_be_true_is_ignored(hostile: Sent) -> None:
    job = Job()
    job.write(0, Sent(0, 0, {}))
    assert job.write(0, hostile) == {}
    assert job.reports.loop_bytes() == 0


def test_a_file_that_is_cut_short_or_half_written_is_ignored() -> None:
    job = Job()
    job.write(0, Sent(1, 1, {1: 1}))
    job.file[sent_place(0).start] ^= 1
    assert job.reports.loop_bytes() == 0
    del job.file[sent_place(0).start + 9 :]
    assert job.reports.survey() == {}
