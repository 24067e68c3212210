"""Real clients, each of whose calls is written down with its answer."""

import sys
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

import msgspec

import hocket
from hocket.client import Client, OutcomeUnknown, Refused
from hocket.model import api, routes
from hocket.model.job import Profile
from hocket.model.spec import JobSpec
from hocket.site.cluster_file import load_cluster
from hocket.site.config import Site
from hocket.site.tls import client_context
from tests.faults import probe
from tests.faults.records import SAVE_LIMIT_S, Call, Order, RecordFile, Seen, Verb

ANY_REPLICA_S = 8.0
ONE_REPLICA_S = 1.0
PYTHON_PATH = f"{Path(hocket.__file__).parents[1]}:{Path(__file__).parents[2]}"


class Clients:
    """A call that names a replica goes to that one alone. Any other tries them all, as users do."""

    def __init__(self, site: Site, records: Path) -> None:
        self.replicas = len(site.replicas)
        self._records = records
        self._file = RecordFile(records / "clients.jsonl")
        self._slots = load_cluster(site.cluster_file).accelerators_per_server
        tls, urls = client_context(site, site.person()), [one.api_url for one in site.replicas]
        self.operator = Client(urls, tls, ANY_REPLICA_S)
        self.of_replica = [Client([url], tls, ONE_REPLICA_S) for url in urls]

    def submit(self, key: str, order: Order, replica: int | None = None) -> Call:
        submission = self.submission(key, order)
        return self._call(
            "submit",
            key,
            replica,
            lambda client: msgspec.structs.asdict(client.call(routes.SUBMIT, submission)),
            order,
        )

    def submission(self, key: str, order: Order) -> api.Submission:
        return api.Submission(key, self._spec(key, order))

    def status(self, key: str, job: str, replica: int | None = None) -> Call:
        return self._call("status", key, replica, lambda client: _shown(client.status(job)))

    def cancel(self, key: str, job: str, replica: int | None = None) -> Call:
        return self._call("cancel", key, replica, lambda client: _shown(client.cancel(job)))

    def release(self, key: str, job: str) -> Call:
        def ask(client: Client) -> dict[str, Any]:
            client.call(routes.RELEASE, api.Input(), job=job)
            return {}

        return self._call("release", key, None, ask)

    def find(self, key: str) -> Call:
        return self._call("find", key, None, partial(_find, key))

    def switch(self, key: str, job: str, on: bool) -> Call:
        def ask(client: Client) -> dict[str, Any]:
            client.set_timing(on, job)
            return {}

        return self._call("switch", key, None, ask)

    def cluster(self, replica: int) -> Call:
        return self._call("cluster", "", replica, _standing)

    def _call(
        self,
        verb: Verb,
        key: str,
        replica: int | None,
        ask: Callable[[Client], dict[str, Any]],
        order: Order | None = None,
    ) -> Call:
        client = self.operator if replica is None else self.of_replica[replica]
        within_s = ANY_REPLICA_S if replica is None else ONE_REPLICA_S
        sent_s = time.monotonic()
        try:
            answer = ask(client)
        except Refused as refusal:
            answer = {"outcome": "refused", "code": refusal.code}
        except OutcomeUnknown:
            answer = {"outcome": "unknown"}
        answer |= {"within_s": within_s, "replica": replica, "order": order}
        call = Call(verb, key, sent_s, time.monotonic(), **answer)
        self._file.append(call)
        return call

    def _spec(self, key: str, order: Order) -> JobSpec:
        arguments = (str(self._records), msgspec.json.encode(order).decode())
        gang = order.servers > 1
        profile = order.claims or Profile(order.loop_ms, probe.BURST_SHARE, probe.GBPS)
        return JobSpec(
            (sys.executable, "-S", "-m", probe.__name__, *arguments),
            accelerators=order.servers * self._slots if gang else order.processes,
            process_per="server" if gang else "accelerator",
            env={"PYTHONPATH": PYTHON_PATH},
            pattern="ring",
            declared=profile if gang else None,
            priority=order.priority,
            tenant=order.tenant,
            restarts=order.restarts,
            restart_if_hung=order.restart_if_hung,
            hung_after_s=1.0,
            grace_s=1.0,
            stoppable=order.stoppable,
            save_limit_s=SAVE_LIMIT_S,
            checkpoint=f"{self._records}/checkpoint-{key}" if order.names_checkpoint else None,
        )


def _standing(client: Client) -> dict[str, Any]:
    view = client.cluster()
    return {"position": view.position, "epoch": view.epoch}


def _find(key: str, client: Client) -> dict[str, Any]:
    for job in client.call(routes.JOBS, api.JobQuery(key=key)).jobs:
        return _shown(job)
    raise Refused("not_found", "no job has this key")


def _shown(job: api.JobSummary) -> dict[str, Any]:
    seen = Seen(job.state, job.attempt, job.cancelled, job.reason, job.hung_since_s is not None)
    if isinstance(job, api.JobDetail):
        servers = tuple(task.server for task in job.tasks)
        plan = {"version": job.version, "turns": job.plan.turns, "profile": job.profile}
        seen = msgspec.structs.replace(seen, servers=servers, stops=job.stops, **plan)
    return {"job": job.job, "seen": seen}
