"""What a planner believes, to compare with a new planner that is briefed from the same state."""

from collections import Counter

from msgspec import Struct, msgpack
from msgspec.structs import asdict, replace

from hocket.planner.policies.baselines import StandIn
from hocket.planner.queueing.kinds import UNMARKED
from hocket.scheduler.planning.columns import in_columns
from hocket.scheduler.planning.feed import Feed
from hocket.scheduler.planning.planner_host import PlannerHost
from hocket.scheduler.planning.planner_process import Round
from hocket.scheduler.planning.pools import Pools
from tests.planner.views import view_of


def play(host, round_):
    return host.play(msgpack.decode(msgpack.encode(round_), type=Round))


def briefed(state, policy="hocket", plainly=False):
    """A new follower's planner, and its feed."""
    host, feed = PlannerHost(policy), Feed(state)
    facts = list(filter(None, in_columns(feed.take(state))))
    play(host, Round(state.ledger.cluster, facts, plainly=plainly, follows=True))
    return host, feed


def assert_knows(host, state, but_for_plans=False):
    """It must have heard all its feed, and have decided nothing since."""
    running = _by_pool(host)
    plainly = any(isinstance(planner, StandIn) for planner in running.values())
    fresh, _ = briefed(state, host._policy, plainly)
    sets = [each._planner._sets for each in (host, fresh)]
    _assert_same(*({name: it.views for name, it in own.items()} for own in sets), "sets")
    if any(it.places for it in sets[0].values()):
        return  # it holds servers for a set, which the log does not record
    for name, waiting in sets[0].items():
        _bring_to_its_queue(fresh._planner, sets[1][name], waiting)
    _assert_same(_of_cpu_jobs(host), _of_cpu_jobs(fresh), "CPU jobs")
    for pool, new in _by_pool(fresh).items():
        unsettled = _unsettled(running[pool]) | _unsettled(new)
        found, due = (_knowledge(each, unsettled, but_for_plans) for each in (running[pool], new))
        _assert_same(found, due, "trainings")


def _bring_to_its_queue(planner, new, waiting):
    """Nor does the log record which of its queues a set has come to."""
    if (new.queued, new.keeping) != (waiting.queued, waiting.keeping):
        groups, new.keeping = new.groups, set(waiting.keeping)
        planner._dissolve(new)
        if waiting.queued is not None:
            new.groups = groups
            planner._enqueue(new, waiting.queued)


def _assert_same(found, due, where):
    """It names the first part that differs."""
    if found == due:
        return
    if isinstance(due, Struct) and type(found) is type(due):
        found, due = asdict(found), asdict(due)
    elif isinstance(due, tuple) and isinstance(found, tuple) and len(found) == len(due):
        found, due = dict(enumerate(found)), dict(enumerate(due))
    for key in found | due if isinstance(found, dict) and isinstance(due, dict) else ():
        _assert_same(found.get(key), due.get(key), f"{where}, {key}")
    raise AssertionError(f"drift in {where}: {found} and not {due}")


def _by_pool(host):
    planner = host._planner.trainings
    if isinstance(planner, Pools):
        return {name: pool.planner for name, pool in planner._pools.items()}
    return {"": planner}


def _unsettled(planner):
    """Jobs on which it has a decision to give. Of rooms that overlap, it may keep any."""
    unsettled = set(planner._promises._unsaved)
    if (rooms := getattr(planner, "_rooms", None)) is not None:
        unsettled.update(rooms._given_up, rooms._overlapping, rooms if rooms._overlapping else ())
    return unsettled


def _unmarked(request):
    """A planner works these out for itself, as it next decides."""
    return UNMARKED.on(request)


def _job(planner, name, unsettled, but_for_plans):
    view = view_of(planner, name)
    view = replace(view, request=view.request and _unmarked(view.request))
    if view.placed and but_for_plans:
        view = replace(view, placed=replace(view.placed, plan=None, profile=None))
    return replace(view, room=(), keeping=None, standing=None) if name in unsettled else view


def _knowledge(planner, unsettled, but_for_plans):
    slots, rooms = planner.slots, getattr(planner, "_rooms", ())
    names = {*planner.running, *planner.queue.names, *planner._in_backoff}
    known = {
        "jobs": {name: _job(planner, name, unsettled, but_for_plans) for name in sorted(names)},
        "rooms": set(rooms) - unsettled,
        "lingering": planner._lingering,
        "servers": (slots.unusable, slots.silent, slots.fleet._found),
        "runtimes": slots.fleet.without_runtime,
        "free slots": slots._free,
        "sure ends": planner._promises._ends_s.tolist(),
        "held": {tenant: held for tenant, held in planner.held.items() if held},
        "quotas": dict(planner.site_quotas),
        "calendar": planner.calendar.entries,
        "timing": planner.timing_on,
        "delay": planner._promises.max_delay_s,
    }
    lender = planner.lender
    known["borrowers"] = {
        "waiting": {request.name: request for request in lender.queue},
        "running": {name: job.placement for name, job in lender.borrowers.running.items()},
        "lent": (lender.borrowers.lent.tolist(), +lender.borrowers.held, lender.limits),
    }
    names.update(lender.queue.names, lender.borrowers.running)
    if share := getattr(planner, "_fair_share", None):
        known["shares"] = +share._held, share.is_on and +Counter(share._site.usage_s)
    if network := getattr(planner, "_network", None):
        stoppable = planner._mover.stoppable
        known["stoppable"] = set(stoppable.jobs), +stoppable._priorities, stoppable.lowest
        known["links"] = network._link_gbps, network.fabric.lane_gbps.tolist()
        known["senders"] = set(network.senders)
        remembered = {name for name in planner._estimator._jobs if name not in planner.lender}
        assert remembered <= names, "it remembers jobs that are gone"
    return known


def _of_cpu_jobs(host):
    return {
        name: (
            {request.name: _unmarked(request) for request in pool.queue},
            {job: (it.placement, it.killed_s) for job, it in pool._holders.items()},
            pool._room._usable.tolist(),
            pool._next_s,
        )
        for name, pool in host._planner._cpu._pools.items()
    }
