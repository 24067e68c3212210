"""Real replicas answer from the history as they did from memory, whatever befalls their disks."""

import asyncio
import shutil
import sqlite3
import time
from contextlib import closing
from itertools import product
from urllib.parse import urlencode

import pytest
from msgspec import json

from hocket.client import Refused
from hocket.model import api, messages, routes
from hocket.model.batch import Batch
from hocket.model.errors import HocketError
from hocket.model.job_control import JobUpdate
from hocket.model.messages import Desired, Exit, TaskStatus
from hocket.model.spec import JobSpec, new_key
from hocket.scheduler import timeouts
from hocket.scheduler.core.jobs import history
from hocket.scheduler.core.state.history_marks import HistoryMarks
from hocket.scheduler.history import backup_file, copying, disk, keeper, queries
from hocket.scheduler.history.records import Span
from tests.scheduler.core.storing import store_as_0_3_did
from tests.scheduler.served import LEAST_BODIES, Served, request
from tests.waiting import eventually

SCRIPT = "#!/bin/sh\nsrun trän\n"
SECRET = "a-token-that-must-not-last"
HELD = {"hold": True, "workdir": "/", "login_env": {"TOKEN": SECRET}}


@pytest.fixture
def site(tmp_path, monkeypatch, request):
    monkeypatch.setattr(messages, "AGENT_SILENT_S", 1e6)
    monkeypatch.setattr(keeper, "HISTORY_ROUND_S", timeouts.RETRY_S)
    monkeypatch.setattr(disk, "SPARED_BYTES", 0)
    monkeypatch.setattr(history, "READING_S", 1e12)
    with Served(tmp_path, replicas=getattr(request, "param", 3)) as running:
        yield running


def store_all(site, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(keeper, "HISTORY_RECENT_S", 0.0)
        eventually(lambda: not site.store.truth.finished)


def finish_some(site):
    """Returns the submissions, by job."""
    alice, made = site.client("alice"), {}

    def submit(spec, key=None, client=alice):
        submission = api.Submission(key or new_key(), spec)
        made[job := client.call(routes.SUBMIT, submission).job] = submission
        return job

    agent = site.agent(0)
    for code in 0, 3:
        job = submit(JobSpec(("Train", f"--code={code}"), name="ran", workdir="/"))
        agent.expect(Desired, lambda it, job=job: any(one.job == job for one in it.launches))
        agent.report(TaskStatus(job, 1, Exit("exited", code)))
        alice.wait(job)
    agent.hang_up()
    alice.cancel(submit(JobSpec(("job.sh",), batch=Batch(SCRIPT), **HELD), "undated"))
    array = submit(JobSpec(("job.sh",), name="sweep", array="0-4", batch=Batch(SCRIPT), **HELD))
    alice.call(routes.UPDATE, JobUpdate(name="ran"), job=f"{array}_1")
    alice.call(routes.HOLD, api.Input(), job=f"{array}_2")
    alice.cancel(array)
    going_on = submit(JobSpec(("other",), name="sweep", array="0-2", tenant="vision", **HELD))
    alice.cancel(f"{going_on}_1")
    site.client("bob").cancel(submit(JobSpec(("bobs",), **HELD), client=site.client("bob")))
    return made


def answers(site, made, replica, now_s):
    lists = [
        {},
        *({"state": state} for state in ("finished", "failed", "cancelled", "active")),
        *({"name": name} for name in ("ran", "sweep", "")),
        *({"search": text} for text in ("train --CODE=3", "3", "%")),
        *({"before": job, "limit": 2} for job in ("5", "4_2", "x", "07")),
        *({"array": job, **more} for job, more in product("145", [{}, {"before": "4_3"}])),
        *({"key": key} for key in ("undated", made["1"].key)),
        *({side: now_s + by_s} for side, by_s in product(["since_s", "until_s"], [-1000, 0])),
        *({"pool": pool} for pool in ("default", "other")),
        {"tenant": "vision"},
        {"user": "bob"},
    ]
    asked = [("GET", f"/v1/jobs?{urlencode(query)}", None) for query in lists]
    asked += [("GET", "/v1/usage", None), ("GET", "/v1/usage?since_s=0", None)]
    asked += [("POST", "/v1/jobs", json.encode(one)) for job, one in made.items() if job != "6"]
    asked.append(("POST", "/v1/jobs", json.encode(api.Submission("undated", JobSpec(("x",))))))
    of_a_job = [it for it in vars(routes).values() if "{job}" in getattr(it, "path", "")]
    for route, job in product(of_a_job, ["2", "3", "4", "4_1", "4_3", "4_9", "5_1", "6", "99"]):
        if route is not routes.LOG or job != "2":  # which asks an agent
            path, body = route.path.format(job=job, step="a"), LEAST_BODIES.get(route.takes, b"{}")
            asked.append((route.method, path, None if route.method == "GET" else body))
    found = {}
    for user in "alice", "admin":
        connection = site.http(site.site.person(user), replica)
        for one in asked:
            if user == "alice" or one[:2] != ("POST", "/v1/jobs"):
                while (answer := request(connection, *one))[0] in (429, 503):
                    time.sleep(0.05)
                found[user, *one] = answer
    return found | {"counts": site.client("admin", replica).cluster().jobs}


def test_the_history_answers_as_memory_did_even_on_a_new_disk(site, monkeypatch):
    made, now_s = finish_some(site), time.time()
    before = answers(site, made, 0, now_s)
    store_all(site, monkeypatch)
    assert set(site.store.truth.jobs) == {"5"} and not site.store.truth.scripts.texts
    shutil.rmtree(site.data_folder(1))
    after = answers(site, made, 1, now_s)
    assert {key: (before[key], after[key]) for key in before if before[key] != after[key]} == {}

    alice = site.client("alice", 2)
    assert alice.status("4_3").spec.batch.script == SCRIPT
    with closing(sqlite3.connect(site.data_folder(1) / "history" / disk.FILE)) as sql:
        assert sql.execute("SELECT count(*) FROM scripts").fetchone() == (1,)
    unused = made["1"].key.replace(".", ".unused", 1)
    states = [
        alice.status(alice.submit(JobSpec(("x",), dependency=after), key).job).state
        for after, key in [("afterok:1,afternotok:2", unused), ("afterok:1:4_3", None)]
    ]
    assert states == ["queued", "cancelled"]
    for dependency, code in ("afterany:6", "forbidden"), ("afterany:4_9", "not_found"):
        with pytest.raises(Refused) as refusal:
            alice.submit(JobSpec(("x",), dependency=dependency))
        assert refusal.value.code == code


def troubles(site):
    return [replica.history_trouble for replica in site.client().cluster().replicas]


def test_bad_disks_lose_nothing_and_are_told_of(site, monkeypatch):
    alice = site.client("alice")
    alice.cancel(job := alice.submit(JobSpec(("x",), **HELD)).job)
    with monkeypatch.context() as patch:
        patch.setattr(disk, "SPARED_BYTES", 2**62)
        eventually(lambda: all("MB free" in each for each in troubles(site)))
        patch.setattr(keeper, "HISTORY_RECENT_S", 0.0)
        patch.setattr(keeper, "MOST_JOB_BYTES", 0)
        body = json.encode(api.Submission(new_key(), JobSpec(("x",))))
        status, answer = request(site.http(site.site.person("bob")), "POST", "/v1/jobs", body)
        assert status == 429 and b"hocket doctor" in answer and job in site.store.truth.jobs
    store_all(site, monkeypatch)
    files = [site.data_folder(replica) / "history" / disk.FILE for replica in range(3)]
    for replica in range(3):
        assert site.client("alice", replica).status(job).state == "cancelled"
    with closing(sqlite3.connect(files[0])) as sql, sql:
        sql.execute("UPDATE records SET sealed = substr(sealed, 2)")
    (noise := files[1].with_name("noise")).write_bytes(b"?" * 9000)
    for suffix in "-wal", "-shm":
        files[1].with_name(disk.FILE + suffix).unlink()
    noise.rename(files[1])
    for replica in range(3):
        assert site.client("alice", replica).status(job).state == "cancelled"
    assert files[1].with_name("damaged-1.db").exists()


def test_what_no_replica_has_comes_from_a_backup_or_is_given_up(site, monkeypatch, tmp_path):
    alice, admin, keys = site.client("alice"), site.client(), [new_key() for _ in range(3)]

    def finish(key):
        alice.cancel(job := alice.submit(JobSpec(("x",), batch=Batch(SCRIPT), **HELD), key).job)
        store_all(site, monkeypatch)
        return job

    saved = finish(keys[0])
    (backup := tmp_path / "backup").write_bytes(bytes(4096 + 32))
    asyncio.run(copying.save(site.site, 0, Span.of(site.store.truth.ledger.history), backup))
    backup_file.check(backup)
    lost = finish(keys[1])
    eventually(lambda: not any(troubles(site)))
    with pytest.raises(Refused, match=r"nothing to give up|may have more"):
        admin.call(routes.GIVE_UP_HISTORY, api.Input())
    with monkeypatch.context() as patch:
        patch.setattr(disk, "SPARED_BYTES", 2**62)  # so that none fetches meanwhile
        eventually(lambda: all(troubles(site)))
        for replica in range(3):
            (site.data_folder(replica) / "history").rename(tmp_path / f"gone-{replica}")
    eventually(lambda: all("lacks records 1 to 3" in each for each in troubles(site)))
    assert request(site.http(site.site.person("alice")), "GET", f"/v1/jobs/{saved}")[0] == 503
    assert request(site.http(site.site.person("admin")), "POST", copying.READ_PATH)[0] == 403
    assert (
        asyncio.run(copying.restore(site.site, 0, backup, backup_file.extent(backup))).serial == 3
    )
    eventually(lambda: any("lacks records 3 to 3" in each for each in troubles(site)))
    assert "without 1 of" in admin.call(routes.GIVE_UP_HISTORY, api.Input()).message

    assert alice.status(saved).spec.batch.script == SCRIPT
    later = finish(new_key())
    assert [job.job for job in site.client("alice", 2).jobs().jobs] == [later, saved]
    with pytest.raises(Refused, match=f"no job {lost}"):
        alice.status(lost)
    with pytest.raises(Refused, match="too old to tell"):
        alice.call(routes.SUBMIT, api.Submission(keys[1], JobSpec(("x",))))
    backup.write_bytes(backup.read_bytes().replace(b"\0", b"\1", 1))
    with pytest.raises(HocketError, match="not a whole backup"):
        backup_file.check(backup)


@pytest.mark.parametrize("site", [1], indirect=True)
def test_a_script_that_could_pass_for_the_name_of_another_is_refused(site):
    submission = api.Submission(new_key(), JobSpec(("x",), batch=Batch("#" + "0a" * 16), **HELD))
    with pytest.raises(Refused, match="only a comment"):
        site.client("alice").call(routes.SUBMIT, submission)


@pytest.mark.parametrize("site", [1], indirect=True)
def test_a_replica_finds_the_elements_that_0_3_did_not_count(site, monkeypatch):
    monkeypatch.setattr(queries, "RECOUNTED", 70)
    alice = site.client("alice")
    with monkeypatch.context() as patch:
        store_as_0_3_did(patch)
        patch.setattr(HistoryMarks, "last_uncounted", 0)
        for _ in range(2):
            submission = api.Submission(new_key(), JobSpec(("x",), array="1-500"))
            alice.cancel(alice.call(routes.SUBMIT, submission).job)
        store_all(site, monkeypatch)
        alice.status("1")  # so the replica has applied all that
        assert site.store.truth.count("cancelled") == 200
    eventually(lambda: not site.store.truth.ledger.history.last_uncounted)
    assert site.store.truth.count("cancelled") == 1000
