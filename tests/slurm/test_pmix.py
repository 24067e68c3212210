"""`srun --mpi=pmix` with the real PMIx and Open MPI, on a running cluster of two servers."""

import shutil
import zlib
from pathlib import Path

import pytest

from hocket.client import Client
from hocket.slurm.pmix.exchange import Exchange
from hocket.slurm.pmix.messages import Fence, Fetch, Left, Reply
from tests.slurm.test_scripts import output, printed, submit
from tests.waiting import eventually

needs_mpi = pytest.mark.skipif(
    not shutil.which("mpirun.openmpi"), reason="Open MPI is not installed"
)
PROGRAM = f"python {Path(__file__).with_name('mpi_program.py')}"


@pytest.fixture(autouse=True)
def on_loopback(monkeypatch: pytest.MonkeyPatch) -> None:
    for name, value in {"pml": "ob1", "btl": "self,tcp", "btl_tcp_if_include": "lo"}.items():
        monkeypatch.setenv(f"OMPI_MCA_{name}", value)
    monkeypatch.setenv("OMPI_MCA_mpi_yield_when_idle", "1")


def run(client: Client, lines: str, state: str = "succeeded") -> list[str]:
    return output(client, submit(f"\n#SBATCH -N2 --gpus-per-node=8\n{lines}\n"), state)


@needs_mpi
def test_the_tasks_of_each_step_make_one_world(client: Client) -> None:
    lines = run(
        client,
        f"""srun --mpi=pmix -n3 -m cyclic {PROGRAM} &
        SLURM_MPI_TYPE=pmix_v4 OMPI_MCA_pmix_base_async_modex=1 OMPI_MCA_pmix_base_collect_data=0 \\
            srun -n4 {PROGRAM} && wait $!""",
    )
    assert sorted(lines) == ["sum 3 on 0"] * 2 + ["sum 3 on 1"] + [f"sum 6 on {n}" for n in "0011"]


@needs_mpi
@pytest.mark.parametrize(
    ("mishap", "said", "code"),
    [
        ("abort", "task 1: Exited with exit code 7", 7),
        ("leave", "task 0: Exited with exit code", None),
        ("absent", "task 1 has ended without MPI_Init", 137),
    ],
)
def test_no_task_waits_for_one_that_has_gone(client: Client, mishap, said, code) -> None:
    lines = run(client, f"srun --mpi=pmix -n2 {PROGRAM} {mishap} || echo code $?")
    (given,) = (int(line.split()[1]) for line in lines if line.startswith("code "))
    assert code in (None, given), lines
    assert any(said in line for line in lines), lines


@needs_mpi
@pytest.mark.parametrize("mishap", ["abort", "leave"])
def test_nor_for_one_whose_shell_outlives_its_program(client: Client, mishap) -> None:
    lines = run(client, f"srun --mpi=pmix -n2 sh -c '{PROGRAM} {mishap}; sleep 600' || echo $?")
    assert lines[-1] == "137" and any("without MPI_Finalize" in line for line in lines), lines


@needs_mpi
def test_tasks_that_use_no_mpi_end_as_they_like(client: Client) -> None:
    waits = "until [ -e ended ]; do sleep 0.1; done; sleep 0.5; echo outlived"
    task = f"if [ $SLURM_PROCID = 0 ]; then {waits}; else touch ended; exit 3; fi"
    lines = run(client, f"srun --mpi=pmix -n2 sh -c '{task}' || echo code $?")
    assert {"outlived", "code 3"} <= {*lines}


def test_without_the_library_no_task_starts_and_the_job_fails(client: Client) -> None:
    Path("libpmix.so.2").touch()
    lines = run(client, "LD_LIBRARY_PATH=$PWD srun --mpi=pmix touch ran; true", "failed")
    assert "cannot load the PMIx library" in lines[0]
    assert not Path("ran").exists()


@needs_mpi
def test_its_ranks_can_finalize_during_a_stop(client: Client) -> None:
    script = f"\n#SBATCH -N2 --gpus-per-node=8\nsrun --mpi=pmix -n2 {PROGRAM} train\n"
    job = submit(script, "--stoppable --checkpoint saved --trainer mpi_program.py job.sh")
    eventually(lambda: len([*Path().glob("training-*")]) == 2)
    printed(f"hocket requeue {job}")
    assert sorted(output(client, job)) == ["sum 1 on 0", "sum 1 on 1"]
    assert [stop.outcome for stop in client.status(job).stops] == ["saved"]


@needs_mpi
@pytest.mark.parametrize("name", ["USR1", "HUP"])
def test_and_after_the_notice_of_their_time_limit(client: Client, name: str) -> None:
    script = f"\n#SBATCH -N2 -G2 -t 60 --signal={name}@600\nsrun --mpi=pmix -n2 {PROGRAM} train\n"
    job = submit(script)
    eventually(lambda: len([*Path().glob("training-*")]) == 2)
    client.update(job, time_limit_s=600.1)
    assert not output(client, job)
    assert Path("saved").exists()


def test_fences_among_the_same_ranks_end_in_their_order() -> None:
    exchange = Exchange([[0, 2], [1], [3]])
    assert not [
        *exchange.hear(0, Fence(5, (0, 1), b"a")),
        *exchange.hear(0, Fence(6, (0, 1), b"b")),
    ]
    assert not [*exchange.hear(2, Fence(1, (), b"all"))]
    for own, other, whole in (8, 5, b"ac"), (9, 6, b"bc"):
        replies = dict(exchange.hear(1, Fence(own, (0, 1), b"c")))
        assert {node: it.request for node, it in replies.items()} == {0: other, 1: own}
        assert {zlib.decompress(it.packed) for it in replies.values()} == {whole}


def test_what_is_asked_of_a_node_that_has_finished_fails() -> None:
    exchange = Exchange([[0], [1]])
    assert [*exchange.hear(0, Fetch(7, 1))] == [(1, Fetch(0, 1))]
    assert [*exchange.hear(1, Left(1, True, True))] == [(1, None), (0, Reply(7, None))]
    for rank in 1, 99:
        assert [*exchange.hear(0, Fetch(8, rank))] == [(0, Reply(8, None))]
    assert not exchange.why_broken
