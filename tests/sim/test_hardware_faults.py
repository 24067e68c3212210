"""Faults in the simulator. Loops take a second, so the small cases can be worked out by hand."""

import json
import re

import numpy as np
import pytest
from msgspec.structs import replace

from hocket.cli.main import run
from hocket.model.cluster import Cluster
from hocket.model.mesh import mesh_of
from hocket.scheduler.core.servers import operations
from hocket.scheduler.core.state.commands import MoveJobs
from hocket.sim.events import Failed, Finished, Planned, Started, Stopped
from hocket.sim.fault_generator import DAY_S, draw_faults
from hocket.sim.faults import Fault, load_faults
from hocket.sim.generator import generate
from hocket.sim.hardware import Hardware
from hocket.sim.json_lines import write_lines
from hocket.sim.network.routing import Router
from hocket.sim.outages import Outages
from hocket.sim.playback import BadDecision
from hocket.sim.presets import PRESETS
from hocket.sim.replay import replay
from hocket.sim.scheduler import Scheduler
from hocket.sim.simulation import simulate
from hocket.sim.workload import Change, JobSpec, Workload, load_workload, save_workload
from hocket.site.files import BadFile

CLUSTER = Cluster.regular(3, 4, spines=4, oversubscription=0.25)
JOB = JobSpec("a", 0, 64, 5000, 1000, 0.5, gbps=100, jitter=0, stall_s=0)
OUT_S = 4000.5  # 400 loops after the first checkpoint
EIGHT = tuple(range(8))


def workload(*faults, job=JOB, cluster=CLUSTER, from_s=0):
    return Workload(cluster, (job,), from_s, 10_000, faults)


def crash(server=0, out_s=OUT_S, back_s=20_000, **more):
    return Fault(server=server, how="crash", out_s=out_s, back_s=back_s, **more)


def brief(cause, server, out_s):
    part = {"rack": server // 4} if cause == "rack" else {"server": server, "how": cause}
    return Fault(**part, out_s=out_s, back_s=out_s + 30)


def story(result):
    return [(type(e), e.t) for e in result.playback.events if not isinstance(e, Planned)]


def server_seconds(score, window_s=10_000):
    shares = score.losses.by_cause() | {"goodput": score.goodput}
    return {cause: s for cause, share in shares.items() if (s := round(share * 12 * window_s, 3))}


@pytest.mark.parametrize(
    ("policy", "cause", "fails_s", "starts_s"),
    [
        ("best-fit", "crash", 15, 15),
        ("best-fit", "hang", 600, 600),
        ("best-fit", "dead", 300, 300),
        ("best-fit", "rack", 300, 300),
        ("hocket", "crash", 15, 16),
        ("hocket", "hang", 60, 61),
        ("hocket", "dead", 45, 46),
        ("hocket", "rack", 70, 71),
    ],
)
@pytest.mark.parametrize("back_s", [OUT_S + 5, 20_000])
def test_a_job_fails_and_restarts_from_its_checkpoint(policy, cause, fails_s, starts_s, back_s):
    server = simulate(workload(), policy).playback.events[0].servers[0]
    part = {"rack": server // 4} if cause == "rack" else {"server": server, "how": cause}
    result = simulate(workload(Fault(**part, out_s=OUT_S, back_s=back_s)), policy, stride=1)
    assert story(result) == [
        (Started, 0),
        (Failed, OUT_S + fails_s),
        (Started, OUT_S + starts_s),
        (Finished, OUT_S + starts_s + 300 + 1400),
    ]
    assert result.summary.faults.outages == Outages(1, starts_s + 300, starts_s + 300)


@pytest.mark.parametrize(
    ("first", "second", "fails_s", "starts_s"),
    [
        ("hang", "crash", 60, 61),
        ("crash", "dead", 15, 56),
        ("dead", "dead", 45, 56),
        ("crash", "rack", 15, 81),
        ("hang", "rack", 60, 81),
        ("dead", "rack", 45, 81),
        ("rack", "rack", 70, 81),
    ],
)
@pytest.mark.parametrize("pick", [min, max])
def test_a_job_waits_for_the_fence_of_a_second_fault(first, second, fails_s, starts_s, pick):
    servers = simulate(workload(), "hocket").playback.events[0].servers
    faults = brief(first, min(servers), OUT_S), brief(second, pick(servers), OUT_S + 10)
    told = story(simulate(workload(*faults), "hocket"))
    assert told[1:3] == [(Failed, OUT_S + fails_s), (Started, OUT_S + starts_s)]


@pytest.mark.parametrize("cause", ["crash", "hang", "dead", "rack"])
@pytest.mark.parametrize("recipe", [None, "shared"])
def test_a_fault_during_a_save_bars_no_later_stop(cause, recipe):
    low = replace(JOB, accelerators=48, iterations=20_000, save_s=30, recipe=recipe)
    high = replace(low, name="c", submit_s=2000, priority=1, save_s=None, recipe=None)
    jobs = low, replace(low, name="b"), high, replace(high, name="d", submit_s=7000)
    sound = replace(workload(), jobs=jobs)
    events = simulate(sound, "hocket").playback.events
    first, second = (event for event in events if isinstance(event, Stopped))
    server = next(event for event in events if event.job == first.job).servers[0]
    fault = replace(brief(cause, server, first.t + 1), back_s=first.t + 100)  # until it has failed
    result = simulate(replace(sound, faults=(fault,)), "hocket")
    assert result.summary.faults.hits == 1
    stopped = {event.job for event in result.playback.events if isinstance(event, Stopped)}
    assert second.job in stopped


def test_every_second_of_a_crash_is_accounted_for():
    summary = simulate(workload(crash()), "best-fit", stride=1).summary
    assert server_seconds(summary) == {
        "goodput": 8 * 5000,
        "lost work": 8 * 400,
        "other": 8 * 0.5,
        "detection": 7 * 15,
        "reloading": 8 * 300,
        "broken": 5999.5,
        "idle": 120_000 - 8 * 5715.5 - (5999.5 - 15),
    }
    assert summary.faults.training == {"2 to 8 servers": pytest.approx(5000 / 5715.5)}
    assert (summary.wait.mean_s, summary.stops.count) == (315, 0)


def test_loops_from_before_the_window_count_against_it_if_they_are_lost_in_it():
    summary = simulate(workload(crash(), from_s=4000), "best-fit", stride=1).summary
    assert server_seconds(summary, 6000)["goodput"] == 8 * (1400 - 400)


def test_a_hit_while_loading_prolongs_the_first_outage():
    result = simulate(workload(crash(), crash(4, OUT_S + 100)), "best-fit", stride=1)
    assert result.summary.faults.outages == Outages(2, (415 + 315) / 2, 405)
    assert server_seconds(result.summary)["reloading"] == 8 * (85 + 300)
    assert server_seconds(result.summary)["lost work"] == 8 * 400


@pytest.mark.parametrize(("save_s", "lost"), [(100.5, 0), (101, 300)])
def test_a_hit_while_saving_loses_that_save(save_s, lost):
    log = [Started(0, "a", EIGHT), Stopped(3900, "a")] + [Failed(4015.5, "a")] * bool(lost)
    score = replay(workload(crash(), job=replace(JOB, save_s=save_s)), log).score
    assert server_seconds(score)["goodput"] == 8 * (3900 - lost)


def test_a_job_that_is_asked_to_save_more_often_stalls_more_and_loses_less():
    faulty = workload(crash(), job=replace(JOB, save_s=30, stall_s=75))
    score = replay(faulty, [Started(0, "a", EIGHT, checkpoint_s=300)]).score
    assert server_seconds(score)["checkpoints"] == 8 * 800  # in 3,200 loops of 1.25 s
    assert server_seconds(score)["lost work"] == 8 * 80


def test_only_hocket_advises_and_by_the_stall_once_a_job_has_saved():
    job = replace(JOB, save_s=5, stall_s=2.5, checkpoint_s=20_000, iterations=20_000)
    site = replace(workload(crash(out_s=8000), job=job), to_s=9000)

    def advised_s(policy):
        events = simulate(site, policy).playback.events
        return [each.checkpoint_s for each in events if isinstance(each, Started)]

    first_s, second_s = advised_s("hocket")
    assert first_s == 7348  # for a stall of 10 s, and the prior's 4 faults in 1,000 server-days
    assert second_s == pytest.approx(first_s * (2.5 / 10 * 4 / 5) ** 0.5, rel=0.01)
    assert advised_s("best-fit") == [None, None]


def test_a_slow_server_stretches_compute_but_not_bursts():
    slow = crash(sick_s=-5, speed=0.5, out_s=9000)
    result = simulate(workload(slow), "best-fit", stride=1)
    assert story(result) == [(Started, 0), (Finished, 7500)]
    assert server_seconds(result.summary)["slow servers"] == 8 * 2500


@pytest.mark.parametrize(("submit_s", "is_used"), [(119, True), (120, False)])
def test_a_warned_server_takes_no_jobs_after_two_minutes(submit_s, is_used):
    faulty = workload(crash(sick_s=0), job=replace(JOB, submit_s=submit_s))
    assert (0 in simulate(faulty, "best-fit").playback.events[0].servers) == is_used


@pytest.mark.parametrize("speed", [1.0, 0.5])
@pytest.mark.parametrize("policy", ["hocket", "best-fit"])
def test_only_hocket_leaves_a_warned_or_slow_server(policy, speed):
    job = replace(JOB, save_s=30, load_s=0)
    first = simulate(workload(job=job), policy).playback.events[0].servers[3]
    result = simulate(workload(crash(first, sick_s=80, speed=speed), job=job), policy, stride=1)
    if policy == "hocket":
        assert story(result)[:3] == [(Started, 0), (Stopped, 200), (Started, 230)]
    assert (Failed in dict(story(result))) == (policy != "hocket")


def test_a_move_that_the_state_machine_asks_for_is_played(monkeypatch):
    report_health = Scheduler.report_health

    def and_move(self, number, is_healthy):
        report_health(self, number, is_healthy)
        operations.move_jobs(self.state, MoveJobs(number))

    monkeypatch.setattr(Scheduler, "report_health", and_move)
    result = simulate(workload(crash(sick_s=80), job=replace(JOB, save_s=30)), "best-fit", stride=1)
    assert story(result) == [(Started, 0), (Stopped, 200), (Started, 230), (Finished, 5330)]


def test_an_expedited_job_keeps_its_sound_servers_for_ten_minutes():
    def second_start(policy, others_end_s):
        other = replace(JOB, name="b", accelerators=32, iterations=others_end_s)
        later = replace(JOB, name="c", accelerators=56, submit_s=1, priority=1)
        faulty = replace(workload(crash()), jobs=(JOB, other, later))
        events = simulate(faulty, policy, stride=1).playback.events
        return next(event for event in events if isinstance(event, Started) and event.t)

    assert second_start("best-fit", 4300).job == "c"
    assert second_start("best-fit-expedite", 4300) == Started(4300, "a", (8, *EIGHT[1:]))
    too_late = second_start("best-fit-expedite", 4700)
    assert too_late.job == "c" and 540 < too_late.t - 4015.5 <= 600


def test_a_sprayed_rack_has_the_sum_of_its_links():
    cluster = Cluster.regular(2, 1, spines=4, oversubscription=1, routing="sprayed")
    out = Fault(rack=0, spine=0, out_s=-1, back_s=20_000)
    sick = Fault(rack=0, spine=1, sick_s=-1, speed=0.5, out_s=19_000, back_s=20_000)
    faulty = workload(out, sick, job=replace(JOB, accelerators=16, gbps=400), cluster=cluster)
    finished = simulate(faulty, "best-fit", stride=1).playback.events[-1]
    assert finished.t == pytest.approx(2500 + 2500 * 4 / 2.5)


def test_flows_go_round_links_that_are_out():
    router = Router(replace(CLUSTER, flows_per_pair=3))
    job = range(12), mesh_of("all_to_all", 12, 1), ()
    before, out = router.flows(*job), {(0, 1), (1, 2)}
    for link in out:
        router.link_speeds[link] = 0
    after = router.flows(*job).spines
    assert (after != before.spines).any()
    for (pair, flow), spine in np.ndenumerate(before.spines):
        ends = before.sources[pair], before.destinations[pair]
        left = [s for s in range(4) if not any((end // 4, s) in out for end in ends)]
        stays = spine < 0 or spine in left
        assert after[pair, flow] == (spine if stays else left[(sum(ends) + flow) % len(left)])


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize("order", [1, -1])
def test_a_link_may_go_out_as_the_only_other_comes_back(order):
    cluster = Cluster.regular(2, 1, spines=2, oversubscription=1)
    faults = [Fault(rack=0, spine=n, out_s=50 * n, back_s=50 * n + 50) for n in range(2)][::order]
    faulty = workload(*faults, job=replace(JOB, accelerators=16, gbps=400), cluster=cluster)
    assert story(simulate(faulty, "best-fit", stride=1))[-1] == (Finished, 7500)


def test_overlapping_faults_break_a_server_once():
    faults = crash(0, 100, 300), Fault(rack=0, out_s=200, back_s=400), crash(1, 250, 260)
    assert Hardware(CLUSTER, faults).out_s(range(12), 150, 1000) == 250 + 3 * 200


@pytest.mark.parametrize(
    ("log", "problem"),
    [
        ([Started(OUT_S, "a", EIGHT)], "server that is out"),
        ([Started(0, "a", EIGHT), Failed(10, "a")], "no fault has hit it"),
        ([Started(0, "a", EIGHT), Finished(5000, "a")], "not running"),
        ([Started(0, "a", EIGHT), Started(5000, "a", tuple(range(4, 12)))], "starts twice"),
        ([Started(0, "a", EIGHT, 600)], "cannot be asked"),
    ],
)
def test_a_log_that_ignores_the_faults_is_refused(log, problem):
    with pytest.raises(BadDecision, match=problem):
        replay(workload(crash()), log)


@pytest.mark.parametrize(
    ("fields", "problem"),
    [
        ({}, "server: give either"),
        ({"server": 12, "how": "dead"}, "server: .* 0 to 11"),
        ({"server": 1}, "how: "),
        ({"rack": 0, "back_s": 1}, "back_s: "),
        ({"server": 0, "how": "dead", "sick_s": 7}, "sick_s: must not be after"),
        ({"rack": 0, "sick_s": 1, "speed": 0.1}, "sick_s: .* not a rack"),
        ({"rack": 0, "spine": 1, "sick_s": 1, "speed": 0}, "speed: "),
        ({"rack": 0, "spine": 1}, "spine: .* no spine in common"),
    ],
)
def test_a_bad_fault_is_named_by_line_and_field(tmp_path, fields, problem):
    lines = [{"out_s": 5, "back_s": 9} | each for each in ({"rack": 1, "spine": 0}, fields)]
    (path := tmp_path / "faults.jsonl").write_text("\n".join(map(json.dumps, lines)))
    with pytest.raises(BadFile, match=f"faults.jsonl:2: {problem}"):
        load_faults(path, Cluster.regular(3, 4, spines=2, oversubscription=1))


def test_links_that_were_back_before_time_0_cut_no_rack_off(tmp_path):
    faults = tuple(Fault(rack=0, spine=spine, out_s=-9, back_s=-1) for spine in range(4))
    save_workload(workload(*faults), tmp_path)
    assert load_workload(tmp_path).faults == faults


def test_gzipped_faults_are_read_and_not_drawn_over(tmp_path):
    save_workload(replace(workload(), faults=None), tmp_path)
    write_lines(tmp_path / "faults.jsonl.gz", [crash()])
    assert run(["faults", str(tmp_path)]) != 0
    assert load_workload(tmp_path).faults == (crash(),)


def test_load_s_has_its_default_with_drawn_faults_too(tmp_path):
    save_workload(replace(workload(job=replace(JOB, save_s=30)), faults=None), tmp_path)
    command = ["simulate", str(tmp_path), "--policy", "best-fit"]
    assert run(command) != 0
    assert run([*command, "--draw-faults"]) == run(["faults", str(tmp_path)]) == run(command) == 0


def test_drawn_faults_have_the_statistics_of_the_trace():
    cluster, until_s = Cluster.regular(100, 20, spines=8, oversubscription=1), 300 * DAY_S
    faults = [fault for fault in draw_faults(cluster, until_s, seed=1) if fault.how]
    assert sum(f.out_s > 0 for f in faults) / 2000 / 300 == pytest.approx(0.0042, rel=0.1)
    out_s = Hardware(cluster, faults).out_s(range(2000), 0, until_s)
    assert out_s / 2000 / until_s == pytest.approx(0.023, rel=0.2)


@pytest.mark.parametrize("policy", ["hocket", "cassini", "tidy-expedite"])
@pytest.mark.parametrize("routing", ["hashed", "probed"])
def test_a_run_with_many_faults_scores_the_same_again(policy, routing):
    sound = generate(replace(PRESETS["tiny"], spines=4, routing=routing), seed=1)
    jobs = tuple(replace(job, save_s=60, load_s=60, checkpoint_s=600) for job in sound.jobs)
    faulty = replace(sound, jobs=jobs, faults=draw_faults(sound.cluster, sound.to_s, 1, rate=1500))
    result = simulate(faulty, policy, stride=1)
    summary, again = result.summary, replay(faulty, result.playback.events).score
    assert summary.faults.hits == again.faults.hits > 10
    assert again.goodput == pytest.approx(summary.goodput, abs=0.002)
    assert summary.goodput + sum(summary.losses.by_cause().values()) == pytest.approx(1)
    assert abs(summary.losses.other) < 0.002


def test_the_commands_draw_read_and_report_faults(tmp_path, capsys):
    site, out = str(tmp_path / "site"), tmp_path / "run"
    assert run(["workload", "tiny", "--out", site]) == 0
    assert run(["simulate", site, "--policy", "best-fit", "--draw-faults"]) == 0
    assert "checkpoints 0.2" in capsys.readouterr().out
    assert run(["faults", site, "--rate", "500"]) == 0
    assert run(["faults", site]) != 0
    assert run(["simulate", site, "--policy", "best-fit", "--out", str(out)]) == 0
    assert "lost work" in capsys.readouterr().out
    events = map(json.loads, (out / "events.jsonl").read_text().splitlines())
    assert {tuple(e) for e in events if e["event"] == "fail"} == {("event", "t", "job")}
    assert run(["score", site, str(out / "events.jsonl")]) == 0
    assert "outage, p90" in capsys.readouterr().out


def test_a_comparison_reports_what_faults_cost(tmp_path, capsys, monkeypatch):
    monkeypatch.setattr("os.sched_getaffinity", lambda pid: {0})
    save_workload(workload(crash()), tmp_path)
    page = tmp_path / "comparison.html"
    assert run(["compare", str(tmp_path), "--seeds", "1", "--out", str(page)]) == 0
    assert re.search(r"outage, median +5.3 min +5.3 min +5.2 min", capsys.readouterr().out)
    assert "<td>lost to broken</td><td>5.00%</td><td>5.00%</td>" in page.read_text()


@pytest.mark.parametrize(("after", "left_s"), [(100, 2 * (5000 - 1850)), (3700, 100 + 2 * 1300)])
def test_a_changed_loop_stays_changed_after_a_restart(after, left_s):
    """Unless the job loses the loops that took it past the change."""
    job = replace(JOB, change=Change(after=after, iteration_ms=2000, comm_fraction=0.5))
    result = simulate(replace(workload(crash(), job=job), to_s=15_000), "best-fit", stride=1)
    assert story(result)[-1] == (Finished, OUT_S + 315 + left_s)


def test_a_changed_loop_stays_changed_after_a_stop():
    job = replace(JOB, change=Change(100, 2000, 0.5), iterations=2000, save_s=30, load_s=70)
    log = [Started(0, "a", EIGHT), Stopped(2000, "a"), Started(2030, "a", EIGHT)]
    again = replay(Workload(CLUSTER, (job,), 0, 10_000), [*log, Finished(4000, "a")])
    assert server_seconds(again.score)["goodput"] == 8 * (100 + 2 * 1900)
