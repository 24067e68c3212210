"""Every pair of features meets on simulated replicas, and the stream notices planted bugs."""

from collections import Counter

import pytest
from msgspec.structs import replace

from hocket.model.planning import Standing
from hocket.planner.cpu.pool import CpuPool
from hocket.planner.queueing.calendar import Calendar
from hocket.planner.sets.planner import WithSets
from hocket.scheduler.core.attempts import sets, transitions
from hocket.scheduler.core.calendar import changes
from hocket.scheduler.core.recovery import restoring
from hocket.scheduler.planning.feed import Feed
from hocket.scheduler.replication import after_an_outage
from tests.scheduler.simulation.features import features
from tests.scheduler.simulation.meetings import pair
from tests.scheduler.simulation.stream import simulate_stream

MEETINGS, MOST_SEEDS, PARTNERS_A_SEED = 50, 120, 3
NAMES = list(features())


def partners_of(name):
    """The half of the others that follow it in a circle, so that each pair has a test."""
    place = NAMES.index(name)
    return (NAMES * 2)[place + 1 : place + 1 + len(NAMES) // 2]


@pytest.mark.slow
@pytest.mark.timeout(900)
@pytest.mark.parametrize("name", NAMES)
def test_it_meets_each_other_feature_often(name):
    """Each seed has the partners that it has met least. The last line printed replays a failure."""
    counts = Counter()
    for seed in range(first := 1000 * NAMES.index(name), first + MOST_SEEDS):
        met = {other: counts[pair(name, other)] for other in partners_of(name)}
        if min(met.values()) >= MEETINGS:
            return
        names = sorted([name, *sorted(met, key=met.get)[:PARTNERS_A_SEED]])
        print(f"bench/run simulation --seeds 1 --first {seed} --features", *names)
        counts += simulate_stream(seed, names).counts
    pytest.fail(f"{name} met others only so often: {met}")


def test_a_seed_replays_its_run():
    names = "arrays", "calendar", "restores", "stops"
    assert simulate_stream(1, names).fingerprint() == simulate_stream(1, names).fingerprint()


def keep_a_reservations_servers_closed(patch):
    honest = Calendar.closed_to

    def closed_to(calendar, request, at_s):
        return honest(calendar, replace(request, reservation=None), at_s)

    patch.setattr(Calendar, "closed_to", closed_to)


def let_cpu_jobs_wait(patch):
    honest = CpuPool.decide
    patch.setattr(CpuPool, "decide", lambda pool, now_s: honest(pool, now_s) if now_s > 30 else [])


def take_old_jobs_into_a_new_entry(patch):
    honest = changes._enter
    patch.setattr(changes, "_enter", lambda state, new: honest(state, replace(new, first_job=0)))


def hold_nothing_after_a_restore(patch):
    patch.setattr(restoring, "hold", lambda state, job, why: job)


def take_the_logs_word_for_the_relays(patch):
    patch.setattr(after_an_outage, "_marks", lambda servers, after: ())


def let_sets_of_one_pool_wait(patch):
    honest = WithSets._enqueue

    def enqueue(planner, waiting, index):
        if len(waiting.groups) > 1:
            honest(planner, waiting, index)

    patch.setattr(WithSets, "_enqueue", enqueue)


def evict_all_parts_for_each_other(patch):
    honest = sets._keep_together

    def keep_together(state, own):
        honest(state, own)
        if len(own) > 1 and all(it.state == "running" and it.spec.restarts for it in own):
            for job in own if own[0].attempt == 1 else ():
                transitions.stop(state, job, "eviction", "a part of its set is to run again")

    patch.setattr(sets, "_keep_together", keep_together)


def put_others_off_while_a_set_waits(patch):
    honest, promised = WithSets.decide, {}

    def decide(planner, now_s):
        decisions = honest(planner, now_s)
        for it in decisions:
            promised.pop(getattr(it, "job", None), None)
            if isinstance(it, Standing) and it.latest_start_s and it.job not in planner._set_of:
                promised[it.job] = replace(it, latest_start_s=it.latest_start_s + 100)
        is_due = any(len(waiting.groups) > 1 for waiting in planner._sets.values())
        return [*decisions, *map(promised.pop, list(promised) * is_due)]

    patch.setattr(WithSets, "decide", decide)


def answer_no_decision(patch):
    patch.setattr(Feed, "decided", lambda feed, decisions: None)


@pytest.mark.parametrize(
    ("plant", "feature", "complaint"),
    [
        (keep_a_reservations_servers_closed, "calendar", "idle room"),
        (let_cpu_jobs_wait, "cpu_jobs", "idle room"),
        (take_old_jobs_into_a_new_entry, "calendar", "P18|idle room"),
        (hold_nothing_after_a_restore, "restores", "restores: a job that may have run"),
        (take_the_logs_word_for_the_relays, "relays", "relays: a dead server"),
        (let_sets_of_one_pool_wait, "sets", "idle room"),
        (evict_all_parts_for_each_other, "sets", "sets: ended for no reason"),
        (put_others_off_while_a_set_waits, "sets", "P14: a promise was put off"),
        (answer_no_decision, "kept_servers", "drift"),
    ],
)
def test_a_planted_bug_is_caught(plant, feature, complaint, monkeypatch):
    plant(monkeypatch)
    with pytest.raises(AssertionError, match=complaint):
        for seed in range(20):
            simulate_stream(seed, [feature])
