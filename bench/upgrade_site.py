"""Upgrades a running lab from an earlier release by the runbook's steps, and checks every job.

It needs the repository's history. The figure is the time in which nothing could be submitted.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from bench.tiny import add_tiny
from hocket.lab.lab import Lab, lab_cluster
from hocket.lab.node import Node
from tests.waiting import eventually

RELEASES = {1: "4c3e1ae", 5: "9f4f987", 6: "123313d3", 7: "ad0ef6bb"}  # by their state's format

# Notes each run, waits for the file that is named after the job, and exits with the code in it.
SCRIPT = """#!/bin/sh
#SBATCH --gpus=1
echo run >> "$1.runs"; echo "hello from $1"
until [ -s "$1.end" ]; do sleep 0.2; done
exit "$(cat "$1.end")"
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
}


class Site:
    def __init__(self, lab: Lab, folder: Path) -> None:
        self.lab, self.folder, self.jobs = lab, folder, dict[str, str]()
        self.environment = {"PYTHONPATH": str(folder / "src")}
        for node in lab.nodes:
            node.environment |= self.environment
        (folder / "job.sh").write_text(SCRIPT)

    def hocket(self, *words: str) -> str:
        env = os.environ | self.environment | {"HOCKET_SITE": str(self.lab.folder)}
        command = sys.executable, "-P", "-m", "hocket", *words
        return subprocess.check_output(command, cwd=self.folder, env=env, text=True)

    def submit(self, name: str, *options: str) -> None:
        command = ["job.sh"] if "batch" in name else ["--", "sh", "-c", ". ./job.sh", "sh"]
        self.jobs[name] = self.hocket("submit", *options, *command, name).split()[-1]

    def end(self, name: str, code: int = 0) -> None:
        (self.folder / f"{name}.end").write_text(str(code))

    def runs(self, name: str) -> int:
        file = self.folder / f"{name}.runs"
        return len(file.read_text().split()) if file.exists() else 0

    def use(self, drains: bool) -> None:
        self.end("succeeded")
        self.end("failed", 3)
        self.submit("failed", "--restarts=1")
        eventually(lambda: self.runs("failed") == 2)
        for name in "succeeded", "ends-meanwhile", "runs-on", "batch", "cancelled-later":
            self.submit(name)
        self.submit("gang", "--accelerators=16", "--process-per=server")
        eventually(lambda: all(self.runs(name) == EXPECTED[name][2] for name in self.jobs))
        self.submit("held", "--hold")
        while not any("Wrote a snapshot" in node.log.read_text() for node in self.lab.replicas):
            self.hocket("submit", "--hold", "--", "true", *["x" * 4000] * 28)
        if drains:
            self.end("ends-meanwhile", 4)
            self.finish_the_running()
        self.submit("queued", "--accelerators=32", "--process-per=job", *["--hold"] * drains)
        self.submit("queued-batch", f"--dependency=afterok:{self.jobs['queued']}")

    def finish_the_running(self) -> None:
        self.hocket("cancel", self.jobs["cancelled-later"])
        for name in "runs-on", "gang", "batch":
            self.end(name)
            self.hocket("wait", self.jobs[name])

    def upgrade(self, groups: list[list[Node]]) -> float:
        """Returns the longest time from stopping a group of replicas until a job was accepted."""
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
        eventually(self._takes_a_job)
        refused_s = time.monotonic() - stopped_s
        eventually(lambda: self.hocket("store", "status").count("voter") == len(self.lab.replicas))
        return refused_s

    def _takes_a_job(self) -> bool:
        """The outage is measured, so it may outlast one command's patience."""
        try:
            self.hocket("submit", "--", "true")
        except subprocess.CalledProcessError as error:
            if error.returncode != os.EX_UNAVAILABLE:
                raise
            return False
        return True

    def wrong_jobs(self, drained: bool) -> list[str]:
        for name in "held", "queued", "queued-batch":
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
                if found != EXPECTED[name] or f"hello from {name}" not in self.hocket("logs", job):
                    wrong.append(name)
        return wrong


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
    add_tiny(parser)  # it is small already
    version = (given := parser.parse_args()).format
    with tempfile.TemporaryDirectory() as folder:
        check_out(RELEASES[version], folder, "src")
        lab = Lab(lab_cluster(2, 2), Path(folder, "lab"), policy="best-fit", loopback=True)
        site = Site(lab, Path(folder))
        with lab:
            site.use(drains=version == 1)
            refused_s = site.upgrade(
                [[n] for n in lab.replicas] if given.rolling else [lab.replicas]
            )
            wrong = site.wrong_jobs(drained=version == 1)
            site.hocket("store", "backup", "after.db")
            for backup in "before.db", "after.db":
                site.hocket("store", "restore", "--yes", backup)
                site.hocket("status", site.jobs["queued"])
            wrong += [node.name for node in lab.replicas if "diverged" in node.log.read_text()]
    print(json.dumps({"refused_s": round(refused_s, 1), "wrong": wrong}))
    sys.exit(bool(wrong))


if __name__ == "__main__":
    main()
