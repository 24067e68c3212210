"""The tap is mounted into a job's container and a step's, after the image's own libraries."""
# ruff: noqa: F811

import pytest

from hocket.gate.nccl.library import LIBRARY
from hocket.model.tap import Tap
from tests.agent.executor.test_containers import either_runtime, runtime, server  # noqa: F401
from tests.agent.executor.test_step_containers import lines_of, unsquashfs  # noqa: F401

TAP = Tap(("2.28.9",))
LOOK = (
    f'head -c4 {LIBRARY} | tail -c3; touch {LIBRARY} 2>&- || echo " read-only"; '
    ': >$HOCKET_TAP/file && echo "$LD_LIBRARY_PATH" | sed s,/.singularity.d/libs:,,'
)


@either_runtime
@pytest.mark.parametrize("own", ["", "/own"])
def test_a_job_s_container_has_the_tap(server, scheduler, own):
    env = {"LD_LIBRARY_PATH": own} if own else {}
    scheduler.desire(server.job("1", LOOK, tap=TAP, env=env))
    assert scheduler.exit_of("1").is_success, scheduler.log("1")
    assert scheduler.log("1").splitlines() == [
        "ELF read-only",
        f"{own}:{LIBRARY.parent}".lstrip(":"),
    ]


def test_a_step_s_container_has_the_tap(server, scheduler):
    lines = lines_of(server, scheduler, f"srun -n1 $IN sh -c '{LOOK}'", tap=TAP)
    assert lines == ["ELF read-only", str(LIBRARY.parent)]
