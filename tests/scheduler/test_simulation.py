"""The promises hold in simulation, and the simulation notices when they are broken on purpose."""

from collections.abc import Callable
from contextlib import closing
from functools import partial
from itertools import accumulate

import pytest
from msgspec.structs import replace

from hocket.model.fleet import Fleet
from hocket.model.messages import Exit, Status
from hocket.model.plan import Plan
from hocket.model.planning import JobView
from hocket.model.spec import JobSpec
from hocket.planner.stops.rooms import Rooms
from hocket.scheduler.core import machine
from hocket.scheduler.core.attempts import (
    backoff,
    checkpoints,
    hardware,
    measuring,
    rooms,
    stop_proposals,
    tasks,
    transitions,
)
from hocket.scheduler.core.servers import launches, presence
from hocket.scheduler.core.state import commands, leaving
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.server import Server, Task
from hocket.scheduler.core.state.state import State
from hocket.scheduler.planning.planner_host import PlannerHost
from hocket.scheduler.planning.planner_process import PlannerFailed, PlannerReply, Round
from hocket.scheduler.replica import Replica
from hocket.scheduler.replication import log
from hocket.scheduler.replication.leadership import Leadership
from hocket.store.client import Absent
from tests.scheduler.queueing.test_hostile_streams import forget_standings, let_any_job_start
from tests.scheduler.simulation.charges import Charges
from tests.scheduler.simulation.moves import KINDS, simulate_moves
from tests.scheduler.simulation.nodes import START_S, Node
from tests.scheduler.simulation.world import (
    CLUSTER,
    LimitedWorld,
    World,
    simulate,
    simulate_limits,
    simulate_pools,
    simulate_ranges,
    simulate_rooms,
    simulate_segments,
)


@pytest.mark.parametrize("seed", [*range(30), 136])
def test_promises_hold(seed: int) -> None:
    assert simulate(seed).counts["tasks"] > 0


@pytest.mark.parametrize("seed", [*range(4), 6])
def test_promises_hold_while_jobs_are_stopped(seed: int) -> None:
    """A run in which no stop happens to succeed is judged too, and then another is added."""
    assert any(simulate(each, stops=True).counts["stops"] for each in range(seed, 30, 10))


@pytest.mark.parametrize("seed", [*range(4), 81186])
def test_the_first_job_starts_by_its_latest_start(seed: int) -> None:
    assert simulate_limits(seed).counts["latest starts"] > 0


@pytest.mark.parametrize("seed", range(3))
def test_promises_hold_with_segments_while_pods_change(seed: int) -> None:
    assert simulate_segments(seed).counts["tasks"] > 0


@pytest.mark.parametrize("seed", [*range(4), 39])
def test_promises_hold_with_pools_and_exclusions(seed: int) -> None:
    assert simulate_pools(seed).counts["tasks with exclusions"] > 0


def test_failed_jobs_keep_their_servers_through_changes_of_leader() -> None:
    """Four seeds run, and more are added until every kind of restart has happened."""
    kinds = "restarts in place", "restarts with a swap", "rooms that outlasted a leader"
    totals = enumerate(accumulate(simulate_rooms(seed).counts for seed in range(30)), 1)
    assert any(seeds >= 4 and all(counts[kind] for kind in kinds) for seeds, counts in totals)


def test_promises_hold_with_ranges_of_sizes() -> None:
    """Each kind of world runs, and seeds are added until a job has changed its size."""
    totals = enumerate(accumulate(simulate_ranges(seed).counts for seed in range(40)))
    assert any(seed >= 4 and counts["resized tasks"] for seed, counts in totals)


def test_a_size_that_changes_unasked_is_caught(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(Job, "keeps_its_size", False)
    with pytest.raises(AssertionError, match="did not keep its size"):
        for seed in range(0, 200, 5):
            simulate_ranges(seed)


def test_jobs_leave_sick_servers_and_bad_links_under_faults() -> None:
    """Seeds are added until every kind of move has happened."""
    totals = accumulate(simulate_moves(seed).counts for seed in range(30))
    assert any(all(counts[kind] for kind in KINDS.values()) for counts in totals)


def test_a_move_of_a_job_that_is_not_stoppable_is_caught(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setitem(leaving.RULES, "hardware", leaving.Rule((leaving._is_ending,)))
    with pytest.raises(AssertionError, match="P13"):
        for seed in range(10):
            simulate_moves(seed)


@pytest.mark.parametrize("bug", ["forgotten", "unearned"])
def test_a_planted_bug_in_kept_servers_is_caught(bug: str, monkeypatch: pytest.MonkeyPatch) -> None:
    if bug == "forgotten":
        follow = Rooms._follow_room
        monkeypatch.setattr(Rooms, "_follow_room", lambda it, v: not v.keeping and follow(it, v))
    else:
        monkeypatch.setattr(rooms, "is_earned", lambda state, job: True)
    with pytest.raises(AssertionError, match="rooms:"):
        for seed in range(10):
            simulate_rooms(seed)


@pytest.mark.parametrize(
    ("rule", "answer", "promise"),
    [("outlives_faults", True, "P2"), ("fault", 0, "P2"), ("outlives_faults", False, "P13")],
)
def test_a_free_restart_too_many_or_too_few_is_caught(rule, answer, promise, monkeypatch) -> None:
    monkeypatch.setattr(hardware, rule, lambda state, job: answer)
    with pytest.raises(AssertionError, match=promise):
        for seed in range(30):
            (simulate if promise == "P2" else simulate_rooms)(seed)


def test_a_job_on_a_server_that_it_excludes_is_caught(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(Fleet, "_named", lambda fleet, hosts: frozenset())
    with pytest.raises(AssertionError, match="P16"):
        simulate_pools(0)


def go_by_the_wall_clock(patch: pytest.MonkeyPatch) -> None:
    patch.setattr(Leadership, "uptime_s", property(lambda leadership: leadership._clock()))


@pytest.mark.parametrize("plant", [let_any_job_start, forget_standings, go_by_the_wall_clock])
def test_a_planted_bug_in_the_queue_is_caught(
    plant: Callable[[pytest.MonkeyPatch], None], monkeypatch: pytest.MonkeyPatch
) -> None:
    plant(monkeypatch)
    with pytest.raises(AssertionError, match="P14"):
        for seed in range(30):
            simulate_limits(seed)


@pytest.mark.parametrize("error_s", [-1e6, 1e6])
@pytest.mark.parametrize("then", ["it is set right", "the leader dies", "all start again"])
def test_a_job_placed_by_a_wrong_clock_counts_with_its_true_limit(
    error_s: float, then: str
) -> None:
    def submit(accelerators: int, limit_s: float) -> None:
        spec = JobSpec(("sleep", "1000"), accelerators, time_limit_s=limit_s, grace_s=0)
        nodes[0].deliver(0.0, partial(propose, commands.Submit("alice", str(limit_s), spec)))
        timeline.run_until(timeline.now_s + 2.0)

    with closing(LimitedWorld(0)) as world:
        nodes, timeline, truth = world.network.nodes, world.timeline, world.checks.truth
        for host in world.hosts:
            host.boot()
        timeline.run_until(5.0)
        leader = truth.ledger.leader or 0
        nodes[leader].clock_error_s = error_s
        submit(8, limit_s=100)
        nodes[leader].clock_error_s = 0.0
        for number in {"the leader dies": [leader], "all start again": range(3)}.get(then, []):
            nodes[number].crash()
            nodes[number] = Node(number, world.cluster, world.network, world.store)
        timeline.run_until(20.0)
        submit(CLUSTER.accelerators, limit_s=10)
        standing = truth.jobs["2"].standing
        assert standing and standing.latest_start_s
        promised_s = truth.ledger.date_of(standing.latest_start_s) - START_S
        assert promised_s == pytest.approx(5 + 100 + world.cluster.max_delay_s, abs=1.5)


def test_a_seed_replays_its_run() -> None:
    assert simulate(7).fingerprint() == simulate(7).fingerprint() != simulate(8).fingerprint()


@pytest.mark.parametrize(
    ("cuts", "new_epochs"),
    [
        ([("leader", "store")], 1),
        ([("*", "leader")], 1),
        ([("leader", "one"), ("leader", "other")], 1),
        ([("leader", "one"), ("one", "leader")], 0),
        ([("one", "store")], 0),
    ],
)
def test_a_lasting_cut_changes_the_leader_once_if_it_must(
    cuts: list[tuple[str, str]], new_epochs: int
) -> None:
    with closing(World(0)) as world:
        for host in world.hosts:
            host.boot()
        world.timeline.run_until(5.0)
        ledger = world.checks.truth.ledger
        assert ledger.leader is not None
        roles = enumerate(("leader", "one", "other"), ledger.leader)
        names, epoch = {role: f"replica{number % 3}" for number, role in roles}, ledger.epoch
        world.network.cuts += [(names.get(a, a), names.get(b, b)) for a, b in cuts]
        world.timeline.run_until(60.0)
        assert ledger.epoch == epoch + new_epochs
        assert all(server.usable for server in world.checks.truth.servers)


@pytest.mark.parametrize("replicas_die", [True, False])
def test_nothing_is_placed_on_servers_that_died_in_an_outage(replicas_die: bool) -> None:
    with closing(World(0)) as world:
        network, truth = world.network, world.checks.truth
        for host in world.hosts:
            host.boot()
        world.timeline.run_until(5.0)
        network.cuts.append(("*", "store"))
        for host in world.hosts:
            host.power_off()
        submit = commands.Submit("alice", "key", JobSpec(("sleep", "1")))
        for number, node in enumerate(network.nodes):
            if replicas_die:
                node.crash()
                node = network.nodes[number] = Node(number, CLUSTER, network, world.store)
            node.deliver(0.5, lambda replica: replica.proposals.propose(submit, None))
        world.timeline.run_until(6.0 if replicas_die else 15.0)
        network.cuts.clear()
        world.timeline.run_until(30.0)
        assert [job.state for job in truth.jobs.values()] == ["queued"]


def test_the_planner_hears_when_a_waiting_job_no_longer_avoids_a_server(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    honest, avoided = PlannerHost.play, list[tuple[int, ...]]()

    def play(host: PlannerHost, round_: Round) -> PlannerReply:
        facts = () if round_.follows else round_.facts
        avoided.extend(it.waiting.avoid for it in facts if isinstance(it, JobView) and it.waiting)
        return honest(host, round_)

    monkeypatch.setattr(PlannerHost, "play", play)
    monkeypatch.setattr(backoff, "AVOID_S", 10.0)
    with closing(World(0)) as world:
        for host in world.hosts:
            host.boot()
        world.timeline.run_until(5.0)
        spec = JobSpec(("sleep", "600"), CLUSTER.accelerators, restarts=1)
        submit = commands.Submit("alice", "key", spec)
        for command in submit, commands.Drain(0, "so that the restart must wait"):
            world.network.nodes[0].deliver(0.0, partial(propose, command))
            world.timeline.run_until(world.timeline.now_s + 2.0)
        world.hosts[2].power_off()
        world.hosts[2].boot()
        world.timeline.run_until(60.0)
    assert avoided == [(), (2,), ()]


def propose(command: commands.Command, replica: Replica) -> None:
    replica.proposals.propose(command, None)


def test_a_job_that_crashes_the_planner_stops_nothing(monkeypatch: pytest.MonkeyPatch) -> None:
    honest, plain = PlannerHost.play, set[PlannerHost]()

    def play(host: PlannerHost, round_: Round) -> PlannerReply:
        if round_.plainly:
            plain.add(host)
        if host not in plain and any(isinstance(it, JobView) and it.waiting for it in round_.facts):
            raise PlannerFailed("it died")
        return honest(host, round_)

    monkeypatch.setattr(PlannerHost, "play", play)
    assert simulate(1).counts["tasks"] > 0


def append_without_a_guard(patch: pytest.MonkeyPatch) -> None:
    patch.setattr(log, "Equals", lambda key, value: Absent(b"nothing"))


def free_slots_on_silence(patch: pytest.MonkeyPatch) -> None:
    def detach(state: State, command: commands.Detached) -> None:
        presence.detach(state, command)
        for number in command.servers:
            for task in state.servers[number].tasks:
                tasks.gone(state, task, Exit("lost"))

    patch.setitem(machine.HANDLERS, commands.Detached, detach)


def stop_jobs_on_silence(patch: pytest.MonkeyPatch) -> None:
    def detach(state: State, command: commands.Detached) -> None:
        presence.detach(state, command)
        for number in command.servers:
            for task in state.servers[number].tasks:
                transitions.stop(state, state.jobs[task.job], "failure", "its server is silent")

    patch.setitem(machine.HANDLERS, commands.Detached, detach)


def read_without_a_barrier(patch: pytest.MonkeyPatch) -> None:
    async def read(replica: Replica) -> State:
        return replica.state

    patch.setattr(Replica, "read", read)


def register_any_boot(patch: pytest.MonkeyPatch) -> None:
    honest = presence.has_news

    def has_news(state: State, server: Server, replica: int, status: Status) -> bool:
        return status.incarnation != server.incarnation or honest(state, server, replica, status)

    patch.setattr(presence, "has_news", has_news)


def trust_an_empty_disk(patch: pytest.MonkeyPatch) -> None:
    def unless_not_found(honest, state: State, task: Task, end: Exit, *more, **named) -> None:
        if end is not tasks.NOT_FOUND:
            honest(state, task, end, *more, **named)

    for module, name in (tasks, "gone"), (measuring, "note_unmeasured_end"):
        patch.setattr(module, name, partial(unless_not_found, getattr(module, name)))


def send_only_outgoing_pins(patch: pytest.MonkeyPatch) -> None:
    def own_part(plan: Plan, server: int) -> Plan:
        return Plan(plan.turns, tuple(pin for pin in plan.pins if pin.source == server))

    patch.setattr(launches, "own_part", own_part)


@pytest.mark.parametrize(
    ("plant", "promise"),
    [
        (append_without_a_guard, "P10"),
        (free_slots_on_silence, "P[37]"),
        (stop_jobs_on_silence, "P7"),
        (read_without_a_barrier, "P[19]"),
        (register_any_boot, "P[37]"),
        (trust_an_empty_disk, "P2"),
        (send_only_outgoing_pins, "P5"),
    ],
)
@pytest.mark.timeout(900)
def test_a_planted_bug_is_caught(
    plant: Callable[[pytest.MonkeyPatch], None], promise: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    plant(monkeypatch)
    # Each of these may also spoil a charge, but it is the promise's own check that must notice.
    monkeypatch.setattr(Charges, "after", lambda *_: None)
    with pytest.raises(AssertionError, match=promise):
        for seed in range(200):
            simulate(seed)


def stop_any_job(patch: pytest.MonkeyPatch) -> None:
    patch.setitem(leaving.RULES, "planner", leaving.Rule())


def believe_exit_codes(patch: pytest.MonkeyPatch) -> None:
    honest = checkpoints._outcome_of
    patch.setattr(checkpoints, "_outcome_of", lambda it: "finished" if it.code == 0 else honest(it))


def take_a_decline_for_consent(patch: pytest.MonkeyPatch) -> None:
    honest = stop_proposals.note_report
    patch.setattr(
        stop_proposals,
        "note_report",
        lambda state, task, seen: honest(state, task, replace(seen, declined="")),
    )


def never_call_off(patch: pytest.MonkeyPatch) -> None:
    patch.setattr("hocket.agent.core.state.CallOffStop", lambda task: None)


@pytest.mark.parametrize("plant", [take_a_decline_for_consent, never_call_off])
def test_a_planted_bug_in_declines_is_caught(plant, monkeypatch) -> None:
    plant(monkeypatch)
    with pytest.raises(AssertionError, match="P13"):
        for seed in range(200):
            simulate(seed, stops=True, decline_chance=0.25)


def test_a_stop_that_outlasts_the_switch_is_caught(monkeypatch) -> None:
    monkeypatch.setattr(stop_proposals, "call_off_the_planners", lambda state: None)
    with pytest.raises(AssertionError, match="switched off"):
        for seed in range(24, 200):
            simulate(seed, stops=True, decline_chance=0.25)


def test_promises_hold_while_stops_are_declined() -> None:
    runs = [simulate(seed, stops=True, decline_chance=0.25) for seed in range(4)]
    assert sum(run.counts["declined stops"] for run in runs) > 0


@pytest.mark.parametrize("plant", [stop_any_job, believe_exit_codes])
def test_a_planted_bug_in_stops_is_caught(
    plant: Callable[[pytest.MonkeyPatch], None], monkeypatch: pytest.MonkeyPatch
) -> None:
    plant(monkeypatch)
    with pytest.raises(AssertionError, match="P13"):
        for seed in range(200):
            simulate(seed, stops=True)
