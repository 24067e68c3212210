"""A restore leaves parts, and scripts with `--no-kill`, as they were, whoever reports first."""

from itertools import permutations

import pytest
from msgspec.structs import replace

from hocket.model.messages import Exit
from hocket.model.spec import new_key
from hocket.scheduler.core.servers.presence import desired
from hocket.scheduler.core.state import commands
from tests.scheduler.core.real_agents import Site
from tests.scheduler.core.test_sets import CRASH, OK, ONE, SCRIPT, place, states, submission

LIMIT, CANCEL = Exit("time_limit"), None
ENDS = [
    [],
    [("2", CANCEL)],
    [("1", OK)],
    [("1", CRASH)],
    [("2", LIMIT)],
    [("2", CANCEL), ("1", OK)],
]
OF_COMMANDS = [[("2", OK)], [("2", CRASH)], [("1", OK), ("2", CRASH)]]
CASES = [(kind, ends) for kind in ("together", "apart") for ends in ENDS + OF_COMMANDS]
CASES += [("hetjob", ends) for ends in ENDS]


def started_set(kind):
    site = Site()
    backups = {"absent": site.back_up()}
    specs = [SCRIPT if kind == "hetjob" else ONE] * 2
    site.do(submission(*specs, fail_apart=kind == "apart", key=new_key(0)))
    backups["waiting"] = site.back_up()
    place(site, (0,), (1,))
    site.settle()
    backups["running"] = site.back_up()
    site.wait(50)
    return site, backups


@pytest.mark.parametrize("first", [0, 1])
@pytest.mark.parametrize("moment", ["absent", "waiting", "running"])
@pytest.mark.parametrize(("kind", "ends"), CASES)
def test_each_part_goes_on_or_has_ended_as_before(kind, ends, moment, first):
    site, backups = started_set(kind)
    for job, end in ends:
        site.end(job, end) if end else site.do(commands.Cancel(job, "alice"))
        site.settle()
        site.wait(5)
    before, alive = states(site), set(site.alive)
    site.restore(backups[moment], away=range(4))
    for numbers in [first], [1 - first], [2, 3]:
        site.hear(*numbers)
    if (kind, ends) == ("hetjob", [("2", LIMIT)]):
        assert before[1] == "held"  # for a requeue, which a restored script cannot have
        before[1] = "failed"
    assert ([site.state_of(job) for job in "12"], set(site.alive)) == (before, alive)


@pytest.mark.parametrize("first", [0, 1])
@pytest.mark.parametrize("moment", ["absent", "waiting", "running"])
def test_a_part_that_had_not_heard_of_another_s_failure_is_ended(moment, first):
    site, backups = started_set("together")
    site.away = {0}
    site.end("2", CRASH)
    site.restore(backups[moment], away=range(4))
    for numbers in [first], [1 - first], [2, 3]:
        site.hear(*numbers)
    assert ([site.state_of(job) for job in "12"], site.alive) == (["failed"] * 2, {})


@pytest.mark.parametrize("order", list(permutations(range(3))))
@pytest.mark.parametrize("moment", ["absent", "waiting", "running", "lost"])
@pytest.mark.parametrize("loss", ["rebooted", "came back empty", "fenced"])
def test_a_script_that_has_lost_a_server_goes_on(loss, moment, order):
    site = Site()
    backups = {"absent": site.back_up()}
    spec = replace(SCRIPT, accelerators=24, batch=replace(SCRIPT.batch, no_kill=True))
    job = site.submit(spec, new_key(0))
    backups["waiting"] = site.back_up()
    site.launch(job, 0, 1, 2)
    backups["running"] = site.back_up()
    site.wait(50)
    if loss == "fenced":
        site.alive = {place: task for place, task in site.alive.items() if place[0] != 2}
        site.fence(2)
    elif loss == "came back empty":
        site.boot(2)
        site.settle()
    else:
        site.end(job, Exit("lost"), on=2)
    backups["lost"] = site.back_up()
    site.wait(20)
    site.restore(backups[moment], away=range(4))
    for number in *order, 3:
        site.fence(2) if (number, loss) == (2, "fenced") else site.hear(number)
    assert (site.state_of(job), sorted(number for number, _ in site.alive)) == ("running", [0, 1])
    assert [it.lost_peers for it in desired(site.state, 0).launches] == [(2,)]


@pytest.mark.parametrize("moment", ["absent", "waiting", "running"])
def test_no_component_outlives_a_script_that_crashes_after_the_restore(moment):
    site, backups = started_set("hetjob")
    site.restore(backups[moment])
    site.hear(0, 1, 2, 3)
    site.end("1", CRASH)
    assert not site.alive
    assert {site.state_of(job) for job in "12"} == {"failed"}


@pytest.mark.parametrize("kind", ["together", "apart"])
def test_cancelling_a_part_calls_off_a_set_once_it_is_known_not_to_have_begun(kind):
    site = Site()
    site.do(submission(ONE, ONE, fail_apart=kind == "apart", key=new_key(0)))
    site.restore(site.back_up(), away=range(4))
    site.do(commands.Cancel("2", "alice"))
    assert states(site) == ["held"] * 2
    site.hear(0, 1, 2, 3)
    assert states(site) == ["cancelled"] * 2


def test_a_held_part_that_had_crashed_fails_with_its_set_for_its_own_reason():
    site = Site()
    site.do(submission(*[replace(ONE, restarts=1)] * 2, key=new_key(0)))
    place(site, (0,), (1,))
    site.settle()
    site.restore(site.back_up(), away=range(4))
    site.hear(0)
    site.end("1", CRASH)
    assert site.state_of("1") == "held"
    site.end("2", LIMIT)
    site.hear(1, 2, 3)
    assert states(site) == ["failed"] * 2 and "code 3" in site.state.jobs["1"].reason


@pytest.mark.parametrize("moment", ["absent", "waiting", "running"])
@pytest.mark.parametrize(
    ("kind", "ends"), [("hetjob", [("1", OK)]), ("together", [("2", OK), ("1", CRASH)])]
)
def test_a_part_keeps_its_success_and_its_charge_on_a_fenced_server(kind, ends, moment):
    site, backups = started_set(kind)
    for job, end in ends:
        site.end(job, end)
        site.settle()
    before = states(site), site.charged_s()
    assert before[0][1] == "succeeded"
    site.reboot(1)
    site.restore(backups[moment], away=[1])
    site.fence(1)
    site.hear(1)
    assert ([site.state_of(job) for job in "12"], site.charged_s()) == before
