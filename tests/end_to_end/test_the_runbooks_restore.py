"""The runbook's restore, step by step, after a power cut that one server is slow to return from."""

import shutil
import time
from contextlib import ExitStack, suppress
from itertools import pairwise
from pathlib import Path

import pytest

from hocket.lab.lab import Lab, lab_cluster
from hocket.model.errors import HocketError
from tests.end_to_end.terminal import Terminal
from tests.waiting import eventually

pytestmark = [pytest.mark.slow, pytest.mark.timeout(600)]

RUNBOOK = (Path(__file__).parents[2] / "docs/runbook.md").read_text().partition("## Backups")[2]


class Site(Terminal):
    def __init__(self, folder, stack):
        folder.mkdir()
        super().__init__(folder)
        self.lab = Lab(lab_cluster(1, 2), self.site, replicas=1, policy="best-fit", loopback=True)
        stack.callback(self.lab.stop)

    def step(self, words, rest=""):
        assert f"hocket {words}" in RUNBOOK
        return self.run(f"{words} {rest}")

    def view(self):
        with suppress(HocketError), self.lab.client(within_s=2) as client:
            return client.cluster()
        return None

    def await_servers(self, up):
        eventually(lambda: (view := self.view()) and view.servers.get("up", 0) == up)

    def ends(self, jobs):
        with self.lab.client() as client:
            found = [client.status(job) for job in jobs]
        states = [(it.state, it.exit_code) for it in found]
        dates_s = [at_s for it in found for at_s in (it.submitted_s, it.started_s, it.finished_s)]
        return states, dates_s, [it.accelerator_s for it in found]

    def used_s(self, dates_s):
        """Between each of these dates and the next."""
        with self.lab.client() as client:
            periods = [client.usage(*each).rows for each in pairwise(dates_s)]
        return [3600 * sum(row.accelerator_hours for row in rows) for rows in periods]


def move_servers(old, new):
    """They keep their disks and addresses, and get the new site's credentials."""
    for former, agent in zip(old.lab.agents, new.lab.agents, strict=True):
        shutil.copytree(former.data, agent.data)
        agent.command += [word for word in former.command if word.startswith("--address")]
    old.lab.replicas[0].kill(children=True)
    new.lab.replicas[0].start()
    eventually(new.view)


@pytest.mark.parametrize("onto", ["the same site", "a new site"])
def test_every_job_since_the_backup_comes_back_with_its_end_dates_and_charge(tmp_path, onto):
    runs, backup = tmp_path / "runs", tmp_path / "backup.db"

    def submit(options, script=""):
        options = f"--accelerators 8 --process-per server {options}"
        return site.script(options, f"echo $HOCKET_JOB >>{runs}; sleep 1; {script}")

    with ExitStack() as stack:
        site = old = Site(tmp_path / "old", stack)
        site.lab.start()
        until_told = f"until [ -e {tmp_path}/end ]; do sleep 0.1; done"
        running = submit("--exclude server1 --borrow", f"{until_told}; exit 3")
        waiting, idle = submit("--exclude server0 --hold"), submit("--hold")
        eventually(runs.exists)
        site.step("store backup", backup)
        [in_backup_s] = site.used_s([None, None])

        (tmp_path / "end").touch()
        site.run(f"release {waiting}")
        later = [submit("--exclude server0"), submit("--exclude server1", "exit 4")]
        jobs = [running, waiting, *later, submit("--accelerators 16")]
        for job in jobs:
            site.attempt(f"wait {job}")
        states, dates_s, charges_s = site.ends(jobs)
        assert [code for _, code in states] == [3, 0, 0, 4, 0]
        ran = runs.read_text()
        hour_s = min(dates_s) // 3600 * 3600
        hours_s = [None, *range(int(hour_s) + 3600, int(time.time()), 3600), None]
        by_hour_s, idle_since_s = site.used_s(hours_s), time.time() + 2
        time.sleep(2)
        for number, agent in enumerate(site.lab.agents):
            eventually(lambda agent=agent: not any((agent.data / "held").iterdir()))
            site.lab.power_off(number)
        if onto == "a new site":
            move_servers(old, site := Site(tmp_path / "new", stack))

        site.step("store restore", f"--yes {backup}")
        eventually(lambda: (view := site.view()) and view.restored_s)
        site.lab.agents[0].start()
        site.await_servers(up=1)
        if onto == "a new site":
            assert "former.key" in site.attempt("doctor").stdout
            shutil.copy(old.lab.site.token_key_file, site.site / "credentials/former.key")
            (replica := site.lab.replicas[0]).kill()
            replica.start()
            eventually(lambda: (view := site.view()) and not view.lacking_ticket_keys)
            site.await_servers(up=1)
        eventually(lambda: not site.attempt("fence server1").returncode)
        eventually(lambda: not site.attempt("trust-machines").returncode)
        assert site.json(f"status {waiting}")["state"] == "held"
        site.lab.agents[1].start()
        site.await_servers(up=2)
        assert [job["job"] for job in site.json("jobs --state held")] == [idle]
        site.step("cancel", idle)
        site.step("trust-keys")

        back = site.ends(jobs)
        assert back[0] == states
        assert back[1] == pytest.approx(dates_s, abs=2)
        assert back[2] == pytest.approx(charges_s, abs=1)
        assert site.used_s([None, None]) == pytest.approx([sum(by_hour_s)], abs=len(jobs))
        # What came back has its own dates. Only the backup's usage is spread between two readings.
        [while_idle_s], now_s = site.used_s([idle_since_s, None]), time.time()
        assert while_idle_s <= in_backup_s * (now_s - idle_since_s) / (now_s - min(dates_s)) + 1
        assert site.used_s(hours_s) == pytest.approx(by_hour_s, abs=in_backup_s + 8)
        assert runs.read_text() == ran and "former.key" not in site.attempt("doctor").stdout
