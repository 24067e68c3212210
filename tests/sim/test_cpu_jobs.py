"""Simulated jobs without accelerators run, and change nothing for trainings."""

from msgspec.structs import replace

from hocket.sim.cpu_load import CpuJob, draw_cpu_jobs
from hocket.sim.fault_generator import draw_faults
from hocket.sim.generator import generate
from hocket.sim.presets import PRESETS
from hocket.sim.simulation import simulate
from hocket.sim.workload import load_workload, save_workload


def test_half_of_all_jobs_need_no_accelerator_and_goodput_stays(tmp_path):
    site = generate(PRESETS["tiny"], 3)
    drawn = draw_cpu_jobs(len(site.jobs), site.to_s, ["alice"], 3)
    faults = draw_faults(site.cluster, site.to_s, 3, rate=50)
    save_workload(replace(site, faults=faults, cpu_jobs=drawn), tmp_path)
    mixed = load_workload(tmp_path)
    assert mixed.cpu_jobs == drawn
    with_them, alone = (
        simulate(each, "hocket", new_leader_s=1800).summary
        for each in (mixed, replace(mixed, cpu_jobs=()))
    )
    assert with_them.cpu_jobs.succeeded > len(drawn) / 2
    assert abs(with_them.goodput - alone.goodput) < 0.001


def test_one_that_is_sent_back_does_not_wake_the_trainings_planner():
    site = generate(PRESETS["tiny"], 3)
    large = (CpuJob(0, site.to_s, cores=96, restarts=1),) * 8
    site = replace(site, jobs=tuple(replace(job, submit_s=job.submit_s + 7) for job in site.jobs))
    alone, mixed = [], []
    simulate(site, "hocket", on_progress=alone.append)
    result = simulate(replace(site, cpu_jobs=large), "hocket", on_progress=mixed.append)
    assert result.summary.cpu_jobs.wait_s.max == 0
    assert mixed == alone
