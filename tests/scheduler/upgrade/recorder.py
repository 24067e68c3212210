"""Made the recordings of format 8 in the folder that it is given. Never make them anew.

It runs in a checkout of release 0.5, with `views.py` and `fields.py` beside it. Of the states that
many random logs pass through, it keeps those that together have the most kinds of value. The
recorder of format 7 is in the history of this file.
"""

import json
import lzma
import sys
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import fields
import msgspec
from msgspec import msgpack
from msgspec.structs import replace
from views import views

from hocket.model.formats import STATE
from hocket.model.plan import Plan, Turns
from hocket.model.planning import Replan
from hocket.model.use import Consumed
from hocket.scheduler.core.jobs import history
from hocket.scheduler.core.machine import apply
from hocket.scheduler.core.state import commands, snapshot
from hocket.scheduler.core.state.state import State
from hocket.scheduler.history import records
from hocket.scheduler.history.records import envelope_of
from hocket.scheduler.replication.log import decode_entry
from tests.scheduler.generated.site import GeneratedSite
from tests.scheduler.invariants import loaded

SEEDS, TIMES_EACH = 200, 1
RARE_EXITS = [
    {"unhealthy": True},
    {"out_of_memory_gib": 4.0},
    {"lost_output": "its disk was full", "short_log": True},
    {"fault": "it wrote nothing", "output": "Traceback", "may_be_partial": True},
]
FIELDS = fields.described()


class Site(GeneratedSite):
    """Also with a history, what agents measure, turns, and the rarer kinds of exit."""

    def __init__(self, seed):
        self.snapshots, self.records = {}, []
        super().__init__(seed, Site._keep)

    def _keep(self):
        if (position := len(self.entries)) % 40 == 0:
            self.snapshots[position] = b"".join(snapshot.encode(self.state))

    def do(self, *some):
        one, state = lambda *some: self._random.choice(some), self.state
        some = [self._measured(it, one) if isinstance(it, commands.Reported) else it for it in some]
        if not self.leads and state.by_state["running"] and self._random.random() < 0.05:
            job, plan = one(*state.by_state["running"]), Plan(Turns(500.0, 20.0, 50.0))
            some.append(commands.Decided(state.ledger.generation, Replan(job, plan, None)))
        if any(isinstance(it, commands.Stored) for it in some):
            link = state.ledger.history.head.link
            for _, content in history.unstored(state):
                self.records.append((record := records.after(link, content)).sealed)
                link = record.envelope.link
        return super().do(*some)

    def _measured(self, report, one):
        tasks = []
        for task in report.status.tasks:
            end = task.exit and replace(task.exit, **one(*[{}] * 12, *RARE_EXITS))
            more = {"save_stall_s": one(0.0, 0.0, 4.0), "ungated": one(False, False, True)}
            tasks.append(replace(task, exit=end, **more))
        ended = [task for task in tasks if task.exit]
        used = tuple((it.job, it.attempt, Consumed(9.0, 80, 7.0, 6.0, 500, 2.0)) for it in ended)
        status = replace(report.status, tasks=tuple(tasks), consumed=used)
        return replace(report, status=status, losses={it.job: one(0.0, 0.1) for it in ended})


def traits(value, within=""):
    """The fields that differ from their defaults, each with its job's state and its word."""
    if isinstance(value, msgspec.Struct):
        if hasattr(value, "stored_spec"):
            yield from traits(value.spec, "placed" * value.is_placed)
            kind = "array" if value.array else "cpu" * bool(value.cores)
            yield f"{kind} {value.state} {value.holds} {value.stop_cause}"
            within = "placed" if value.is_placed else "over" * value.is_finished
        for name, stored_name in zip(
            value.__struct_fields__, value.__struct_encode_fields__, strict=True
        ):
            own, key = getattr(value, name), f"{fields.name_of(type(value))}.{stored_name}"
            if repr(own) != FIELDS[key]["default"]:
                yield f"{key} {within} {own if FIELDS[key]['words'] and type(own) is str else ''}"
                yield from traits(own, within) if name != "stored_spec" else ()
    elif isinstance(value, tuple | list | dict):
        for each in value.values() if isinstance(value, dict) else value:
            yield from traits(each, within)


def history_at(state, sealed):
    head = state.ledger.history.head.link.serial
    return list({n: it for it in sealed if (n := envelope_of(it).link.serial) <= head}.values())


def played(seed):
    site, found = Site(seed).play(), []
    for position, data in site.snapshots.items():
        state = loaded([data])
        own = set(traits([state.ledger, state.servers, state.jobs]))
        found.append((f"8-{seed}-{position}", data, history_at(state, site.records), own))
    return found


def chosen(all_):
    wanted = dict.fromkeys(set().union(*(it[3] for it in all_)), TIMES_EACH)
    while all_ := [it for it in all_ if not it[3].isdisjoint(wanted)]:
        all_.remove(best := max(all_, key=lambda it: len(it[3] & wanted.keys())))
        wanted = {key: left for key, n in wanted.items() if (left := n - (key in best[3]))}
        yield best


def log(seed, position):
    """From the snapshot at this position, or from nothing, to a later entry that has none."""
    site = Site(seed).play()
    old, entries = site.snapshots.get(position, b""), site.entries[position : position + 333]
    state = loaded([old]) if old else State()
    for entry in entries:
        apply(state, decode_entry(entry))
    state = loaded(snapshot.encode(state))
    past = history_at(state, site.records)
    return f"8-{seed}-{position}", old, entries, past, views(state, past)


def main(folder):
    assert STATE.version == 8
    with ProcessPoolExecutor(8) as pool:
        all_ = [it for some in pool.map(played, range(SEEDS)) for it in some]
    best = list(chosen(all_))
    states = [(name, data, [], past, views(loaded([data]), past)) for name, data, past, _ in best]
    for name, cases in ("states", states), ("logs", [log(0, 0), log(1, 600)]):
        packed = lzma.compress(msgpack.encode(cases), preset=9)
        (folder / f"format-8.{name}.xz").write_bytes(packed)
    lines = (f"{json.dumps(key)}: {json.dumps(value)}" for key, value in FIELDS.items())
    (folder / "format-8.fields.json").write_text("{\n" + ",\n".join(lines) + "\n}\n")
    seen = {trait.split()[0] for it in best for trait in it[3]}
    print(f"{len(states)} states of {len(all_)}. Never set:", *sorted(FIELDS.keys() - seen))


if __name__ == "__main__":
    main(Path(sys.argv[1]))
