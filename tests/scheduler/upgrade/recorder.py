"""Made the recordings of format 7 in the folder that it is given. Never make them anew.

It runs in a checkout of release 0.4, with `views.py` and `fields.py` beside it. Of the states that
many random logs pass through, it keeps those that together have the most kinds of value.
"""

import json
import lzma
import sys
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import fields
import msgspec
from hocket.scheduler.upgrade.attempts import without_notes
from hocket.scheduler.upgrade.entries import decode_entry
from hocket.scheduler.upgrade.snapshots import snapshot_loader
from msgspec import msgpack
from msgspec.structs import replace
from tests.scheduler.upgrade.test_format_6 import stored
from views import views

from hocket.model.formats import STATE
from hocket.model.plan import Plan, Turns
from hocket.model.planning import Replan
from hocket.model.use import Consumed
from hocket.scheduler.core.machine import apply
from hocket.scheduler.core.state import commands, snapshot
from hocket.scheduler.core.state.state import State
from hocket.scheduler.history.records import envelope_of
from tests.scheduler.generated.site import GeneratedSite
from tests.scheduler.upgrade import replay

SEEDS, TIMES_EACH = 200, 1
RARE_EXITS = [
    {"unreached": (0,), "cut_from": 1},
    {"cut_off": True},
    {"unhealthy": True},
    {"out_of_memory_gib": 4.0},
    {"lost_output": "its disk was full", "short_log": True},
    {"ran_s": 12.0},
    {"fault": "it wrote nothing", "output": "Traceback", "may_be_partial": True},
]
FIELDS = fields.described()


class Site(GeneratedSite):
    """Also with outages, what agents measure, turns, and the rarer kinds of exit."""

    def _do(self, command):
        one, state = lambda *some: self._random.choice(some), self.state
        if isinstance(command, commands.Reported):
            command = self._measured(command, one)
        elif state.by_state["running"] and self._random.random() < 0.02:
            job, plan = one(*state.by_state["running"]), Plan(Turns(500.0, 20.0, 50.0))
            super()._do(commands.Decided(state.ledger.generation, Replan(job, plan, None)))
        if state.servers and self._random.random() < 0.01:
            self.now_s += one(30, 400)
            position = len(self.entries) + 1
            entry = commands.Entry(self._epoch, position, 0, self.date_s, (), self.now_s, True)
            self.entries.append(STATE.encode(entry))
            self._facts += (changes := apply(state, entry)).facts
            self._requests += changes.new_requests
            if position % 40 == 0:
                self.snapshots[position] = b"".join(snapshot.encode(state))
        super()._do(command)

    def _measured(self, report, one):
        tasks = []
        for task in report.status.tasks:
            job = self.state.jobs.get(task.job)
            age_s = int(self.date_s - job.latest.placed_s) if job and job.is_placed else 0
            end = task.exit and replace(task.exit, **one(*[{}] * 12, *RARE_EXITS))
            more = {"save_stall_s": one(0.0, 0.0, 4.0), "ungated": one(False, False, True)}
            tasks.append(replace(task, exit=end, age_s=task.age_s or one(0, age_s, age_s), **more))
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


def loaded(data):
    (loader := snapshot_loader()).feed(data)
    return loader.finish()


def encoded(state):
    state.jobs.update((job.id, without_notes(job)) for job in list(state.jobs.values()))
    return b"".join(snapshot.encode(state))


def history_at(state, history):
    head = state.ledger.history.head.link.serial
    return list({n: it for it in history if (n := envelope_of(it).link.serial) <= head}.values())


def candidates(name, snapshots, history):
    found = []
    for position, data in snapshots.items():
        state = loaded(encoded(loaded(data)))
        own = set(traits([state.ledger, state.servers, state.jobs]))
        found.append((f"{name}-{position}", encoded(state), history_at(state, history), own))
    return found


def played(seed):
    site = Site(seed).play()
    return candidates(f"7-{seed}", site.snapshots, site.records)


def chosen(all_):
    wanted = dict.fromkeys(set().union(*(it[3] for it in all_)), TIMES_EACH)
    while all_ := [it for it in all_ if not it[3].isdisjoint(wanted)]:
        all_.remove(best := max(all_, key=lambda it: len(it[3] & wanted.keys())))
        wanted = {key: left for key, n in wanted.items() if (left := n - (key in best[3]))}
        yield best


def log(name, snapshots, entries, history, position):
    """From the snapshot at this position, or from nothing, to a later entry that has none."""
    old, entries = snapshots.get(position, b""), entries[position : position + 333]
    state = loaded(old) if old else State()
    for entry in entries:
        apply(state, decode_entry(entry))
    state = loaded(encoded(state))
    history = history_at(state, history)
    return f"{name}-{position}", old, entries, history, views(state, history)


def main(folder):
    olds = {
        f"{version}-{it.seed}": (it.snapshots, it.entries, [])
        for version in (1, 5)
        for it in replay.histories(version)
        if it.seed % 2 == 0  # the others were written with shrunken bounds
    }
    olds |= {f"6-{it[0]}": (it[3], it[1], it[4]) for it in stored()[1]}
    with ProcessPoolExecutor(4) as pool:
        all_ = [it for some in pool.map(played, range(SEEDS)) for it in some]
    all_ += [it for name, (snaps, _, past) in olds.items() for it in candidates(name, snaps, past)]
    best = list(chosen(all_))
    states = [(name, data, [], past, views(loaded(data), past)) for name, data, past, _ in best]
    for seed in 0, 1:
        site = Site(seed).play()
        olds[f"7-{seed}"] = site.snapshots, site.entries, site.records
    logs = []
    for version in "1567":
        first, second, *_ = (name for name in olds if name[0] == version)
        logs += log(first, *olds[first], 0), log(second, *olds[second], 600)
    for name, cases in ("format-7.states.xz", states), ("earlier.logs.xz", logs):
        (folder / name).write_bytes(lzma.compress(msgpack.encode(cases), preset=9))
    lines = (f"{json.dumps(key)}: {json.dumps(value)}" for key, value in FIELDS.items())
    (folder / "format-7.fields.json").write_text("{\n" + ",\n".join(lines) + "\n}\n")
    seen = {trait.split()[0] for it in best for trait in it[3]}
    print(f"{len(states)} states of {len(all_)}. Never set:", *sorted(FIELDS.keys() - seen))


if __name__ == "__main__":
    main(Path(sys.argv[1]))
