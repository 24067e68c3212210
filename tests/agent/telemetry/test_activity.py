"""Which accelerators an agent calls unused, and when it says so."""

import pytest

from hocket.agent.telemetry.activity import Activity, Reported, Sample
from hocket.agent.telemetry.gpus import GpuSample
from hocket.agent.telemetry.processes import Counts

BUSY, QUIET = GpuSample(0.9, 70_000), GpuSample(0.0, 500)
PREPARING = [{"cores": 1.0}, {"rate": 2e6}, {"sends": True}]


class Task:
    def __init__(self, slots=8):
        self.activity, self.reported, self.reports = Activity([0.0] * slots), Reported(), []

    def run(self, seconds, gpus=None, cores=0.005, rate=20_000, loops=False, sends=False):
        """Returns every count of unused accelerators that held meanwhile, in order."""
        seen = []
        for _ in range(seconds // 5):
            old, (gate, traffic) = self.activity.counts, self.activity.tokens
            counts = Counts(old.cpu_s + 5 * cores, 1 << 30, old.moved_bytes + int(5 * rate))
            tokens = (gate or 0) + 1 if loops else gate, (traffic or 0) + 1 if sends else traffic
            self.activity.take(Sample(5.0, counts, gpus, *tokens))
            if new := self.reported.following(self.activity):
                self.reported = new
                self.reports.append(new.use)
            seen.append(self.reported.use.unused)
        return list(dict.fromkeys(seen))


@pytest.mark.parametrize("gpus", [None, [QUIET] * 8])
def test_a_sleeper_is_named_after_three_minutes_and_cleared_as_it_wakes(gpus):
    task = Task()
    assert task.run(175, gpus) == [0]
    assert task.run(10, gpus) == [8]
    assert task.run(5, gpus, cores=1.0) == [0]


@pytest.mark.parametrize("work", PREPARING)
def test_loading_and_saving_excuse_real_gpus_for_an_hour(work):
    task = Task()
    assert task.run(3000, [QUIET] * 8, **work) == [0]
    assert task.run(600, [BUSY] * 8) == [0]
    assert task.run(3500, [QUIET] * 8, **work) == [0]
    assert task.run(200, [QUIET] * 8, **work) == [0, 8]


@pytest.mark.parametrize("work", [*PREPARING, {"loops": True}])
def test_any_work_excuses_emulated_ones_for_good(work):
    task = Task()
    assert task.run(8000, **work) == [0]
    assert task.run(200) == [0, 8]


def test_a_job_that_trains_on_one_of_its_eight_is_found():
    task = Task()
    task.run(600, [QUIET] * 8, cores=8.0)
    assert task.run(400, [BUSY] + [QUIET] * 7, cores=8.0, rate=1e8, loops=True) == [0, 7]
    use = task.reports[-1]
    assert (use.working, use.gpu_percent, use.millicores, use.memory_mib) == (1, 90, 8000, 1024)
    totals = task.activity.consumed
    assert (totals.cpu_s, totals.busy_gpu_s, totals.sampled_gpu_s) == (8000, 360, 8000)
    assert totals.unused_accelerator_s == 7 * 225


def test_gpus_that_work_in_turn_are_all_used():
    task = Task()
    for turn in range(40):
        assert task.run(20, [BUSY if n == turn % 8 else QUIET for n in range(8)]) == [0]


def test_a_gpu_that_cannot_be_read_is_never_called_unused():
    task = Task()
    assert task.run(8000, [None] * 8) == [0] and task.reports[-1].unread == 8
    assert task.run(175, [QUIET] * 8) == [0] and task.reports[-1].unread == 0


def test_a_steady_task_reports_every_two_minutes_and_a_short_one_never():
    task = Task(slots=0)
    task.run(5, [], cores=2.0)
    assert not task.reports
    assert task.run(3600, [], cores=2.0) == [0] and len(task.reports) == 31


def test_a_gate_file_that_cannot_be_read_for_a_moment_is_no_loop():
    task = Task()
    task.run(60, loops=True)
    assert task.run(200) == [0, 8]
    for gate in None, task.activity.tokens[0]:
        task.activity.take(Sample(5.0, task.activity.counts, None, gate))
    assert task.activity.latest.unused == 8


@pytest.mark.parametrize("twitch", [{"cores": 0.1}, {"rate": 1e6}])
def test_a_sleeper_that_runs_a_monitor_each_minute_is_named(twitch):
    task = Task()
    for _ in range(3):
        task.run(5, **twitch)
        task.run(55)
    assert task.run(5, **twitch) == [8]
