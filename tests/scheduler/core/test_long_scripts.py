"""A script of 1 MiB is stored once, and is sent only to the server that runs it."""

import asyncio

import pytest

from hocket.model.batch import MOST_SCRIPT_BYTES, Batch
from hocket.model.flow_settings import assigned_in
from hocket.model.frames import frame
from hocket.model.script_cues import CUES
from hocket.model.spec import JobSpec
from hocket.scheduler.core.servers.presence import desired
from hocket.scheduler.core.state import commands, snapshot
from hocket.scheduler.core.state.index_check import IndexCheck
from hocket.scheduler.replication.peers import MAX_PEER_BYTES
from hocket.scheduler.replication.proposals import Proposals
from tests.scheduler.core.driver import Driver
from tests.scheduler.invariants import loaded

PADDING = ": padding\n" * (MOST_SCRIPT_BYTES // 10 - 100)


def job_of(script, accelerators=8, **fields):
    return JobSpec(("job.sh",), accelerators, process_per="job", batch=Batch(script), **fields)


def test_only_the_first_server_gets_it():
    site = Driver()
    site.place(site.submit(job_of(PADDING, 32)), 0, 1, 2, 3)
    first, *others = (desired(site.state, server) for server in range(4))
    assert first.launches[0].spec.batch.script == PADDING
    assert max(len(frame(each)) for each in others) < 4096
    list((check := IndexCheck(site.state)).steps())
    assert not check.wrong


def test_an_array_and_a_sweep_share_one_copy():
    site = Driver()
    array = site.submit(job_of(PADDING, 1, array="0-9999"))
    site.submit(job_of(PADDING, 1))
    for index in range(8):
        site.place(f"{array}_{index}", 0, slots=(index,))
    assert len({id(it.spec.batch.script) for it in desired(site.state, 0).launches}) == 1
    assert sum(map(len, snapshot.encode(site.state))) < 1.1 * len(PADDING)
    assert loaded(snapshot.encode(site.state)).scripts.texts == site.state.scripts.texts


@pytest.mark.parametrize(("letters", "is_kept"), [(100_000, True), (140_000, False)])
def test_a_server_keeps_a_submission_only_if_it_could_send_that_back(letters, is_kept):
    site = Driver()
    site.place(site.submit(job_of(PADDING[:letters])), 0)
    assert bool(desired(site.state, 0).launches[0].submission) == is_kept


@pytest.mark.parametrize(
    "line",
    [
        "true",
        "head=$(scontrol show \t hostnames); [ ${HOSTNAME} = $head ]",
        "export PATH=/opt/bin; srun ./train",
        "export PATH=/opt/bin:$PATH # PATH=x",
        "env  -i bash setup.sh; . x",
        "export NCCL_IB_QPS_PER_CONNECTION=${NCCL_IB_QPS_PER_CONNECTION:-4}",
        "unset A GLOO_SOCKET_IFNAME\nNCCL_SOCKET_NTHREADS='2' # NCCL_NSOCKS_PERTHREAD=8",
    ],
)
def test_the_other_servers_read_in_its_outline_what_they_would_in_it(line):
    script = f"{PADDING[:5000]}{line}\n"
    site = Driver()
    site.place(site.submit(job_of(script, 16)), 0, 1)
    outline = desired(site.state, 1).launches[0].spec.batch.script
    assert len(outline) < 200 and assigned_in(outline) == assigned_in(script)
    assert [bool(cue.search(outline)) for cue in CUES] == [bool(cue.search(script)) for cue in CUES]


def test_no_forward_to_the_leader_outgrows_what_that_reads():
    async def propose():
        for _ in range(100):
            proposals.propose(commands.ClusterPiece(0, 1, bytes(MOST_SCRIPT_BYTES)), None)
        await asyncio.sleep(0)

    proposals = Proposals(0, (forwards := []).append)
    asyncio.run(propose())
    assert sum(map(len, forwards)) == 100
    assert max(map(len, forwards)) * MOST_SCRIPT_BYTES < MAX_PEER_BYTES
