"""For each command, how often it is sent and how to make its arguments for a site as it is."""

from msgspec.structs import replace

from hocket.model import topology
from hocket.model.api import NewServer, PodSettings, PoolSettings, StopSettings
from hocket.model.calendar_api import NewReservation, ReservationChange
from hocket.model.job_control import JobUpdate
from hocket.model.messages import (
    FAILED_CHECK,
    NOT_CHECKED_YET,
    RELEASED_ATTEMPTS,
    Exit,
    Holding,
    Meeting,
    Status,
    TaskStatus,
)
from hocket.model.planning import Stop
from hocket.model.resources import Machine
from hocket.model.sharing import FairShareSettings
from hocket.model.spec import LONGEST_LIMIT_S
from hocket.scheduler.core.jobs import history
from hocket.scheduler.core.servers.presence import desired
from hocket.scheduler.core.state import commands as c
from hocket.scheduler.core.state.history_marks import Link
from hocket.scheduler.history import records
from tests.scheduler.core.driver import OK, check_in, dated_key
from tests.scheduler.generated.specs import random_spec
from tests.scheduler.stored_logs import ENDS

USERS, TENANTS, ENTRIES = ("alice", "bob"), ("default", "vision"), ("first", "second", "third")
TOLD = Exit("exited", 143, cut_short="told")
SAVED = Exit("exited", 0, save="in_time", checkpoint_changed=True)


class Makers:
    """A maker raises `IndexError` if the site has nothing to apply its command to."""

    def __init__(self, site, random):
        self._site, self._random, self._one = site, random, lambda *some: random.choice(some)
        self.table = self._of_jobs() | self._of_servers() | self._of_the_site()

    def command(self):
        while True:
            (kind,) = self._random.choices([*self.table], [n for n, _ in self.table.values()])
            try:
                return kind(*self.table[kind][1]())
            except IndexError:
                continue

    @property
    def _state(self):
        return self._site.state

    def _of_jobs(self):
        one, job, attempt = self._one, self._job, self._attempt
        return {
            c.Submit: (
                120,
                lambda: (one(*USERS), self._key(), random_spec(self._random), *self._issued()),
            ),
            c.Cancel: (30, lambda: (job(), "admin", one(None, None, None, "pending", "running"))),
            c.PutOnHold: (5, lambda: (job(), "admin")),
            c.Release: (40, lambda: (job("held"), "alice", one(False, True), None, one(None, 8))),
            c.Update: (
                30,
                lambda: (job(), "admin", self._update(), False, one(*[None] * 5, -60.0)),
            ),
            c.Requeue: (10, lambda: (job(), "admin")),
            c.Once: (5, lambda: ("user", one(b"a", b"b", b"c"), c.Requeue(job(), "bob"), "bob")),
            c.SwitchTiming: (2, lambda: (one(None, job()), one(False, True))),
            c.Decided: (10, lambda: (self._state.ledger.generation, Stop(job(), "priority", None))),
            c.AbortGang: (10, attempt),
            c.RestartHung: (5, attempt),
            c.PartialRelease: (5, attempt),
            c.MakeWay: (10, attempt),
            c.CallOffStop: (5, lambda: (job(),)),
            c.LeaveSlowServer: (4, lambda: (*attempt(), 0, 0.5, one(False, True))),
            c.LeaveLinks: (3, lambda: (*attempt(), (self._cable(),))),
            c.HashAgain: (3, lambda: (*attempt(), 3)),
        }

    def _of_servers(self):
        one, server, silence, order = self._one, self._server, self._silence, self._order
        return {
            c.Reported: (800, self._report),
            c.Detached: (15, lambda: (0, one((server(),), (server(),), (0, 1, 2)))),
            c.Unintelligible: (1, lambda: ((server(),),)),
            c.Fence: (40, lambda: (*(it := silence())[:2], "off", it[2])),
            c.FenceAll: (10, lambda: ((c.SilentServer(*silence()),), "off")),
            c.OrderPowerOff: (20, lambda: (*silence(), 0, 2, 99, one("silent", "off", "stalled"))),
            c.OrderRackOff: (5, lambda: (self._rack(), 0, 3, 99, one(False, True))),
            c.ClosePowerOrder: (40, order),
            c.AbandonPowerOrder: (10, order),
            c.PowerOffFailed: (10, lambda: (*silence()[::2], "no answer")),
            c.LeaveSickServer: (5, lambda: (server(),)),
            c.Drain: (10, lambda: (one(0, 3), one(None, None, "fan"))),
            c.MoveJobs: (5, lambda: (one(0, 3),)),
            c.AddServer: (2, lambda: (NewServer(one("x", "y"), 1, pool=one(None, "small")),)),
            c.RemoveServer: (2, lambda: (len(self._state.servers) - 1,)),
        }

    def _of_the_site(self):
        one, ledger = self._one, lambda: self._state.ledger
        return {
            c.Bootstrap: (1, lambda: (ledger().cluster,)),
            c.ClusterPiece: (1, lambda: (0, 2, b"late")),
            c.Restored: (2, lambda: (int(self._site.date_s), one(False, True))),
            c.TrustKeys: (3, tuple),
            c.TrustMachines: (3, tuple),
            c.KeptRevocations: (1, lambda: (0, 1, 0)),
            c.Unlisted: (0.3, lambda: ((len(self._state.servers),),)),
            c.Stored: (15, self._stored),
            c.Announced: (1, self._announced),
            c.GiveUpHistory: (0.3, lambda: (ledger().history.days[0].link.serial, Link())),
            c.RegainHistory: (0.3, lambda: (max(ledger().history.holes, default=0),)),
            c.Recounted: (0.3, lambda: (1, ledger().history.last_uncounted, {})),
            c.Revoke: (0.5, lambda: ({"user-bob": int(self._site.date_s * 1000)},)),
            c.HandOver: (1, lambda: (1,)),
            c.LinkFound: (1, lambda: (self._cable(), one(1.0, 100.0), one(0.0, 0.5))),
            c.SetLink: (2, lambda: (0, one(None, None, 0.0, 50.0))),
            c.SetPods: (1, lambda: (PodSettings(one((0, 0), (0, 1)), 1, 400.0),)),
            c.SetPool: (2, lambda: ("small", PoolSettings(one(0, 4), memory_gib=one(None, 64.0)))),
            c.SetQuota: (3, lambda: (one(*TENANTS), one(None, None, 16, 32))),
            c.SetPriorityLimit: (1, lambda: (one(*TENANTS), one(0, 1000))),
            c.SetMembers: (1, lambda: ("vision", one((), USERS))),
            c.SetShares: (1, lambda: (one(*TENANTS), one(None, 1, 1000))),
            c.SetFairShare: (1, lambda: (FairShareSettings(one(False, True), one(None, 60.0)),)),
            c.SetStops: (2, lambda: (StopSettings(one(True, True, False), one(None, 0.0)),)),
            c.SetMaxFlows: (1, lambda: (one(1, 4),)),
            c.SetMaxDelay: (1, lambda: (one(0.0, 60.0, 86_400.0),)),
            c.Reserve: (8, self._reservation),
            c.ChangeReservation: (4, lambda: (one(*ENTRIES), ReservationChange(self._ahead_s()))),
            c.Unreserve: (5, lambda: (one(*ENTRIES),)),
            c.MendReservation: (2, lambda: (one(*ENTRIES),)),
        }

    def _issued(self):
        """As an operator, or as a user whose credentials no revocation has reached yet."""
        return self._one(False, False, True), "", int(self._site.date_s * 1000)

    def _key(self):
        now_s, number = self._site.date_s, self._random.randrange(999)
        return self._one(f"key{number}", dated_key(now_s + self._one(-99, 0, 0, 600, 10**6)))

    def _job(self, state=None):
        jobs = self._state.by_state[state] if state else self._state.jobs
        return self._one(*sorted(name for name, job in jobs.items() if not job.is_finished))

    def _attempt(self):
        return self._one(*sorted((job.id, job.attempt) for job in self._state.placed()))

    def _update(self):
        limits = [JobUpdate(time_limit_s=each) for each in (10.0, 3600.0, 1e7, LONGEST_LIMIT_S)]
        return self._one(JobUpdate(name="x"), JobUpdate(5), JobUpdate(trainer="a.py"), *limits)

    def _server(self):
        return self._random.randrange(len(self._state.servers))

    def _cable(self):
        return topology.Link(self._one(0, 1), 0, 0)

    def _silence(self, number=None):
        number = self._one(*sorted(self._state.silent)) if number is None else number
        server = self._state.servers[number]
        return number, server.incarnation, server.silent_since_s

    def _rack(self):
        return tuple(c.SilentServer(*self._silence(number)) for number in range(3))

    def _order(self):
        number = self._one(*sorted(self._state.with_power_orders))
        return number, self._state.servers[number].power_orders[0]

    def _ahead_s(self):
        return self._site.date_s + self._one(0, 60, 700, 3000, 200_000)

    def _reservation(self):
        one, name = self._one, self._one(*ENTRIES)
        where = one({"servers": "server[1-2]"}, {"servers": "server4"}, {"count": 2}, {"pod": 0})
        whose = one({"maintenance": True}, {"users": USERS})
        return (NewReservation(name, self._ahead_s(), None, one(60.0, 900.0), **where, **whose),)

    def _stored(self):
        link = self._state.ledger.history.head.link
        for _, content in history.unstored(self._state):
            record = records.after(link, content)
            link = record.envelope.link
            self._site.records.append(record.sealed)
        return (link,)

    def _announced(self):
        now = self._state.ledger.announcements
        return (replace(now, round=now.round + 1, on=True),)

    def _report(self):
        one, number = self._one, self._server()
        server, launches = self._state.servers[number], desired(self._state, number).launches
        ready = tuple(TaskStatus(it.job, it.attempt) for it in launches if it.standby)
        tasks = tuple(self._task(it) for it in launches if it.stop or not it.standby)
        more = self._after_a_restore(server, tasks) if server.restored else {}
        problem = one(*[""] * 40, "disk full", NOT_CHECKED_YET, f"{FAILED_CHECK}Xid 79")
        boot = one(*[server.incarnation or "boot"] * 40, f"boot{self._random.randrange(99)}")
        status = Status(
            "boot" if server.restored or server.fenced or server.removed else boot,
            server.incarnation,
            f"host{number}",
            9000,
            one(*[tasks] * 30, ()),
            problem=problem,
            check=check_in(problem),
            sick=bool(problem) and one(False, True),
            incomplete=bool(problem) and one(False, False, False, True),
            machine=Machine(64, one(*[512.0] * 30, 256.0)),
            ready=ready,
        )
        return number, 0, replace(status, **more), {}, 1

    def _after_a_restore(self, server, tasks):
        job = server.orphans[0] if server.orphans else self._one("999", self._job())
        meeting = self._one(None, Meeting(0, 9300), Meeting(0, 9300, follows=True))
        holding = Holding(job, self._one(*TENANTS), "alice", 8)
        forgotten = {"tasks": (TaskStatus(job, 7),), "holdings": (holding,), "meeting": meeting}
        ended = tuple(replace(task, exit=self._one(OK, SAVED), ran_s=1.0) for task in tasks)
        released = (TaskStatus(job, RELEASED_ATTEMPTS + 1),)
        others = {"tasks": ()}, {"tasks": (), "finished": ended}, {"released": released}
        return self._one({}, {}, forgotten, forgotten, *others)

    def _task(self, launch):
        one, obedient = self._one, SAVED if launch.save else TOLD if launch.stop else None
        return TaskStatus(
            launch.job,
            launch.attempt,
            one(obedient, obedient, obedient, one(*ENDS)),
            stalled_s=one(*[0.0] * 9, 99.0),
            looped=one(False, True),
            held=launch.must_end,
            objection=one(None, None, "", "", "", "no trainer; name one"),
            warning=one(*[None] * 6, "", "no launcher ran; check it"),
            limit_version=one(0, launch.limit_version),
            success=one(*[None] * 30, OK),
            answered_stop=launch.proposed_stop,
            declined=one("", "", "", "no trainer; name one") if launch.proposed_stop else "",
        )
