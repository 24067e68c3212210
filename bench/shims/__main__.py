"""Real agents and shims start one job on every server, stop it, resume it and end it.

It counts the connections of the busiest shim in each phase, and fails unless every rank began once
in each attempt, saved, and went on from its save. The first rank outlasts the others, as one that
writes the model does.
"""

import argparse
import json
import os
import shlex
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from bench.shims.census import counting
from bench.tiny import add_tiny
from hocket.client import Client, JobSpec
from hocket.lab.lab import Lab, lab_cluster
from hocket.model.batch import Batch

GIVE_UP_S = 300.0
TRAIN = sys.executable, "-P", str(Path(__file__).with_name("train.py"))


class Life:
    """Of one job. Its phases are called in order."""

    def __init__(self, client: Client, folder: Path, servers: int, with_srun: bool) -> None:
        self._client, self._folder, self._with_srun = client, folder, with_srun
        self._ranks = range(servers)

    def start(self) -> None:
        (self._folder / "run").mkdir(parents=True)
        line = f"{'srun ' * self._with_srun}{shlex.join(TRAIN)} && touch published"
        spec = JobSpec(
            ("bash", "-c", line),
            accelerators=len(self._ranks),
            process_per="job" if self._with_srun else "server",
            batch=Batch(f"#!/bin/bash\n{line}") if self._with_srun else None,
            env={"HOCKET_SAVE_EVERY_S": "0"},
            workdir=str(self._folder),
            stoppable=True,
            checkpoint="run",
        )
        self._job = self._client.submit(spec).job
        self._await_attempt(1)

    def stop_and_resume(self) -> None:
        self._client.requeue(self._job)
        self._await_attempt(2)
        assert [stop.outcome for stop in self._client.status(self._job).stops] == ["saved"]
        assert not (self._folder / "published").exists()

    def end(self) -> None:
        for rank in self._ranks[1:]:
            (self._folder / f"finish-{rank}").touch()
        self._until(lambda _: len(self._read("ended-2-*")) == len(self._ranks) - 1)
        if not self._with_srun:  # whose tasks last as long as the script
            self._until(lambda job: all(task.state == "gone" for task in job.tasks[1:]))
        (self._folder / "finish-0").touch()
        job = self._client.wait(self._job, GIVE_UP_S)
        assert (job.state, job.attempt) == ("succeeded", 2), job.history
        assert (self._folder / "published").exists()
        assert self._read("began-1-*") == ["0\n"] * len(self._ranks)
        assert self._read("began-2-*") == self._read("run/*")
        assert len(self._read("ended-2-*")) == len(self._ranks)

    def _await_attempt(self, attempt: int) -> None:
        self._until(lambda _: len(self._read(f"began-{attempt}-*")) == len(self._ranks))
        self._until(lambda job: job.state == "running")

    def _read(self, pattern: str) -> list[str]:
        return [file.read_text() for file in sorted(self._folder.glob(pattern))]

    def _until(self, is_so: Callable) -> None:
        deadline_s = time.monotonic() + GIVE_UP_S
        while not is_so(job := self._client.status(self._job)):
            assert not job.finished_s and time.monotonic() < deadline_s, job.history
            time.sleep(0.1)


def measure(folder: Path, servers: int) -> dict[str, object]:
    cluster, figures = lab_cluster(1, servers, accelerators_per_server=1), {}
    with Lab(cluster, folder / "site", loopback=True) as lab, lab.client() as client:
        for kind in "plain", "srun":
            life, figures[kind] = Life(client, folder / kind, servers, kind == "srun"), {}
            for phase in life.start, life.stop_and_resume, life.end:
                began_s = time.monotonic()
                with counting(lab) as most:
                    phase()
                row = {**most, "took_s": round(time.monotonic() - began_s, 1)}
                figures[kind][phase.__name__] = row
                print(servers, kind, phase.__name__, row, flush=True)
    return figures | {"load": round(os.getloadavg()[0])}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--servers", type=int, nargs="+", default=[25, 100], help="a lab for each")
    add_tiny(parser, servers=[3])
    figures = {}
    for servers in parser.parse_args().servers:
        with tempfile.TemporaryDirectory() as scratch:
            figures[servers] = measure(Path(scratch), servers)
    print(json.dumps(figures))


if __name__ == "__main__":
    main()
