"""Sites with quotas and borrowers: what an eviction costs, and the owners' guard."""

import pytest
from msgspec.structs import replace

from hocket.cli.main import run
from hocket.model.cluster import Cluster
from hocket.sim.events import Evicted, Finished, Started
from hocket.sim.faults import Fault
from hocket.sim.limit import goodput_limit
from hocket.sim.playback import BadDecision
from hocket.sim.policies import GUARD_BASE
from hocket.sim.presets import PRESETS
from hocket.sim.replay import replay
from hocket.sim.score import guard_use
from hocket.sim.simulation import simulate
from hocket.sim.team_sites import with_teams
from hocket.sim.workload import JobSpec, Workload, load_workload, save_workload
from hocket.site.cluster_file import load_cluster
from hocket.site.files import BadFile

OWNER = JobSpec("owner", 1000, 8, 500, 1000, 0.1, 100, jitter=0, checkpoint_s=None, load_s=50)
BORROWER = replace(OWNER, name="borrower", submit_s=0, iterations=10**6, borrow=True, grace_s=100)


def site(*jobs, servers=1, quota=8, faults=None):
    return Workload(Cluster.regular(1, servers), jobs, 0, 2000, faults, quotas={"default": quota})


def moments(result):
    events = (it for it in result.playback.events if isinstance(it, Started | Evicted | Finished))
    return [(round(each.t), type(each), each.job) for each in events]


@pytest.mark.parametrize("policy", ["hocket", "reserve-racks-racks", "skip-any-any", "best-fit"])
@pytest.mark.parametrize(
    ("habits", "leaves_s", "kept_s"),
    [
        ({}, 100, 0),
        ({"checkpoint_s": 300, "stall_s": 0}, 100, 900),
        ({"save_s": 40}, 40, 1000),
        ({"save_s": 101}, 100, 0),
    ],
)
def test_an_evicted_job_keeps_only_what_it_has_saved(policy, habits, leaves_s, kept_s):
    workload = site(replace(BORROWER, **habits), OWNER)
    result = simulate(workload, policy, stride=1)
    assert moments(result) == [
        (0, Started, "borrower"),
        (1000, Evicted, "borrower"),
        (1000 + leaves_s, Started, "owner"),
        (1500 + leaves_s, Finished, "owner"),
        (1500 + leaves_s, Started, "borrower"),
    ]
    summary = result.summary
    assert summary.goodput == pytest.approx((kept_s + 950 - leaves_s) / 2000, abs=0.002)
    assert summary.losses.evicted_work == pytest.approx((1000 - kept_s) / 2000, abs=0.002)
    assert summary.losses.evictions == pytest.approx((leaves_s + 50) / 2000)
    assert summary.waits["owners' delay"]["all"].mean_s == leaves_s
    assert replay(workload, result.playback.events).score.goodput == pytest.approx(summary.goodput)


@pytest.mark.parametrize(("says_it_saved", "evicted"), [(True, "saver"), (False, "borrower")])
def test_the_planner_evicts_by_the_saves_that_it_can_know_of(says_it_saved, evicted):
    saver = replace(BORROWER, name="saver", checkpoint_s=990, says_it_saved=says_it_saved)
    younger = replace(BORROWER, submit_s=500)
    result = simulate(site(saver, younger, OWNER, servers=2), "hocket", stride=1)
    assert (1000, Evicted, evicted) in moments(result)


@pytest.mark.parametrize(("grace_s", "is_advised"), [(30, True), (100, False)])
def test_a_borrower_that_may_not_save_in_its_grace_is_advised_to_save_often(grace_s, is_advised):
    job = replace(BORROWER, save_s=40, grace_s=grace_s, checkpoint_s=3600)
    start = simulate(site(job), "hocket", stride=1).playback.events[0]
    assert (start.checkpoint_s is not None and start.checkpoint_s < 600) == is_advised


def test_a_borrower_that_is_hit_while_it_leaves_holds_its_slots_until_it_fails():
    wide, fault = (
        replace(BORROWER, accelerators=16),
        Fault(server=1, how="hang", out_s=1090, back_s=5000),
    )
    result = simulate(site(wide, OWNER, servers=2, faults=(fault,)), "hocket", stride=1)
    assert (1150, Started, "owner") in moments(result)


def test_a_wait_for_the_quota_is_no_delay():
    result = simulate(site(OWNER, replace(OWNER, name="next"), servers=2), "hocket", stride=1)
    waits = result.summary.waits
    assert waits["owners' wait"]["tenant default"].mean_s == pytest.approx(250)
    assert waits["owners' delay"]["all"].p99_s == 0


@pytest.mark.parametrize(
    ("events", "problem"),
    [
        ([Started(1000, "owner", (0,)), Evicted(1001, "owner")], "does not borrow"),
        ([Started(1000, "owner", (0,)), Started(1000, "next", (1,))], "over its quota"),
        (
            [Started(0, "borrower", (0,)), Evicted(1000, "borrower"), Started(1099, "owner", (0,))],
            "does not fit",
        ),
    ],
)
def test_a_log_that_breaks_the_rules_is_refused(events, problem):
    with pytest.raises(BadDecision, match=problem):
        replay(site(BORROWER, OWNER, replace(OWNER, name="next"), servers=2), events)


def test_the_limit_gives_owners_no_more_than_their_quotas():
    owners = (replace(OWNER, name=name, submit_s=0, iterations=10**6) for name in "ab")
    workload = site(*owners, BORROWER, servers=4)
    assert goodput_limit(workload) == pytest.approx(0.5)


def test_a_site_with_teams_is_saved_and_read_back_but_is_no_live_cluster(tmp_path):
    workload = replace(site(BORROWER, OWNER), quotas={"default": 8, "a team": 0})
    save_workload(workload, tmp_path)
    loaded = load_workload(tmp_path)
    assert (loaded.jobs, loaded.quotas) == (workload.jobs, workload.quotas)
    with pytest.raises(BadFile, match="hocket quota"):
        load_cluster(tmp_path / "cluster.toml")


def test_an_owner_that_its_quota_could_never_hold_is_refused(tmp_path):
    save_workload(site(OWNER, quota=4), tmp_path)
    with pytest.raises(BadFile, match="quota of default is only 4"):
        load_workload(tmp_path)


def test_loans_fill_a_site_and_keep_the_owners_guard_under_new_leaders():
    workload = with_teams(PRESETS["tiny"], seed=0, has_faults=True)
    base = simulate(workload.without_borrowers(), GUARD_BASE, stride=64).summary
    ours = simulate(workload, "hocket", stride=64, new_leader_s=500).summary
    assert ours.loans.evictions and ours.goodput > base.goodput + 0.1
    assert guard_use(ours, base) <= 1


def imported(tmp_path, *options, preemptible="no"):
    rows = (
        f"{600 * n},3000,{8 + 8 * (n % 2)},{'ab'[n % 2]},{'normal' if n % 3 else 'spare'},"
        + (preemptible if n == 1 else "")
        for n in range(30)
    )
    log = tmp_path / "log.csv"
    log.write_text("submit_s,run_s,gpus,account,QOS,Preemptible\n" + "\n".join(rows))
    return run(["import", str(log), "--out", str(tmp_path), "--servers-per-rack", "4", *options])


def test_an_import_takes_quotas_and_preemptible_jobs_and_compare_knows_them(tmp_path, capsys):
    options = "--borrow", "spare", "--quota", "a=16", "--quota", "b=32", "--grace-s", "30"
    assert not imported(tmp_path, *options, preemptible="TRUE")
    workload = load_workload(tmp_path)
    assert workload.quotas == {"a": 16, "b": 32}
    borrowing = [n for n, job in enumerate(workload.jobs) if job.borrow and job.grace_s == 30]
    assert borrowing == [0, 1, *range(3, 30, 3)]
    page = tmp_path / "page.html"
    options = "--seeds", "1", "--stride", "64", "--policy", "hocket", "--out", str(page)
    assert not run(["compare", str(tmp_path), *options])
    said = " ".join(capsys.readouterr().out.split())
    assert "Slurm with quotas and a scavenger QOS" in said and "Borrowers turn" in said
    assert "delay: tenant a" in page.read_text()


def test_quotas_are_assumed_where_jobs_borrow_and_none_is_given(tmp_path, capsys):
    assert not imported(tmp_path, "--borrow", "spare")
    quotas = load_workload(tmp_path).quotas
    assert quotas["b"] == pytest.approx(2 * quotas["a"], abs=2)
    assert "assumed from their work" in capsys.readouterr().out


@pytest.mark.parametrize(
    ("option", "problem"),
    [
        ("--borrow=scavenger", "it has normal and spare"),
        ("--quota=c=8", "there are a and b"),
        ("--quota=b=8", "ran a job of 16"),
        ("--quota=b", "a tenant and a number"),
    ],
)
def test_an_import_refuses_teams_that_the_log_cannot_have(tmp_path, capsys, option, problem):
    assert imported(tmp_path, option)
    assert problem in capsys.readouterr().err
