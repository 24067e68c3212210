"""A rank that fails because another has closed its sockets is not named as the first to fail."""

import re
import sys

import pytest

from hocket.agent.shim.unread_output import has_only_lost_a_peer
from tests.agent.launches import launch
from tests.known_bugs import known_bug, the_bug

RANKS = """
import os, socket, sys, time
if os.environ["RANK"] == "0":
    (server := socket.socket(socket.AF_UNIX)).bind("draft")
    server.listen(), os.rename("draft", "peer")
    (peer := server.accept()[0]).recv(1)
    os.write(2, b"RuntimeError: [gloo/transport/tcp/pair.cc:534] Connection closed by peer\\n")
    os._exit(1)
while not os.path.exists("peer"):
    time.sleep(0.01)
with socket.socket(socket.AF_UNIX) as peer:
    peer.connect("peer")
time.sleep(float(sys.argv[1]))
os._exit(7)
"""
GLOO = "[rank1]: RuntimeError: [gloo/transport/tcp/pair.cc:534] Connection closed by peer [::1]:5\n"
NCCL = """torch.distributed.DistBackendError: NCCL error in: ProcessGroupNCCL.cpp:2006
ncclRemoteError: A call failed possibly due to a network error or a remote process exiting
"""
TORCHRUN = "torch.distributed.elastic.multiprocessing.errors.ChildFailedError: \n"


@pytest.mark.parametrize("lingers_s", [0.3, 600])
def test_a_victim_is_never_named(servers, cgroups, tmp_path, lingers_s):
    """A culprit that has not exited within a few seconds stays unknown."""
    scheduler, job = servers(cgroups)[0], str(900 + int(lingers_s))
    command = sys.executable, "-c", RANKS, str(lingers_s)
    scheduler.desire(launch(job, command=command, slots=(0, 1), workdir=str(tmp_path)))
    end = scheduler.exit_of(job)
    is_unknown = (end.rank, end.code) == (None, 1) and "lost a peer" in end.detail
    assert is_unknown or (lingers_s < 1 and (end.rank, end.code) == (1, 7))


@pytest.mark.parametrize(
    "lingers_s", ["0.3", pytest.param("600", marks=known_bug("no wait is long enough"))]
)
def test_one_that_does_not_say_so_is_not_named_alone(scheduler, agent, tmp_path, lingers_s):
    command = sys.executable, "-c", re.sub(r"os\.write.*", "", RANKS), lingers_s
    scheduler.desire(launch("1", command=command, slots=(0, 1), workdir=str(tmp_path)))
    end = scheduler.exit_of("1")
    with the_bug():
        assert {end.rank, *end.also_failed} == {0, 1}


@pytest.mark.parametrize(
    ("output", "is_a_victim"),
    [
        (GLOO, True),
        (NCCL, True),
        (GLOO + TORCHRUN, True),
        ("", False),
        ("ConnectionResetError: [Errno 104] Connection reset by peer\n", False),  # a download
        ("BrokenPipeError: [Errno 32] Broken pipe\n", False),
        ("[rank0]: ValueError: the loss is NaN\n" + GLOO + TORCHRUN, False),
        (GLOO + TORCHRUN + "  traceback : Signal 11 (SIGSEGV) received by PID 7\n", False),
    ],
)
def test_it_is_known_by_having_no_error_of_its_own(output, is_a_victim):
    assert has_only_lost_a_peer(b"step 1\n" + output.encode()) == is_a_victim
