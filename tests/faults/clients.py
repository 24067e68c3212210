"""Real clients, each of whose calls is written down with its answer."""

import shlex
import sys
import time
import zlib
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

import msgspec

import hocket
from hocket.client import Client, OutcomeUnknown, Refused
from hocket.client.caller import one_deadline
from hocket.model import api, routes
from hocket.model.batch import Batch
from hocket.model.job import Profile
from hocket.model.listings import RowQuery
from hocket.model.parts import Part
from hocket.model.spec import JobSpec
from hocket.site.cluster_file import load_cluster
from hocket.site.config import Site
from hocket.site.tls import client_context
from tests.faults import probe, tapped_probe, trainer
from tests.faults.records import (
    SAVE_LIMIT_S,
    TRAINING_GRACE_S,
    Call,
    Order,
    RecordFile,
    Seen,
    Training,
    Verb,
)

ANY_REPLICA_S = 8.0
ONE_REPLICA_S = 1.0
PYTHON_PATH = f"{Path(hocket.__file__).parents[1]}:{Path(__file__).parents[2]}"
PADDING = "\n" + "#" * 5000  # so that a job's other servers get only an outline of its script


class Clients:
    """A call that names a replica goes to that one alone. Any other tries them all, as users do."""

    def __init__(self, site: Site, records: Path) -> None:
        self.replicas = len(site.replicas)
        self.records = records
        self._file = RecordFile(records / "clients.jsonl")
        self.layout = load_cluster(site.cluster_file)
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
            order=order,
        )

    def submission(self, key: str, order: Order) -> api.Submission:
        spec, places = self._spec(key, order), range(order.parts)
        parts = [
            msgspec.structs.replace(spec, part=Part(n, order.parts, order.fail_apart))
            for n in places
        ]
        return (
            api.Submission(key, parts[0], tuple(parts[1:])) if parts else api.Submission(key, spec)
        )

    def status(self, key: str, job: str, replica: int | None = None) -> Call:
        return self._call("status", key, replica, lambda client: _shown(client.status(job)))

    def cancel(self, key: str, job: str, replica: int | None = None) -> Call:
        return self._call("cancel", key, replica, lambda client: _shown(client.cancel(job)))

    def hold(self, key: str, job: str) -> Call:
        return self._change("hold", key, lambda client: client.hold(job))

    def release(self, key: str, job: str) -> Call:
        return self._change("release", key, lambda client: client.release(job))

    def requeue(self, key: str, job: str) -> Call:
        return self._change("requeue", key, lambda client: client.requeue(job))

    def update(self, key: str, job: str, time_limit_s: float) -> Call:
        def ask(client: Client) -> object:
            return client.update(job, time_limit_s=time_limit_s)

        return self._change("update", key, ask, time_limit_s=time_limit_s)

    def find(self, key: str) -> Call:
        return self._call("find", key, None, partial(_find, key))

    def find_in_rows(self, key: str, job: str, replica: int | None) -> Call:
        """As `squeue` sees it, from the replica's indexes."""
        return self._call("find", key, replica, partial(_in_rows, job))

    def switch(self, key: str, job: str, on: bool) -> Call:
        return self._change("switch", key, lambda client: client.set_timing(on, job))

    def cluster(self, replica: int) -> Call:
        return self._call("cluster", "", replica, _standing)

    def _change(self, verb: Verb, key: str, make: Callable[[Client], object], **asked: Any) -> Call:
        def ask(client: Client) -> dict[str, Any]:
            make(client)
            return {}

        return self._call(verb, key, None, ask, **asked)

    def _call(
        self,
        verb: Verb,
        key: str,
        replica: int | None,
        ask: Callable[[Client], dict[str, Any]],
        **asked: Any,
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
        answer |= {"within_s": within_s, "replica": replica, **asked}
        call = Call(verb, key, sent_s, time.monotonic(), **answer)
        self._file.append(call)
        return call

    def _spec(self, key: str, order: Order) -> JobSpec:
        arguments = (str(self.records), msgspec.json.encode(order).decode())
        gang = order.servers > 1
        profile = order.claims or Profile(order.loop_ms, probe.BURST_SHARE, probe.GBPS)
        slots = self.layout.pool(order.pool).accelerators_per_server
        limit = f"%{order.at_once}" * bool(order.at_once)
        spec = JobSpec(
            (
                sys.executable,
                "-S",
                "-m",
                (tapped_probe if order.tapped else probe).__name__,
                *arguments,
            ),
            accelerators=order.servers * slots if gang else order.processes,
            process_per="server" if gang else "accelerator",
            env={"PYTHONPATH": PYTHON_PATH},
            pattern="ring",
            min_accelerators=order.least_servers * slots or None,
            resizable=order.resizable,
            declared=profile if gang else None,
            priority=order.priority,
            tenant=order.tenant,
            restarts=order.restarts,
            restart_if_hung=order.restart_if_hung,
            hung_after_s=1.0,
            grace_s=SAVE_LIMIT_S if order.borrow and order.stoppable else 1.0,
            borrow=order.borrow,
            stoppable=order.stoppable,
            save_limit_s=SAVE_LIMIT_S,
            checkpoint=f"{self.records}/checkpoint-{key}" if order.names_checkpoint else None,
            array=f"0-{order.elements - 1}{limit}" if order.elements else None,
            dependency=",".join(map(":".join, order.after)) or None,
            hold=order.hold,
            time_limit_s=order.time_limit_s,
            pool=order.pool,
            reservation=order.reservation,
            exclude=",".join(map(self.layout.server_name, order.exclude)) or None,
        )
        if order.cores:
            shape = {"servers": order.servers, "cores": order.cores, "pattern": None}
            spec = msgspec.structs.replace(spec, accelerators=0, declared=None, **shape)
        if order.training:
            return _as_training(spec, order.training, order.srun, arguments)
        return _through_srun(spec) if order.srun else spec


def _through_srun(spec: JobSpec) -> JobSpec:
    return _as_script(spec, f"#!/bin/sh\n{_srun(shlex.join(spec.command))}\n")


def _as_training(spec: JobSpec, training: Training, srun: bool, given: tuple[str, str]) -> JobSpec:
    line = {part: shlex.join(trainer.command(part, *given)) for part in trainer.PARTS}
    commands = [line["train"], line["publish"]]
    if training.declines == "reader":
        is_last, train = "[ $NODE_RANK = $((GROUP_WORLD_SIZE - 1)) ]", line["train"]
        commands[0] = f"if {is_last}; then {train} | while read; do :; done; else {train}; fi"
    if srun:
        commands[:1] = map(_srun, [line["train"], *[line["evaluate"]] * (training.wrapper == ";")])
    work = line["wrap"] if training.wrapper == "python" else f" {training.wrapper} ".join(commands)
    script = (
        f"{line['monitor']} &\n" * training.monitor + "trap 'exit 0' TERM\n" * training.traps + work
    )
    spec = msgspec.structs.replace(
        spec,
        command=("bash", "-c", script),
        workdir=given[0],  # as on a shared disk, since a step cannot start in one that was wiped
        grace_s=TRAINING_GRACE_S,
        trainer=trainer.__name__ if spec.stoppable and not training.parks else None,
        after_save=line["keep"] if training.keeps else None,
        time_limit_s=training.limit_s,
        requeue_at_limit=training.requeues,
    )
    return _as_script(spec, f"#!/bin/bash\n{script}\n") if srun else spec


def _srun(command: str) -> str:
    as_rank = shlex.quote('RANK=$SLURM_PROCID LOCAL_WORLD_SIZE=1 exec "$@"')
    return f"srun --ntasks-per-node=1 sh -c {as_rank} sh {command}"


def _as_script(spec: JobSpec, script: str) -> JobSpec:
    """Half of them are long."""
    script += PADDING * (zlib.crc32(repr(spec).encode()) % 2)
    return msgspec.structs.replace(
        spec, command=("script",), process_per="job", batch=Batch(script)
    )


def _standing(client: Client) -> dict[str, Any]:
    view = client.cluster()
    return {"position": view.position, "epoch": view.epoch}


def _find(key: str, client: Client) -> dict[str, Any]:
    for job in client.call(routes.JOBS, api.JobQuery(key=key)).jobs:
        return _shown(job)
    raise Refused("not_found", "no job has this key")


@one_deadline()
def _in_rows(job: str, client: Client) -> dict[str, Any]:
    for row in client.call(routes.ROWS, RowQuery(before=int(job) + 1)).rows:
        if row.job == job:
            return _shown(row)
    if (later := client.status(job)).state not in api.FINISHED:
        raise Refused("not_found", "it was left out of the list, though it had not finished")
    return _shown(later)


def _shown(job: api.JobSummary) -> dict[str, Any]:
    seen = Seen(job.state, job.attempt, job.cancelled, job.reason, job.hung_since_s is not None)
    seen = msgspec.structs.replace(seen, elements=job.array)
    if isinstance(job, api.JobDetail):
        servers = tuple(task.server for task in job.tasks)
        plan = {"version": job.version, "turns": job.plan.turns, "profile": job.profile}
        waits = {"holds": job.holds, "time_limit_s": job.spec.time_limit_s}
        seen = msgspec.structs.replace(seen, servers=servers, stops=job.stops, **plan, **waits)
    lasted_s = job.started_s and job.finished_s and job.finished_s - job.started_s
    seen = msgspec.structs.replace(
        seen, accelerator_s=job.accelerator_s, core_s=job.core_s, lasted_s=lasted_s
    )
    seen = msgspec.structs.replace(seen, is_measured=not job.charged_at_least)
    return {"job": job.job, "seen": seen}
