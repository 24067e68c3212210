"""Upgrades a running lab from an earlier release by the runbook's steps, and checks every job.

It needs the repository's history. The figure is the time in which nothing could be submitted.
A user goes on submitting throughout, and each job that was acknowledged must run once.
"""

import argparse
import json
import os
import random
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from functools import partial
from pathlib import Path
from typing import Any

import psutil

from bench.tiny import add_tiny
from hocket.lab.lab import Lab, lab_cluster
from hocket.lab.node import Node
from hocket.model.api import FINISHED
from hocket.model.spec import new_key
from hocket.scheduler.history import disk
from hocket.scheduler.history.database import Database
from hocket.scheduler.upgrade.old_release import RELEASE_0_5
from tests.waiting import eventually

RELEASES = {1: "4c3e1ae", 5: "9f4f987", 6: "123313d3", 7: "ad0ef6bb", 8: "f0e1db66"}  # by format
LAST_OF_0_2 = 5  # its jobs must end before the upgrade

# Notes each run, waits for the file that is named after the job, and exits with the code in it.
SCRIPT = """#!/bin/sh
#SBATCH --gpus=1
echo run >> "$1.runs"; echo "hello from $1"
until [ -s "$1.end" ]; do sleep 0.2; done
exit "$(cat "$1.end")"
"""
# Saves when it is signalled, and finishes once it finds what it saved.
TRAINER = """
import os, pathlib, signal, sys, time
saved = pathlib.Path("saved", os.environ["RANK"])
signal.signal(signal.SIGTERM, lambda *_: (saved.write_text("weights"), sys.exit(0)))
print("hello from saves", flush=True)
with open("saves.runs", "a") as runs:
    runs.write("run\\n")
while not saved.exists():
    time.sleep(0.2)
"""
EXPECTED = {  # the state, the exit code and how often it ran
    "succeeded": ("succeeded", 0, 1),
    "failed": ("failed", 3, 2),
    "ends-meanwhile": ("failed", 4, 1),
    "runs-on": ("succeeded", 0, 1),
    "gang": ("succeeded", 0, 2),
    "batch": ("succeeded", 0, 1),
    "cancelled-later": ("cancelled", None, 1),
    "queued": ("succeeded", 0, 1),
    "queued-batch": ("succeeded", 0, 1),
    "held": ("succeeded", 0, 1),
    "array": ("succeeded", 0, 3),
    "cpu": ("succeeded", 0, 1),
    "requeued-batch": ("succeeded", 0, 2),
    "saves": ("succeeded", 0, 4),
    "shortened": ("failed", None, 1),
}
BULKY = ("true", *["x" * 4000] * 28)
# So many bulky jobs make the finished ones leave for the history at once.
FILL_THE_HISTORY = """
import sys
from hocket.client import Client, JobSpec
with Client.for_site() as client:
    for _ in range(250):
        client.cancel(client.submit(JobSpec(tuple(sys.argv[1:]), hold=True)).job)
"""


class Site:
    def __init__(self, lab: Lab, folder: Path, version: int, crashes: int) -> None:
        self.lab, self.folder, self.jobs = lab, folder, dict[str, str]()
        self.version, self.crashes = version, crashes
        self.stream: list[str] = []  # jobs, by the number that each writes down
        self.finished: dict[str, object] = {}  # what the earlier release said of those jobs
        self.environment = {"PYTHONPATH": str(folder / "src")}
        for node in lab.nodes:
            node.environment |= self.environment
        (folder / "job.sh").write_text(SCRIPT)

    def hocket(self, *words: str) -> str:
        return self.python("-m", "hocket", *words)

    def python(self, *words: str) -> str:
        """With the release that the site has just now."""
        env = os.environ | self.environment | {"HOCKET_SITE": str(self.lab.folder)}
        command = sys.executable, "-P", *words
        return subprocess.check_output(command, cwd=self.folder, env=env, text=True)

    def submit(self, name: str, *options: str) -> None:
        command = ["job.sh"] if "batch" in name else ["--", "sh", "-c", ". ./job.sh", "sh"]
        self.jobs[name] = self.hocket("submit", *options, *command, name).split()[-1]

    def end(self, name: str, code: int = 0) -> None:
        (self.folder / f"{name}.end").write_text(str(code))

    def runs(self, name: str) -> int:
        file = self.folder / f"{name}.runs"
        return len(file.read_text().split()) if file.exists() else 0

    def use(self) -> None:
        drains = self.version <= LAST_OF_0_2
        self.end("succeeded")
        self.end("failed", 3)
        self.submit("failed", "--restarts=1")
        eventually(lambda: self.runs("failed") == 2)
        for name in "succeeded", "ends-meanwhile", "runs-on", "batch", "cancelled-later":
            self.submit(name)
        self.submit("gang", "--accelerators=16", "--process-per=server")
        eventually(lambda: all(self.runs(name) == EXPECTED[name][2] for name in self.jobs))
        self.submit("held", "--hold")
        if self.version >= 6:
            self._use_later_features()
        while not any("Wrote a snapshot" in node.log.read_text() for node in self.lab.replicas):
            self.hocket("submit", "--hold", "--", *BULKY)
        if drains:
            self.end("ends-meanwhile", 4)
            self.finish_the_running()
        self.submit("queued", "--accelerators=48", "--process-per=job", *["--hold"] * drains)
        self.submit("queued-batch", f"--dependency=afterok:{self.jobs['queued']}")

    def _use_later_features(self) -> None:
        self.submit("array", "--array=0-2%2")
        self.submit("cpu", "--accelerators=0", "--cores=1")
        self.submit("requeued-batch")
        self.submit("shortened", "--time-limit=1h")
        (self.folder / "saved").mkdir()
        (self.folder / "train.py").write_text(TRAINER)
        options = "--accelerators=16", "--process-per=server", "--stoppable", "--checkpoint=saved"
        script = "python train.py && echo published >> published"
        submitted = self.hocket("submit", *options, "--trainer=train.py", "--", "sh", "-c", script)
        self.jobs["saves"] = submitted.split()[-1]
        eventually(lambda: [*map(self.runs, ("shortened", "saves"))] == [1, 2])
        eventually(lambda: [*map(self.runs, ("array", "cpu", "requeued-batch"))] == [2, 1, 1])
        self.python("-c", FILL_THE_HISTORY, *BULKY)
        eventually(lambda: all(map(_stored_jobs, self.lab.replicas)))

    def keep_submitting(self, enough: threading.Event) -> None:
        """It tries each job until that is acknowledged, with one key."""
        while self.version > LAST_OF_0_2 and not enough.wait(0.5):
            words = f"--key={new_key()}", "--", "sh", "-c", f"echo {len(self.stream)} >> stream"
            self.stream.append(eventually(partial(self._try_to_submit, *words)))

    def finished_jobs(self) -> dict[str, object]:
        listed = json.loads(self.hocket("jobs", "--all", "--limit=1000", "--json"))
        return {
            job["job"]: [job.get(name) for name in ("state", "reason", "exit_code", "finished_s")]
            for job in listed
            if job["state"] in FINISHED
        }

    def finish_the_running(self) -> None:
        self.hocket("cancel", self.jobs["cancelled-later"])
        for name in "runs-on", "gang", "batch":
            self.end(name)
            self.hocket("wait", self.jobs[name])

    def upgrade(self, groups: list[list[Node]]) -> float:
        """Returns the longest time from stopping a group of replicas until a job was accepted."""
        self.finished = self.finished_jobs()
        self.hocket("store", "backup", "before.db")
        present = {"PYTHONPATH": os.environ.get("PYTHONPATH", "")}
        for node in self.lab.nodes:
            node.environment |= present
        refused_s = max(map(self._restart, groups))
        self.environment = present
        stop(self.lab.agents)
        self.lab.start()
        return refused_s

    def _restart(self, replicas: list[Node]) -> float:
        stopped_s = time.monotonic()
        stop(replicas)
        for replica in replicas:
            command = sys.executable, "-m", "hocket", "store", "stop", f"--data={replica.data}"
            subprocess.run(command, capture_output=True)  # it may have stopped with its replica
        self.end("ends-meanwhile", 4)
        for replica in replicas:
            replica.start()
        for _ in range(self.crashes):
            _crash_in_the_upgrade(replicas)
        eventually(partial(self._try_to_submit, "--", "true"))
        refused_s = time.monotonic() - stopped_s
        eventually(lambda: self.hocket("store", "status").count("voter") == len(self.lab.replicas))
        return refused_s

    def _try_to_submit(self, *words: str) -> str | None:
        """The outage is measured, so it may outlast one command's patience."""
        try:
            return self.hocket("submit", *words).split()[-1]
        except subprocess.CalledProcessError as error:
            if error.returncode not in (os.EX_UNAVAILABLE, os.EX_TEMPFAIL):
                raise
            return None

    def wrong_jobs(self) -> list[str]:
        drained = self.version <= LAST_OF_0_2
        if not drained:
            self._steer_the_old_shims()
        for name in "held", "queued", "queued-batch", "array", "cpu", "requeued-batch":
            self.end(name)
        self.hocket("release", self.jobs["held"], *[self.jobs["queued"]] * drained)
        if not drained:
            self.finish_the_running()
        wrong = []
        with self.lab.client() as client:
            for name, job in self.jobs.items():
                view = client.wait(job)
                found = view.state, view.exit_code, self.runs(name)
                print(name, *found, view.reason)
                log = self.hocket("logs", job + "_0" * (name == "array"))
                if found != EXPECTED[name] or f"hello from {name}" not in log:
                    wrong.append(name)
            wrong += [job for job in self.stream if client.wait(job).state != "succeeded"]
        if "saves" in self.jobs and len((self.folder / "published").read_text().split()) != 2:
            wrong.append("what a stopped script published")
        if self.stream:
            runs = sorted(map(int, (self.folder / "stream").read_text().split()))
            wrong += ["the stream"] * (runs != [*range(len(self.stream))])
        return wrong + self.changed_jobs()

    def _steer_the_old_shims(self) -> None:
        for name in "requeued-batch", "saves":
            self.hocket("requeue", job := self.jobs[name])
            eventually(partial(self._has_stopped, job))
        ran_s = time.time() - self._status(self.jobs["shortened"])["started_s"]
        self.hocket("update", self.jobs["shortened"], f"--time-limit={ran_s + 10:.0f}s")

    def _has_stopped(self, job: str) -> bool:
        return (status := self._status(job))["state"] == "queued" or status["attempt"] > 1

    def _status(self, job: str) -> dict[str, Any]:
        return json.loads(self.hocket("status", job, "--json"))

    def lose_the_history(self) -> None:
        stop(self.lab.replicas)
        for replica in self.lab.replicas:
            shutil.rmtree(replica.data / disk.FOLDER)
        self.lab.start()

    def changed_jobs(self) -> list[str]:
        now = self.finished_jobs()
        return [job for job, before in self.finished.items() if now.get(job) != before]


def _stored_jobs(replica: Node) -> int:
    with closing(Database.open(replica.data / disk.FOLDER / disk.FILE, "ro")) as database:
        return database.sql.execute("SELECT count(*) FROM jobs").fetchone()[0]


def _crash_in_the_upgrade(replicas: list[Node]) -> None:
    """Once 0.5 is replaying, it kills that, or soon after the replicas, and some stores."""

    def replays() -> list[psutil.Process]:
        with suppress(psutil.Error):
            children = [child for replica in replicas for child in replica.process.children()]
            return [child for child in children if str(RELEASE_0_5.archive) in child.cmdline()]
        return []

    replay = random.choice(eventually(replays))
    if random.random() < 0.25:
        replay.kill()
        return
    time.sleep(random.uniform(0.0, 0.5))
    for replica in replicas:
        replica.kill(children=random.random() < 0.5)
    for replica in replicas:
        replica.start()


def check_out(commit: str, folder: str, *paths: str) -> None:
    archive = subprocess.check_output(["git", "archive", commit, *paths])
    subprocess.run(["tar", "-x"], input=archive, cwd=folder, check=True)


def stop(nodes: list[Node]) -> None:
    for node in nodes:
        node.process.terminate()
    eventually(lambda: not any(node.alive for node in nodes))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--format", type=int, choices=RELEASES, default=max(RELEASES))
    parser.add_argument("--rolling", action="store_true", help="one replica at a time")
    parser.add_argument("--crashes", type=int, default=0, help="while the old log is replayed")
    add_tiny(parser)  # it is small already
    version = (given := parser.parse_args()).format
    with tempfile.TemporaryDirectory() as folder:
        check_out(RELEASES[version], folder, "src")
        lab = Lab(lab_cluster(2, 3), Path(folder, "lab"), policy="best-fit", loopback=True)
        site, enough = Site(lab, Path(folder), version, given.crashes), threading.Event()
        with lab, ThreadPoolExecutor() as threads:
            site.use()
            user = threads.submit(site.keep_submitting, enough)
            try:
                refused_s = site.upgrade(
                    [[n] for n in lab.replicas] if given.rolling else [lab.replicas]
                )
            finally:
                enough.set()
            user.result()
            wrong = site.wrong_jobs()
            site.hocket("store", "backup", "after.db")
            for backup in "before.db", "after.db":
                site.lose_the_history()
                site.hocket("store", "restore", "--yes", backup)
                site.hocket("status", site.jobs["queued"])
                wrong += site.changed_jobs()
            wrong += [node.name for node in lab.replicas if "diverged" in node.log.read_text()]
    counts = {"finished_before": len(site.finished), "submitted_meanwhile": len(site.stream)}
    print(json.dumps({"refused_s": round(refused_s, 1), **counts, "wrong": wrong}))
    sys.exit(bool(wrong))


if __name__ == "__main__":
    main()
