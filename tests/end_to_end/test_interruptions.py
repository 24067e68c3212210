"""Each way to wrap a trainer, interrupted in each way at each moment. What is shown is true."""

import os
import re
import shutil
import signal
import subprocess
import sys
import sysconfig
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from importlib.util import find_spec
from pathlib import Path

import psutil
import pytest
from msgspec.structs import replace

from hocket.client import Client, JobSpec
from hocket.lab.lab import Lab, lab_cluster
from hocket.model.api import JobDetail
from hocket.slurm.batch import batch_job
from tests.end_to_end import counting_trainer
from tests.end_to_end.counting_trainer import STEPS
from tests.waiting import eventually

TRAIN = "python train.py"
PUBLISH = "cat run/0 >>published"
ALONE = "PET_STANDALONE=1 PET_NNODES=1 PET_NODE_RANK=0"  # so that torchrun needs no fixed port
WRAPPERS = {
    "none": f"exec {TRAIN}",
    "bash": f"{TRAIN} && {PUBLISH}",
    "busybox": f"exec busybox sh -c '{TRAIN} && {PUBLISH}'",
    "pipe": f"set -o pipefail; bash task.sh 2>&1 | tee log && {PUBLISH}",
    "trap": f"trap 'rm -f scratch' EXIT INT TERM; {TRAIN} && {PUBLISH}",
    "timeout": f"timeout 1h {TRAIN} && {PUBLISH}",
    "python": f"""exec python -c "import os; exit(bool(os.system('exec {TRAIN}') or os.system('{PUBLISH}')))" """,  # noqa: E501
    "torchrun": f"{ALONE} HOCKET_SEPARATE_WORLDS=1 torchrun train.py && {PUBLISH}",
    "srun": f"srun {TRAIN} && {PUBLISH}",
    "srun of a script": f"srun -K bash task.sh && {PUBLISH}",
    "leftover": f"(trap '' TERM; exec sleep 600) & {TRAIN} && {PUBLISH}",
}
INSTALLED = {"busybox": shutil.which("busybox"), "torchrun": find_spec("torch")}
RUDE_SHUTDOWN = "shutdown, with trainers that leave on a peer's word"
LATE_CANCELLATION = "cancellation, with a late agent"
ON_A_PEERS_WORD = RUDE_SHUTDOWN, LATE_CANCELLATION
FAILURES = "shutdown", "lost server", RUDE_SHUTDOWN
STOPS = "stop", "limit", "late agent"
INTERRUPTIONS = *STOPS, "shutdown", "lost server", *ON_A_PEERS_WORD
MOMENTS = "starting", "training", "saving", "ending"
LIMIT_S = 5.0
LATE_S = 1.0  # time enough for a trainer that was signalled too soon to save


def end_jobs_for_a_shutdown(data: Path) -> None:
    """What the jobs' unit does before the system signals anything, for one agent's jobs."""
    unit = (Path(__file__).parents[2] / "deploy/hocket-jobs.service").read_text()
    (module,) = re.findall(r"^ExecStop=.*/python -m ([\w.]+);", unit, re.MULTILINE)
    subprocess.run([sys.executable, "-m", module, data], check=True, timeout=300)


def processes_of_jobs(agent: psutil.Process) -> list[psutil.Process]:
    shims = agent.children()
    return [each for each in agent.children(recursive=True) if each not in shims]


def is_frozen(process: psutil.Process) -> bool:
    is_in_cgroup = "hocket-held" in Path(f"/proc/{process.pid}/cgroup").read_text()
    return is_in_cgroup or process.status() in (psutil.STATUS_STOPPED, psutil.STATUS_TRACING_STOP)


class Trial:
    def __init__(self, lab: Lab, client: Client, folder: Path, interruption: str, moment: str):
        self._lab, self._client, self._folder = lab, client, folder
        self._interruption, self._moment = interruption, moment
        self._is_polite = interruption == "shutdown"

    def run(self, wrapper: str) -> None:
        self._job = self._client.submit(self._spec(wrapper)).job
        if self._moment == "saving":
            self._await("before saving")
            if self._interruption != "limit":
                self._client.requeue(self._job)
        self._await(self._moment)
        self._interrupt()
        if self._moment == "training" and self._interruption in STOPS:  # or it might finish first
            eventually(lambda: any(self._folder.glob("saved-*")) or self._status().finished_s)
        (self._folder / "go").touch()
        eventually(lambda: self._status().finished_s)
        self._judge(wrapper, self._status())

    def _spec(self, wrapper: str) -> JobSpec:
        folder, script = self._folder, WRAPPERS[wrapper]
        for name in "run", "words":
            (folder / name).mkdir(parents=True)
        shutil.copy(counting_trainer.__file__, folder / "train.py")
        (folder / "moment").write_text(self._moment.replace("saving", "before saving"))
        (folder / "task.sh").write_text(f"{TRAIN} && {PUBLISH}")
        if self._is_polite:
            (folder / "polite").touch()
        (folder / "job.sh").write_text(f"#!/bin/bash\n#SBATCH -N2 -G2 --export=NONE\n{script}")
        spec = JobSpec(("bash", "-c", script), accelerators=2, process_per="server")
        if "srun" in wrapper:
            spec = batch_job(folder / "job.sh", self._client.pools())
        path = os.pathsep.join([str(Path(sys.executable).parent), sysconfig.get_path("scripts")])
        has_limit = self._interruption == "limit"
        leaves_if_warned = self._moment == "training" and wrapper != "leftover"
        return replace(
            spec,
            workdir=str(folder),
            env=spec.env | {"PATH": path + os.pathsep + os.defpath, "SLURM_EXPORT_ENV": "ALL"},
            grace_s=60.0 if self._interruption in ON_A_PEERS_WORD and leaves_if_warned else 1.0,
            stoppable=True,
            save_limit_s=8.0 if self._interruption in FAILURES else 300.0,
            checkpoint="run",
            trainer="train.py",
            after_save=":" if wrapper == "trap" and not has_limit else None,
            time_limit_s=LIMIT_S if has_limit else None,
            requeue_at_limit=has_limit,
        )

    def _status(self) -> JobDetail:
        return self._client.status(self._job)

    def _await(self, moment: str) -> None:
        def has_come() -> bool:
            files = [self._folder / f"{moment}-{rank}" for rank in "01"]
            return all(map(Path.exists, files)) and self._status().state != "starting"

        eventually(lambda: has_come() or self._status().finished_s)
        assert self._interruption == "limit" or not self._status().finished_s, self._status().reason

    def _interrupt(self) -> None:
        if self._interruption == "limit":
            time.sleep(LIMIT_S + LATE_S if self._moment != "saving" else 0)
            return
        nodes = [self._lab.agents[task.server] for task in self._status().tasks]
        first, second = (node.process for node in nodes)
        assert first and second
        if self._interruption in ("late agent", *ON_A_PEERS_WORD):
            first.suspend()
        try:
            own = second.children(recursive=True)  # the server may have another trial's job later
            if "shutdown" in self._interruption:
                end_jobs_for_a_shutdown(nodes[1].data)
            if self._interruption in FAILURES:
                self._strike(own)
            elif self._interruption == LATE_CANCELLATION:
                self._client.cancel(self._job)
            elif self._moment != "saving":
                self._client.requeue(self._job)
            if self._interruption in ON_A_PEERS_WORD:
                eventually(lambda: not processes_of_jobs(second))
            if self._interruption in ON_A_PEERS_WORD and self._moment == "training":
                eventually(lambda: not processes_of_jobs(first))
            time.sleep(LATE_S)
        finally:
            first.resume()

    def _published(self) -> str:
        return file.read_text() if (file := self._folder / "published").exists() else ""

    def _strike(self, processes: list[psutil.Process]) -> None:
        """The shim comes first. A lost server's processes all go at once."""
        is_orderly = "shutdown" in self._interruption
        for number in [signal.SIGTERM] if is_orderly else [signal.SIGSTOP, signal.SIGKILL]:
            for process in processes:
                with suppress(psutil.NoSuchProcess):
                    process.send_signal(number)

    def _judge(self, wrapper: str, job: JobDetail) -> None:
        folder, outcomes = self._folder, [stop.outcome for stop in job.stops]
        story = f"{wrapper}: {job.state} ({job.reason}) after {[stop.cost for stop in job.stops]}"
        published = self._published()
        assert set(published) <= {str(STEPS)}, f"{story}; it published {published}"
        if job.state == "succeeded":
            assert [(folder / "run" / rank).read_text() for rank in "01"] == [str(STEPS)] * 2, story
            assert published or wrapper == "none", story
        for stop in job.stops:
            saves = list(folder.glob(f"saved-{stop.attempt}-*"))
            assert stop.outcome != "saved" or len(saves) == 2, story
        if self._interruption in FAILURES and self._moment == "saving":
            assert job.state == "succeeded", story
        if self._interruption not in (*FAILURES, LATE_CANCELLATION):
            assert set(outcomes) <= {"saved", "finished", "unstarted", "declined"}, story
            assert job.state == "succeeded" or outcomes[-2:] == ["unstarted"] * 2, story
            assert "saved" in outcomes or self._moment not in ("training", "saving"), story


@contextmanager
def lab_for(jobs: int, folders: pytest.TempPathFactory) -> Iterator[Lab]:
    cluster = lab_cluster(1, 2 * jobs, accelerators_per_server=1)
    with Lab(cluster, folders.mktemp("lab") / "site", loopback=True, replicas=1) as lab:
        yield lab


@pytest.fixture(scope="module")
def small_lab(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Lab]:
    with lab_for(3, tmp_path_factory) as lab:
        yield lab


@pytest.fixture(scope="module")
def large_lab(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Lab]:
    with lab_for(len(WRAPPERS), tmp_path_factory) as lab:
        yield lab


def cross(lab: Lab, folder: Path, wrappers: Sequence[str], interruption: str, moment: str) -> None:
    def run(wrapper: str) -> None:
        with lab.client() as client:
            Trial(lab, client, folder / wrapper.replace(" ", "-"), interruption, moment).run(
                wrapper
            )

    with ThreadPoolExecutor(len(wrappers)) as threads:
        trials = [threads.submit(run, each) for each in wrappers if INSTALLED.get(each, True)]
    if errors := [repr(error) for trial in trials if (error := trial.exception())]:
        pytest.fail("\n".join(errors))


@pytest.mark.parametrize(
    ("wrappers", "interruption", "moment"),
    [
        (("bash", "python", "srun of a script"), "late agent", "training"),
        (("trap", "pipe", "srun"), "stop", "starting"),
        (("leftover", "busybox", "srun of a script"), "stop", "training"),
        (("trap", "none", "srun"), "lost server", "training"),
    ],
)
def test_a_sample(
    small_lab: Lab, tmp_path: Path, wrappers: Sequence[str], interruption: str, moment: str
) -> None:
    cross(small_lab, tmp_path, wrappers, interruption, moment)


def test_a_shutdown_lets_no_script_go_on_though_its_trainer_leaves_on_a_peers_word(
    small_lab: Lab, tmp_path: Path
) -> None:
    cross(small_lab, tmp_path, ["bash"], RUDE_SHUTDOWN, "training")


def test_a_cancellation_lets_no_script_go_on_though_its_agent_is_late(
    small_lab: Lab, tmp_path: Path
) -> None:
    cross(small_lab, tmp_path, ["bash"], LATE_CANCELLATION, "training")


@pytest.mark.slow
@pytest.mark.parametrize("moment", MOMENTS)
@pytest.mark.parametrize("interruption", INTERRUPTIONS)
def test_all(large_lab: Lab, tmp_path: Path, interruption: str, moment: str) -> None:
    cross(large_lab, tmp_path, list(WRAPPERS), interruption, moment)
