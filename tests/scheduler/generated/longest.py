"""The longest or largest valid value of each field of each request and report, one at a time.

The fields are found from their types, so a new one is tried unasked. A replica may add to what it
was given, and must then still be able to log, apply, show and store it.
"""

import math
import re
from copy import copy
from types import SimpleNamespace

from msgspec import inspect
from msgspec.structs import force_setattr, replace

from hocket.model import api, routes, steps
from hocket.model.batch import MOST_SCRIPT_BYTES, Batch
from hocket.model.calendar_api import NewReservation
from hocket.model.job_signals import SignalJob
from hocket.model.messages import Exit, Status
from hocket.model.parts import Part
from hocket.model.sharing import WaitsQuery
from hocket.model.spec import JobSpec
from hocket.scheduler.api.server import HANDLERS
from tests.scheduler.extremes import TEXTS
from tests.scheduler.generated.api_site import CLUSTER, on_a_new_site

SHARES = 4  # so many seeds in a row cover all the fields
UNBOUNDED_LETTERS, UNBOUNDED_ITEMS = 30_000, 2_000
LETTERS = "a", "9", "\N{GRINNING FACE}"
PLAIN = JobSpec(("train",), 8)
SYNTAX = TEXTS | {  # job 1 is a set
    "dependency": ["afterok:1" + ":3" * 4091, ",".join(["afterany:1"] * 744)],
    "exclude": [",".join(["0"] * 4096), ",".join(["server0"] * 1024), "server[0-9]"],
    "script": ["#!/bin/sh\n".ljust(MOST_SCRIPT_BYTES, "a")],
}
BASES = {
    api.Submission: api.Submission("key", PLAIN),
    api.NewServer: api.NewServer("new", 4),
    api.PodSettings: api.PodSettings((0, 0, 1, 1), 2, 50.0),
    steps.StartStep: steps.StartStep(steps.StepSpec(("ls",)), attempt=1),
    NewReservation: NewReservation("new", None, None, 60.0, servers="server10", users=("bob",)),
    SignalJob: SignalJob("SIGCONT", "key", attempt=1),
    WaitsQuery: WaitsQuery("1"),
    Batch: Batch("#!/bin/sh\n"),
    steps.StepContainer: steps.StepContainer(image="/images/toy.sif"),
    Exit: Exit("exited", 1),
}
ROUTES = [it for it in HANDLERS if it not in (routes.TOKEN, routes.HANDOVER)]  # need a real site


def check_longest(seed):
    async def play(site):
        await site.submit(replace(PLAIN, part=Part(0, 2)), [replace(PLAIN, part=Part(1, 2))])
        await site.submit(replace(PLAIN, hold=True))
        await _send_reports(site, seed % SHARES)
        await _send_requests(site, seed % SHARES)

    return on_a_new_site(seed, play)


async def _running_job(site):
    job = await site.submit(PLAIN)
    await site.let_agents_speak()
    return job


async def _send_reports(site, share):
    """Of a running task, both as news and in a registration."""
    job, fields = await _running_job(site), list(_fields(inspect.type_info(Status)))
    for path, kind in fields[share::SHARES]:
        for value in _longest(kind, path[-1], site.random):
            for registers in False, True:
                if site.replica.state.jobs[job].state != "running":
                    await site.cancel(job)
                    job = await _running_job(site)
                agent = site.agents[site.replica.state.jobs[job].placement.servers[0]]
                if registers:
                    agent.reboot()
                status = _with(agent.status(), inspect.type_info(Status), path, value)
                site.counts["reports"] += agent.say(status)
                await site.let_agents_speak()
                await site.show(job)
                agent.reboot()
                await site.ask(routes.UNDRAIN, api.Input(), server=str(agent.number))
                await site.let_agents_speak()
    site.check()


async def _send_requests(site, share):
    fields = [(it, *field) for it in ROUTES for field in _fields(inspect.type_info(it.takes))]
    job, names = await _running_job(site), {"tenant": "vision", "pool": CLUSTER.pools[-1].name}
    names |= {"server": "server11", "link": "0", "step": "0", "reservation": "new"}
    for route, path, kind in fields[share::SHARES]:
        for value in _longest(kind, path[-1], site.random):
            takes = inspect.type_info(route.takes)
            given = _with(_base(takes), takes, path, value)
            if route is routes.SUBMIT:
                key = given.key if path == ("key",) else f"key{site.random.random()}"
                given = SimpleNamespace(key=key, spec=given.spec, parts=given.parts)
            answer = await site.ask(route, given, job=job, **names)
            site.counts["requests"] += answer is not None
            await site.let_agents_speak()
            if route is routes.SUBMIT and answer:
                await site.show(answer.job)
                await site.cancel(answer.job)
            await site.show(job)


def _inner(kind):
    """What it holds, if it is optional or a list of structs."""
    if isinstance(kind, inspect.UnionType):
        return _inner(next(it for it in kind.types if not isinstance(it, inspect.NoneType)))
    if isinstance(kind, inspect.CollectionType) and isinstance(kind.item_type, inspect.StructType):
        return kind.item_type
    return kind


def _fields(kind, path=()):
    """Each field at any depth, with its type."""
    for field in kind.fields:
        yield (*path, field.name), field.type
        if isinstance(inner := _inner(field.type), inspect.StructType):
            yield from _fields(inner, (*path, field.name))


def _with(message, kind, path, value):
    """With no check, which is for its receiver to make."""
    if path[1:]:
        field = next(it for it in kind.fields if it.name == path[0])
        inner, old = _inner(field.type), getattr(message, field.name)
        if isinstance(field.type, inspect.CollectionType):
            value = (_with(old[0] if old else _base(inner), inner, path[1:], value),)
        else:
            value = _with(old or _base(inner), inner, path[1:], value)
    force_setattr(message := copy(message), path[0], value)
    return message


def _base(kind):
    """A plain value."""
    match kind:
        case inspect.StructType(cls=cls) if cls in BASES:
            return BASES[cls]
        case inspect.StructType(cls=cls) if cls is JobSpec:
            return PLAIN
        case inspect.StructType(cls=cls):
            return cls(**{it.name: _base(it.type) for it in kind.fields if it.required})
        case inspect.UnionType():
            return _base(_inner(kind))
        case inspect.LiteralType():
            return kind.values[0]
        case inspect.IntType():
            return max(kind.ge or 0, 1)
        case inspect.TupleType():
            return tuple(map(_base, kind.item_types))
        case inspect.CollectionType():
            return (_base(kind.item_type),)
    plain = {inspect.FloatType: 1.0, inspect.BoolType: True, inspect.StrType: "1"}
    return plain.get(type(kind), b"1")


def _longest(kind, name, random):
    """Each is valid for its type, though perhaps not beside the other fields."""
    match kind:
        case inspect.UnionType():
            return [value for it in kind.types for value in _longest(it, name, random)]
        case inspect.IntType():
            return [2**63 - 1 if kind.le is None else kind.le]
        case inspect.FloatType():
            below = math.nextafter(math.inf if kind.lt is None else kind.lt, 0)
            return [below if kind.le is None else kind.le]
        case inspect.StrType():
            length = kind.max_length or UNBOUNDED_LETTERS
            texts = [letter * length for letter in LETTERS]
            texts.append("/" + random.choice(texts)[1:])
            return SYNTAX.get(name) or [it for it in texts if re.search(kind.pattern or "", it)]
        case inspect.BytesType():
            return [random.randbytes(kind.max_length or UNBOUNDED_LETTERS)]
        case inspect.TupleType():
            each = (_longest(it, name, random) or [_base(it)] for it in kind.item_types)
            return [tuple(map(random.choice, each))]
        case inspect.CollectionType():
            many = (_base(kind.item_type),) * (kind.max_length or UNBOUNDED_ITEMS)
            return [many, *((it,) for it in _longest(kind.item_type, name, random))]
        case inspect.DictType():
            values = _longest(kind.value_type, name, random) or [_base(kind.value_type)]
            keys = _longest(kind.key_type, name, random)
            return [{key: random.choice(values)} for key in keys]
    return []
