"""Elements that a restore holds together fare just as they would with a record each."""

from collections import Counter

from hocket.model.arrays import element_id, parse_array
from hocket.scheduler.core.machine import apply
from hocket.scheduler.core.state import commands as c
from hocket.scheduler.core.state import elements
from hocket.scheduler.core.state.state import State
from hocket.scheduler.replication.log import decode_entry
from tests.scheduler.generated.site import GeneratedSite
from tests.scheduler.generated.test_streams import sound_report

COMMANDS = (
    *(c.Submit, c.Cancel, c.PutOnHold, c.Release, c.Update, c.Decided, c.Reported),
    *(c.Restored, c.Fence, c.TrustKeys, c.TrustMachines, c.KeptRevocations),
)


def fates(state):
    arrays = [job for job in state.jobs.values() if job.array]
    ids = [element_id(it.id, n) for it in arrays for n in parse_array(it.spec.array).indices]
    jobs = filter(None, (elements.known(state, each) for each in ids))
    return {
        job.id: (job.state, job.cancelled, job.is_finished or (job.holds, job.attempt, job.scale))
        for job in jobs
    } | {array.id: (array.state, elements.counts(state, array)) for array in arrays}


def check_against_records(seed, entries=400):
    twin, seen, doubted = State(), Counter(), set()

    def follow(site):
        apply(twin, decode_entry(site.entries[-1]))
        for array in [twin.jobs[it] for it in twin.arrays if twin.jobs[it].progress.doubt]:
            for index in array.progress.unmade:
                elements.find(twin, element_id(array.id, index))
        assert fates(site.state) == fates(twin)
        for array in map(site.state.jobs.get, doubted):
            if array and not array.progress.doubt:
                seen["dropped" if array.progress.dropped else "released"] += 1
        doubted.clear()
        doubted.update(it for it in site.state.arrays if site.state.jobs[it].progress.doubt)
        seen["cancelled in doubt"] += any(site.state.jobs[it].cancelled for it in doubted)

    site = GeneratedSite(seed, follow, COMMANDS)
    for part in range(1, 5):  # a release seldom comes by chance while every server is heard
        state = site.play(entries * part // 4).state
        site.do(c.Restored(int(site.date_s) + part))
        site.do(*(c.Cancel(array, "admin") for array in sorted(doubted)[::3]))
        site.do(*(sound_report(state, number) for number in range(len(state.servers))))
        site.do(c.TrustMachines(), *(c.Release(f"{it}_3", "admin") for it in sorted(doubted)))
        site.play(len(site.entries) + 10)
        site.do(*(c.Release(array, "admin") for array in sorted(doubted)))
    return seen


def test_holding_them_together_changes_no_fate():
    seen = sum(map(check_against_records, range(2, 30, 3)), Counter())
    assert seen.keys() == {"dropped", "released", "cancelled in doubt"}
