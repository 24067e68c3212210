"""For each kind of command, scenes that prepare a busy site and return such a command.

Each command names as many jobs and servers whatever the site's size. Its scene has the first
`FREE_RACKS` to itself.
"""

from collections.abc import Callable
from itertools import islice

from msgspec.structs import replace

from hocket.model.api import NewServer, PodSettings, PoolSettings, StopSettings
from hocket.model.bitmaps import Bitmap
from hocket.model.calendar import numbers_in
from hocket.model.calendar_api import NewReservation, ReservationChange
from hocket.model.job_control import JobUpdate
from hocket.model.messages import FAILED_CHECK, Status, TaskStatus
from hocket.model.plan import Placement, Plan
from hocket.model.planning import Start, Stop
from hocket.model.sharing import FairShareSettings
from hocket.model.tap_api import TapSwitches, TapTrial
from hocket.scheduler.core.calendar.changes import with_choice
from hocket.scheduler.core.calendar.choosing import at_once
from hocket.scheduler.core.calendar.mending import Mender
from hocket.scheduler.core.jobs import history, readings
from hocket.scheduler.core.servers.in_bulk import digest_of
from hocket.scheduler.core.state import calendar
from hocket.scheduler.core.state import commands as c
from hocket.scheduler.core.state.history_marks import READING_S, Link
from hocket.scheduler.core.state.sealing import PUBLIC_KEYS
from hocket.scheduler.history import records
from tests.scheduler.core.driver import OK, WHOLE
from tests.scheduler.growth.site import DAY_S, FREE_RACKS, RACK, Site, spec

Case = Callable[[Site], c.Command]

STOPPABLE = {"stoppable": True, "checkpoint": "/run/last"}
LENT = FREE_RACKS * RACK + 4  # a server that a borrower has


def running(site: Site, **fields) -> str:
    return site.run(spec(16, **fields), [0, RACK])


def starting(site: Site) -> str:
    site.place(job := site.submit(spec(16)), 0, RACK)
    return job


def held(site: Site) -> str:
    site.must(c.PutOnHold(job := site.submit(spec()), "alice"))
    return job


def silent(site: Site, servers: int = 1) -> tuple[c.SilentServer, ...]:
    running(site, restarts=1)
    site.do(c.Detached(0, tuple(range(servers))))
    return tuple(c.SilentServer(number, "boot", site.now_s) for number in range(servers))


def power_order(site: Site) -> tuple:
    site.must(c.OrderPowerOff(0, "boot", silent(site)[0].since_s, 0, 9, 9))
    return 0, site.state.servers[0].power_orders[0]


def reservation(site: Site, after_s: float = DAY_S, **where) -> NewReservation:
    return NewReservation("paper", site.now_s + after_s, None, 3600.0, users=("bob",), **where)


def reserved(site: Site, **where) -> str:
    site.must(c.Reserve(reservation(site, **where)))
    return "paper"


def restored(site: Site, then: c.Command) -> c.Command:
    site.epoch += 1
    site.do(c.Restored(int(site.now_s)))
    site.settle()
    return then


def heard_again(site: Site, then: c.Command) -> c.Command:
    restored(site, then)
    for number, server in enumerate(site.state.servers):
        tasks = (TaskStatus(task.job, task.attempt) for task in server.tasks)
        site.do(status(site, *tasks, server=number, replaces=server.incarnation))
    site.settle()
    return then


def status(site: Site, *tasks: TaskStatus, server: int = 0, **more) -> c.Reported:
    return c.Reported(server, 0, replace(Status("boot", "", f"host{server}", 9000, tasks), **more))


def gang(job: str, *reports: c.TaskReport) -> c.Progressed:
    steps = c.Steps(job, 1, (0, RACK), reports)
    return c.Progressed(0, Bitmap.of([0, RACK]), digest_of(["boot"] * 2), (steps,))


def decided(site: Site, decision) -> c.Decided:
    return c.Decided(site.state.ledger.generation, decision)


def start(site: Site, server: int) -> c.Decided:
    return decided(site, Start(site.submit(spec()), Placement((server,), WHOLE), Plan(), None))


def cable(site: Site):
    return site.state.ledger.cluster.topology.link(0)._replace(direction=0)


def stored(site: Site) -> c.Stored:
    link = site.state.ledger.history.head.link
    for _, content in islice(history.unstored(site.state), 5):
        link = records.after(link, content).envelope.link
    return c.Stored(link)


def given_up(site: Site) -> c.GiveUpHistory:
    site.do(command := stored(site))
    return c.GiveUpHistory(command.link.serial, Link())


def regained(site: Site) -> c.RegainHistory:
    site.must(command := given_up(site))
    return c.RegainHistory(command.last)


def gang_ended(site: Site) -> c.Progressed:
    report = c.TaskReport(TaskStatus(job := running(site), 1, OK))
    return gang(job, report, report)


def hung(site: Site) -> c.RestartHung:
    job = running(site, restarts=1, restart_if_hung=True)
    for server in 0, RACK:
        site.say(server, job, looped=True, stalled_s=9999.0)
    return c.RestartHung(job, 1)


def sick(site: Site) -> c.LeaveSickServer:
    task = TaskStatus(running(site, **STOPPABLE), 1)
    site.do(status(site, task, problem=f"{FAILED_CHECK}Xid 79", check="failed", sick=True))
    return c.LeaveSickServer(0)


def bad_link(site: Site) -> c.LeaveLinks:
    job = running(site, **STOPPABLE)
    site.do(c.LinkFound(cable(site), 1.0, 0.5))
    return c.LeaveLinks(job, 1, (cable(site),))


def overdue_stop(site: Site) -> c.CallOffStop:
    site.must(c.Requeue(job := running(site, **STOPPABLE), "alice"))
    site.do(c.Detached(0, (0,)))
    site.pass_time(120)
    return c.CallOffStop(job)


def lingering(site: Site) -> c.PartialRelease:
    site.must(c.Cancel(job := running(site), "alice"))
    site.report(0, job, OK)
    return c.PartialRelease(job, 1)


def drained(site: Site) -> c.MoveJobs:
    running(site, **STOPPABLE)
    site.must(c.Drain(0, "fan"))
    return c.MoveJobs(0)


def stuck(site: Site) -> c.AbortGang:
    job = starting(site)
    site.do(c.Detached(0, (0,)))
    return c.AbortGang(job, 1)


def stop(site: Site) -> c.Decided:
    job = running(site, **STOPPABLE)
    site.must(c.SetStops(StopSettings(min_run_s=0.0)))
    return decided(site, Stop(job, "priority"))


def broken_reservation(site: Site) -> c.MendReservation:
    name = reserved(site, count=2)
    site.must(c.Drain(min(numbers_in(calendar.named(site.state, name).servers)), "fan"))
    return at_once(Mender().search(site.state))[0]


def in_the_way(site: Site) -> c.MakeWay:
    job = running(site, borrow=True)
    site.must(c.Reserve(NewReservation("repair", site.now_s + 5, None, 60.0, maintenance=True)))
    return c.MakeWay(job, 1)


def of_bob(site: Site, command: c.Command) -> c.Command:
    site.must(c.SetMembers("vision", ("alice", "bob")))
    site.submit(spec(), user="bob")
    return command


def next_hour(site: Site) -> c.Note:
    site.wait(READING_S - site.now_s % READING_S - 100.5)
    site.pass_time(100)
    site.now_s += 1
    return c.Note("Nothing is done.")


def end_of_hour(site: Site) -> c.Note:
    site.wait(READING_S - site.now_s % READING_S - readings.AHEAD_S - 0.5)
    site.now_s += 1
    return c.Note("Nothing is done.")


def elected(site: Site) -> c.Note:
    site.epoch += 1
    return c.Note("Nothing is done.")


def full_audit_log(site: Site) -> c.Note:
    site.do(*[c.Once("operator", None, c.Note("It is done."), "root", "POST /")] * 1000)
    return c.Note("Nothing is done.")


def of_jobs() -> dict[str, Case]:
    return {
        "a job": lambda _: c.Submit("alice", "new", spec()),
        "an array": lambda _: c.Submit("alice", "new", spec(array="0-9")),
        "a dependent": lambda _: c.Submit("alice", "new", spec(dependency="afterok:1")),
        "a singleton": lambda _: c.Submit("alice", "new", spec(name="a", dependency="singleton")),
        "cancel a waiting job": lambda it: c.Cancel(it.submit(spec()), "alice"),
        "cancel a running job": lambda it: c.Cancel(running(it), "alice"),
        "cancel an array": lambda it: c.Cancel(it.submit(spec(array="0-9")), "alice"),
        "hold": lambda it: c.PutOnHold(it.submit(spec()), "alice"),
        "release": lambda it: c.Release(held(it), "alice", True),
        "a priority": lambda it: c.Update(it.submit(spec()), "alice", JobUpdate(-1)),
        "a name": lambda it: c.Update(it.submit(spec()), "alice", JobUpdate(name="b")),
        "a longer limit": lambda it: c.Update(running(it), "root", JobUpdate(), False, 60.0),
        "requeue": lambda it: c.Requeue(running(it, **STOPPABLE), "alice"),
        "a job's timing": lambda it: c.SwitchTiming(running(it), False),
        "a start": lambda it: start(it, 0),
        "a start that evicts": lambda it: start(it, LENT),
        "a stop": stop,
        "abort a gang": stuck,
        "a hung job": hung,
        "a sick server": sick,
        "a slow server": lambda it: c.LeaveSlowServer(running(it, **STOPPABLE), 1, 0, 0.5, False),
        "find a bad link": lambda it: c.LinkFound(cable(it), 1.0, 0.5),
        "leave a bad link": bad_link,
        "hash again": lambda it: c.HashAgain(running(it, **STOPPABLE), 1, 3),
        "an overdue stop": overdue_stop,
        "a lingering task": lingering,
    }


def of_servers() -> dict[str, Case]:
    return {
        "a task begins": lambda it: status(it, TaskStatus(starting(it), 1)),
        "a job ends": lambda it: status(it, TaskStatus(it.run(spec(), [0]), 1, OK)),
        "a reboot": lambda it: status(it, server=LENT, incarnation="new", replaces="boot"),
        "a return": lambda it: silent(it) and c.Attached(0, Bitmap.of([0]), digest_of(["boot"])),
        "a gang is ready": lambda it: gang(starting(it)),
        "a gang ends": gang_ended,
        "a silence": lambda _: c.Detached(0, (LENT,)),
        "a roll call": lambda _: c.RollCalled(),
        "unintelligible": lambda it: silent(it) and c.Unintelligible((0,)),
        "fence": lambda it: c.Fence(0, "boot", "off", silent(it)[0].since_s),
        "fence two": lambda it: c.FenceAll(silent(it, 2), "off"),
        "power off": lambda it: c.OrderPowerOff(0, "boot", silent(it)[0].since_s, 0, 9, 9),
        "power a rack off": lambda it: c.OrderRackOff(silent(it, RACK), 0, 99, 99, True),
        "close a power order": lambda it: c.ClosePowerOrder(*power_order(it)),
        "abandon a power order": lambda it: c.AbandonPowerOrder(*power_order(it)),
        "a failed power order": lambda it: c.PowerOffFailed(power_order(it)[0], it.now_s, "no"),
        "drain": lambda _: c.Drain(LENT, "fan"),
        "move jobs": drained,
        "add a server": lambda _: c.AddServer(NewServer("new", 1)),
        "remove a server": lambda _: c.RemoveServer(0),
        "a new pool": lambda _: c.SetPool("small", PoolSettings(4)),
        "a pool's memory": lambda _: c.SetPool("default", PoolSettings(memory_gib=512.0)),
        "pods": lambda it: c.SetPods(PodSettings((0,) * it.state.ledger.cluster.racks, 4, 400.0)),
        "a link": lambda _: c.SetLink(0, 50.0),
    }


def of_the_calendar() -> dict[str, Case]:
    return {
        "reserve by name": lambda it: c.Reserve(reservation(it, servers="server[1-2]")),
        "reserve by count": lambda it: at_once(
            with_choice(it.state, c.Reserve(reservation(it, count=2)))
        ),
        "change a reservation": lambda it: c.ChangeReservation(
            reserved(it, servers="server[1-2]"), ReservationChange(it.now_s + 2 * DAY_S)
        ),
        "unreserve": lambda it: c.Unreserve(reserved(it, servers="server[1-2]")),
        "mend a reservation": broken_reservation,
        "make way": in_the_way,
    }


def of_the_site() -> dict[str, Case]:
    return {
        "a late bootstrap": lambda it: c.Bootstrap(it.state.ledger.cluster),
        "a late piece": lambda _: c.ClusterPiece(0, 2, b"late"),
        "a restore": lambda it: c.Restored(int(it.now_s)),
        "trust keys": lambda it: heard_again(it, c.TrustKeys()),
        "trust machines": lambda it: heard_again(it, c.TrustMachines()),
        "kept revocations": lambda it: restored(it, c.KeptRevocations(0, 1, 0)),
        "unlisted": lambda it: restored(it, c.Unlisted((len(it.state.servers),))),
        "keys at hand": lambda _: c.KeysAtHand(PUBLIC_KEYS.names),
        "stored": stored,
        "announced": lambda it: c.Announced(replace(it.state.ledger.announcements, round=1)),
        "give up history": given_up,
        "regain history": regained,
        "recounted": lambda it: c.Recounted(1, it.state.ledger.history.last_uncounted, {}),
        "the site's timing": lambda _: c.SwitchTiming(None, False),
        "stops": lambda _: c.SetStops(StopSettings(False)),
        "the tap": lambda _: c.SwitchTap(TapSwitches(False)),
        "a trial": lambda _: c.RecordTapTrial(TapTrial("gloo", ()), "root"),
        "flows": lambda _: c.SetMaxFlows(4),
        "the delay": lambda _: c.SetMaxDelay(60.0),
        "fair share": lambda _: c.SetFairShare(FairShareSettings(False)),
        "shares": lambda _: c.SetShares("vision", 3),
        "a quota": lambda _: c.SetQuota("vision", 8),
        "a borrow limit": lambda _: c.SetBorrowLimit("vision", 8),
        "a loan's qos": lambda _: c.SetLoanQos(("scavenger",)),
        "a priority limit": lambda _: c.SetPriorityLimit("vision", 5),
        "first members": lambda _: c.SetMembers("vision", ("alice",)),
        "a member leaves": lambda it: of_bob(it, c.SetMembers("vision", ("alice",))),
        "revoke": lambda it: of_bob(it, c.Revoke({"user-bob": int(1000 * it.now_s)})),
        "hand over": lambda _: c.HandOver(1),
        "once": lambda _: c.Once("operator", b"call", c.SetShares("vision", 3), "root", "PUT /"),
        "a note": lambda _: c.Note("Nothing is done."),
        "the first entry of an hour": next_hour,
        "an entry towards the end of an hour": end_of_hour,
        "the first entry of a leader": elected,
        "the entry after many audited changes": full_audit_log,
    }


CASES = of_jobs() | of_servers() | of_the_calendar() | of_the_site()
