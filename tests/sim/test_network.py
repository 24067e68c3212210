import math
import random
from collections.abc import Sequence

import pytest
from msgspec.structs import replace

from hocket.model.cluster import Cluster, Routing
from hocket.model.job import Pattern
from hocket.model.plan import Pin, Plan, Turns
from hocket.sim.network.network import Network
from hocket.sim.workload import Change, Checkpoint, JobSpec, Overlap
from tests.sim import reference

ONE_LINK = Cluster.regular(2, 2, oversubscription=2)
JOB = JobSpec("job", 0, 16, 10_000, iteration_ms=1000, comm_fraction=0.45, gbps=400)


def finish_times_s(network: Network) -> list[float]:
    finished_s = {}
    while (job := network.run(1e9)) is not None:
        finished_s[job] = network.now_s
    return [finished_s[job] for job in sorted(finished_s)]


def on_one_link(jobs: Sequence[JobSpec], stride: int = 1) -> Network:
    network = Network(ONE_LINK, jobs, stride=stride)
    for job in range(len(jobs)):
        network.start(job, [job, job + 2])
    return network


def slowdowns(network: Network) -> list[float]:
    return list(network.totals["elapsed_ms"] / network.totals["worth_ms"])


@pytest.mark.parametrize("seed", range(60))
def test_any_jobs_finish_when_the_obvious_model_says(seed: int) -> None:
    draw = random.Random(seed)
    routings: list[Routing] = ["hashed", "pinned", "sprayed"]
    patterns: list[Pattern] = ["ring", "grid", "all_to_all"]
    cluster = Cluster.regular(8, 8, spines=2, oversubscription=3, routing=routings[seed % 3])
    free = sorted(range(cluster.servers), key=lambda server: server + draw.gauss(0, 8))
    specs, decisions, plain = [], [], []
    for size in [2, 2, 4, 4, 4, 6, 6, 8, 8, 12]:
        servers, free = free[:size], free[size:]
        pattern, loop_ms = draw.choice(patterns), draw.uniform(200, 600)
        gbps = draw.choice([300, 400, draw.uniform(100, 400)])
        spec = JobSpec("job", 0, size * 8, 6, loop_ms, draw.uniform(0.3, 0.8), gbps, pattern, 2, 0)
        turns = draw.choice([None, Turns(loop_ms * 1.1, draw.uniform(0, loop_ms), loop_ms / 5)])
        pins = tuple(
            Pin(source, end, (draw.randrange(2),)) for source in servers for end in servers
        )
        shares = reference.link_shares(cluster, servers, spec.layout(size), pins)
        loads = {link: share * gbps / cluster.link_gbps[link] for link, share in shares.items()}
        specs.append(spec)
        decisions.append((servers, Plan(turns, pins)))
        plain.append(reference.Job(spec.profile.compute_ms, spec.profile.burst_ms, 6, loads, turns))

    network = Network(cluster, specs)
    for job, (servers, plan) in enumerate(decisions):
        network.start(job, servers)
        network.replan(job, plan)

    expected_s = [finish_ms / 1000 for finish_ms in reference.finish_times_ms(plain)]
    assert finish_times_s(network) == pytest.approx(expected_s, rel=1e-5)


@pytest.mark.parametrize("stride", [1, 8])
@pytest.mark.parametrize("fraction", [0.3, 0.45, 0.6])
def test_two_free_jobs_are_slowed_by_about_f_squared(fraction: float, stride: int) -> None:
    job = replace(JOB, comm_fraction=fraction, iterations=10**6)
    network = on_one_link([job, replace(job, iteration_ms=1370)], stride)
    network.run(50_000)
    assert slowdowns(network) == pytest.approx([1 + fraction**2] * 2, abs=0.015)


def test_a_job_overloads_a_link_by_itself() -> None:
    network = on_one_link([replace(JOB, gbps=800, jitter=0)])
    assert finish_times_s(network) == pytest.approx([14_500])
    assert network.totals[0]["own_ms"] == pytest.approx(4_500_000)
    assert network.totals[0]["collision_ms"] == pytest.approx(0, abs=0.01)


@pytest.mark.parametrize("iterations", [1, 7, 8, 1003])
def test_a_stride_does_not_round_the_length_of_a_job(iterations: int) -> None:
    network = on_one_link([replace(JOB, iterations=iterations, jitter=0)], stride=8)
    assert finish_times_s(network) == pytest.approx([iterations])
    assert network.totals[0]["worth_ms"] == pytest.approx(iterations * 1000)


def test_stalls_and_a_changed_loop_take_their_time() -> None:
    job = replace(JOB, jitter=0, checkpoint=Checkpoint(100, 3000), change=Change(4000, 500, 0.2))
    assert finish_times_s(on_one_link([job])) == pytest.approx([4000 + 3000 + 300])


def test_an_overlapped_job_is_seen_for_its_span_but_sends_for_less() -> None:
    network = on_one_link([replace(JOB, comm_fraction=0.8, overlap=Overlap(0.25), jitter=0)])
    network.run(60)
    [(_, report)] = network.reports()
    assert (report.compute_ms, report.burst_ms) == pytest.approx((200, 800))
    assert report.sent_bytes == pytest.approx(400e9 / 8 * 0.2)


@pytest.mark.parametrize(("wire_share", "burst_ms"), [(0.25, 825), (0.75, 1200)])
def test_overlap_hides_a_slow_link_until_the_buckets_queue_up(
    wire_share: float, burst_ms: float
) -> None:
    job = replace(JOB, comm_fraction=0.8, overlap=Overlap(wire_share), jitter=0)
    expected_s = JOB.iterations * (200 + burst_ms) / 1000
    assert finish_times_s(on_one_link([job, job])) == pytest.approx([expected_s] * 2)
    alone = on_one_link([replace(job, gbps=800)])
    assert finish_times_s(alone) == pytest.approx([expected_s])
    assert alone.totals[0]["own_ms"] == pytest.approx(JOB.iterations * (burst_ms - 800))


def test_holds_are_split_into_padding_and_skips() -> None:
    network = on_one_link([replace(JOB, iterations=100, jitter=0, checkpoint=Checkpoint(50, 600))])
    network.replan(0, Plan(Turns(1100, 550, 100)))
    assert finish_times_s(network) == pytest.approx([1 + 101 * 1.1])
    assert network.totals[0]["skip_ms"] == pytest.approx(2 * 600)
    assert network.totals[0]["padding_ms"] == pytest.approx(97 * 100)


def test_hosts_report_what_they_measured_under_one_plan() -> None:
    network = on_one_link([replace(JOB, jitter=0.05)])
    network.run(20)
    assert not list(network.reports())
    network.run(60)
    [(job, report)] = network.reports()
    assert job == 0
    assert report.compute_ms == pytest.approx(550, abs=20)
    assert report.compute_sd_ms == pytest.approx(50, abs=15)
    assert report.burst_ms == pytest.approx(450)
    assert report.sent_bytes == pytest.approx(400e9 / 8 * 0.45)
    network.run(100)
    network.replan(0, Plan(Turns(1500, 0, 0)))
    network.run(160)
    [(_, report)] = network.reports()
    assert (report.loops, report.skips) == (40, 0)
    assert report.loop_ms == pytest.approx(1500, abs=30)


def test_a_new_neighbour_shows_in_the_next_report() -> None:
    network = Network(ONE_LINK, [JOB, replace(JOB, iteration_ms=700)])
    network.start(0, [0, 2])
    network.run(60)
    assert list(network.reports())
    network.start(1, [1, 3])
    network.run(120)
    assert dict(network.reports())[0].burst_ms > 550


def test_correlated_jitter_keeps_its_size_and_wanders_further() -> None:
    def lengths_s(correlation: float) -> list[float]:
        job = replace(JOB, iterations=400, jitter_correlation=correlation)
        network = Network(ONE_LINK, [job] * 400)
        for number in range(400):
            network.start(number, [0])
        return finish_times_s(network)

    for correlation in (0.0, 0.8):
        spread_s = math.sqrt(sum((length - 400) ** 2 for length in lengths_s(correlation)) / 400)
        expected_s = 0.02 * math.sqrt(400 * (1 + correlation) / (1 - correlation))
        assert spread_s == pytest.approx(expected_s, rel=0.15)
