"""For each command, how often it is sent and how to make its arguments for a site as it is."""

from contextlib import suppress
from operator import attrgetter

from msgspec.structs import replace

from hocket.model.api import STATES_NAMED, NewServer, PodSettings, PoolSettings, StopSettings
from hocket.model.arrays import element_id
from hocket.model.bitmaps import Bitmap
from hocket.model.calendar_api import NewReservation, ReservationChange
from hocket.model.job_control import JobUpdate
from hocket.model.messages import (
    FAILED_CHECK,
    NOT_CHECKED_YET,
    RELEASED_ATTEMPTS,
    Exit,
    Gap,
    Status,
    TaskStatus,
)
from hocket.model.planning import Stop
from hocket.model.resources import Machine
from hocket.model.sharing import FairShareSettings
from hocket.model.spec import LONGEST_LIMIT_S, JobSpec
from hocket.model.tap_api import TapSwitches, TapTrial
from hocket.scheduler.core.jobs import history
from hocket.scheduler.core.servers.in_bulk import digest_of
from hocket.scheduler.core.servers.presence import desired
from hocket.scheduler.core.state import commands as c
from hocket.scheduler.core.state.history_marks import Link
from hocket.scheduler.core.state.sealing import PUBLIC_KEYS
from hocket.scheduler.core.state.tickets import Ticket
from hocket.scheduler.history import records
from tests.scheduler.core.driver import OK, check_in, dated_key
from tests.scheduler.core.test_outcome import EXITS
from tests.scheduler.generated.decisions import random_decision
from tests.scheduler.generated.specs import login_of, random_spec
from tests.scheduler.simulation.features.sets import as_a_part

USERS, TENANTS, ENTRIES = ("alice", "bob"), ("default", "vision"), ("first", "second", "third")
TOLD = Exit("exited", 143, cut_short="told")
SAVED = Exit("exited", 0, save="in_time", checkpoint_changed=True)

ENDS = [
    *(None, None, None, None, OK, OK, OK),
    *(Exit("exited", 3, rank=1, failed_s=at_s) for at_s in (1.0, 2.0)),
    Exit("exited", 137, out_of_memory_gib=4.0),
    Exit("exited", 0, requeue=True),
    Exit("exited", 0, requeue=True, save="in_time"),
    *(Exit(cause) for cause in ("time_limit", "lost", "unstarted", "spawn_failed")),
    *(Exit("exited", 0, save="in_time", checkpoint_changed=did) for did in (False, True)),
    Exit("exited", 1, save="failed"),
    Exit("time_limit", 0, save="in_time", checkpoint_changed=True),
    Exit("time_limit", 137, save="too_late"),
]
_ID = attrgetter("id")
BOOST = 5  # for the commands of a chosen feature


class Makers:
    """A maker raises `IndexError` if the site has nothing to apply its command to."""

    def __init__(self, site, random, features, only=()):
        self._site, self._random, self._one = site, random, lambda *some: random.choice(some)
        self.table = self._of_jobs() | self._of_servers() | self._of_the_site()
        self._often = {field for feature in features for field in feature.fields}
        self._weights = {kind: self.table[kind][0] for kind in only or self.table}
        for kind in self._weights.keys() & {it for each in features for it in each.commands}:
            self._weights[kind] *= BOOST

    def command(self):
        while not (
            made := self.some(*self._random.choices([*self._weights], self._weights.values()))
        ):
            pass
        return made[0]

    def some(self, *kinds):
        """One of each kind that has something to apply to."""
        made = []
        for kind in kinds:
            with suppress(IndexError):
                made.append(kind(*self.table[kind][1]()))
        return made

    @property
    def _state(self):
        return self._site.state

    def _of_jobs(self):
        one, job, attempt = self._one, self._job, self._attempt
        return {
            c.Submit: (220, self._submission),
            c.Cancel: (
                30,
                lambda: (job(), "admin", one(None, None, *sorted(STATES_NAMED, key=str))),
            ),
            c.PutOnHold: (10, lambda: (job(), one("admin", *USERS))),
            c.Release: (
                80,
                lambda: (
                    job("held"),
                    one(*USERS),
                    one(False, False, True),
                    None,
                    one(None, None, None, 8),
                ),
            ),
            c.Update: (
                30,
                lambda: (job(), "admin", self._update(), False, one(*[None] * 5, -60.0)),
            ),
            c.Requeue: (20, lambda: (job(), "admin")),
            c.Once: (
                5,
                lambda: (
                    "user",
                    (call := one(b"a", b"b", b"c", None)),
                    c.Requeue(job(), "bob"),
                    "bob",
                    "POST /" * (call != b"a"),
                ),
            ),
            c.Note: (1, lambda: ("Something is done.",)),
            c.SwitchTiming: (2, lambda: (one(None, job()), one(False, True))),
            c.Decided: (10 if self._site.leads else 200, self._decision),
            c.AbortGang: (10, lambda: (*attempt(), one(None, self._server()))),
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
            c.Attached: (15, self._return),
            c.Progressed: (55, self._progress),
            c.Detached: (15, lambda: (0, one((server(),), (server(),), (0, 1, 2)))),
            c.RollCalled: (2, tuple),
            c.Unintelligible: (1, lambda: ((server(),),)),
            c.Fence: (40, lambda: (*(it := silence())[:2], "off", it[2])),
            c.FenceAll: (10, lambda: ((c.SilentServer(*silence()),), "off")),
            c.OrderPowerOff: (20, lambda: (*silence(), 0, 2, 99, one("silent", "off", "stalled"))),
            c.OrderRackOff: (5, lambda: (self._rack(), 0, 3, 99, one(False, True))),
            c.ClosePowerOrder: (80, order),
            c.AbandonPowerOrder: (10, order),
            c.PowerOffFailed: (10, lambda: (*silence()[::2], "no answer")),
            c.LeaveSickServer: (5, lambda: (server(),)),
            c.Drain: (10, lambda: (one(0, 3), one(None, None, "fan"))),
            c.MoveJobs: (5, lambda: (one(0, 3),)),
            c.AddServer: (2, lambda: (self._new_server(),)),
            c.RemoveServer: (2, lambda: (len(self._state.servers) - 1,)),
        }

    def _of_the_site(self):
        one, ledger = self._one, lambda: self._state.ledger
        return {
            c.Bootstrap: (1, lambda: (ledger().cluster,)),
            c.ClusterPiece: (1, lambda: (0, 2, b"late")),
            c.Restored: (0.7, lambda: (int(self._site.date_s), one(False, True))),
            c.TrustKeys: (10, tuple),
            c.KeysAtHand: (1, lambda: (one(*[PUBLIC_KEYS.names] * 3, ("another",)),)),
            c.TrustMachines: (3, tuple),
            c.KeptRevocations: (1, lambda: (0, 1, 0)),
            c.Unlisted: (0.3, lambda: ((len(self._state.servers),),)),
            c.Stored: (15, self._stored),
            c.Announced: (1, self._announced),
            c.GiveUpHistory: (0.3, lambda: (ledger().history.days[0].link.serial, Link())),
            c.RegainHistory: (0.3, lambda: (max(ledger().history.holes, default=0),)),
            c.Recounted: (0.3, lambda: (1, ledger().history.last_uncounted, {})),
            c.Revoke: (
                0.5,
                lambda: ({one("user-bob", "operator-bob"): int(self._site.date_s * 1000)},),
            ),
            c.HandOver: (1, lambda: (1,)),
            c.LinkFound: (1, lambda: (self._cable(), one(1.0, 100.0), one(0.0, 0.5))),
            c.SetLink: (2, lambda: (self._link(), one(None, None, 0.0, 50.0))),
            c.SetPods: (1, lambda: (PodSettings(self._pods(), one(1, 4), one(50.0, 400.0)),)),
            c.SetPool: (2, self._pool),
            c.SetQuota: (3, lambda: (one(*TENANTS), one(None, None, 16, 32))),
            c.SetBorrowLimit: (1, lambda: (one(*TENANTS), one(None, None, 0, 16))),
            c.SetLoanQos: (0.3, lambda: (one((), ("scavenger",)),)),
            c.SetPriorityLimit: (1, lambda: (one(*TENANTS), one(0, 1000))),
            c.SetMembers: (1, lambda: ("vision", one((), USERS))),
            c.SetShares: (1, lambda: (one(*TENANTS), one(None, 1, 1000))),
            c.SetFairShare: (1, lambda: (FairShareSettings(one(False, True), one(None, 60.0)),)),
            c.SetStops: (2, lambda: (StopSettings(one(True, True, False), one(None, 0.0)),)),
            c.SwitchTap: (
                1,
                lambda: (TapSwitches(one(None, True, False), one(None, True, False)),),
            ),
            c.RecordTapTrial: (
                2,
                lambda: (TapTrial(one("2.28.9", "gloo"), one((), (), ("no",))), "root"),
            ),
            c.SetMaxFlows: (1, lambda: (one(1, 4),)),
            c.SetMaxDelay: (1, lambda: (one(0.0, 60.0, 86_400.0),)),
            c.Reserve: (8, self._reservation),
            c.ChangeReservation: (4, lambda: (one(*ENTRIES), ReservationChange(self._ahead_s()))),
            c.Unreserve: (5, lambda: (one(*ENTRIES),)),
            c.MendReservation: (2, lambda: (one(*ENTRIES),)),
        }

    def _submission(self):
        """As an operator or a user, whose credentials may be older than a revocation."""
        one, key, spec = self._one, self._key(), random_spec(self._random, self._often)
        if spec.dependency and spec.dependency != "singleton" and one(False, True, True):
            after = one("afterok", "afternotok", "afterany")
            spec = replace(spec, dependency=f"{after}:{self._job()}:{self._recent()}")
        issued_ms = one(None, 0, *[int(self._site.date_s * 1000)] * 4)
        spec = replace(spec, login_env=login_of(key))
        spec, *others = self._parts(spec) if spec.part and one(False, *[True] * 9) else [spec]
        limited = one(False, False, True)
        return one(*USERS), key, spec, limited, "", issued_ms, None, c.Recalled(), tuple(others)

    def _parts(self, first):
        drawn = (random_spec(self._random, self._often) for _ in range(first.part.count - 1))
        for index, spec in enumerate([first, *drawn]):
            spec = replace(
                spec,
                accelerators=min(spec.accelerators, 16),
                min_accelerators=None,
                size_step=None,
                resizable=False,
            )
            spec = replace(as_a_part(spec, first, index), part=replace(first.part, index=index))
            yield spec.without_secrets() if index else spec

    def _decision(self):
        """Beside a planner that leads, only stops, as it learns of those from the log."""
        is_stop = self._site.leads or self._random.random() < 0.1
        stop = Stop(self._job(), self._one("priority", "placement"))
        decision = stop if is_stop else random_decision(self._state, self._random)
        return self._state.ledger.generation, decision

    def _recent(self):
        """A job or an array, or an element that may have no record, or not exist."""
        job = self._one(*[name for name in self._state.jobs if "_" not in name][-6:])
        return self._one(job, job, element_id(job, self._random.randrange(6)))

    def _key(self):
        now_s, number = self._site.date_s, self._random.randrange(999)
        return self._one(f"key{number}", dated_key(now_s + self._one(-99, 0, 0, 600, 10**6)))

    def _job(self, state=None):
        if self._random.random() < 0.1:
            return self._recent()
        jobs = self._state.by_state[state] if state else self._state.jobs
        return self._one(*sorted(name for name, job in jobs.items() if not job.is_finished))

    def _attempt(self):
        return self._one(*sorted((job.id, job.attempt) for job in self._state.placed()))

    def _update(self):
        limits = [JobUpdate(time_limit_s=each) for each in (10.0, 3600.0, 1e7, LONGEST_LIMIT_S)]
        return self._one(
            JobUpdate(name="x"),
            JobUpdate(self._one(-1, 0, 5)),
            JobUpdate(trainer=self._one("a.py", "b.py")),
            *limits,
        )

    def _server(self):
        return self._random.randrange(len(self._state.servers))

    def _cable(self):
        return self._state.ledger.cluster.topology.link(self._link())._replace(direction=0)

    def _link(self):
        return self._one(0, self._random.randrange(len(self._state.ledger.cluster.link_gbps)))

    def _pods(self):
        pods = self._one(1, 2)
        return tuple(rack % pods for rack in range(self._state.ledger.cluster.racks))

    def _pool(self):
        one, first = self._one, self._state.ledger.cluster.pools[0].name
        small = PoolSettings(one(0, 4), memory_gib=one(None, 64.0))
        return one(("small", small), (first, PoolSettings(memory_gib=one(80.0, 512.0))))

    def _new_server(self):
        """Perhaps in a new rack, or a new pod, or under the name of one that was removed."""
        one, cluster = self._one, self._state.ledger.cluster
        name, rack = one("x", "y", f"new{cluster.servers}"), one(1, 1, cluster.racks)
        pod = one(0, cluster.topology.pods) if rack == cluster.racks and cluster.pod_of else None
        return NewServer(name, rack, None, one(None, "small"), pod)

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
        whose["ends_allocation"] = name == ENTRIES[-1] and "count" not in where
        return (NewReservation(name, self._ahead_s(), None, one(60.0, 900.0), **where, **whose),)

    def _stored(self):
        link = self._state.ledger.history.head.link
        for _, content in history.unstored(self._state):
            link = records.after(link, content).envelope.link
        return (link,)

    def _announced(self):
        now = self._state.ledger.announcements
        return (replace(now, round=now.round + 1, on=True),)

    def _report(self):
        one, number = self._one, self._server()
        server, launches = self._state.servers[number], desired(self._state, number).launches
        waiting = [it for it in launches if it.standby and self._random.random() < 0.97]
        ready = tuple(TaskStatus(it.job, it.attempt) for it in waiting)
        tasks = tuple(self._task(it) for it in launches if it.stop or it not in waiting)
        more = self._after_a_restore(server, tasks) if server.unheard else {}
        problem = one(*[""] * 40, "disk full", NOT_CHECKED_YET, f"{FAILED_CHECK}Xid 79")
        refused = one(None, *((it.job, it.attempt) for it in launches))
        hook = f"the prolog of job {refused[0]} failed" if refused else "the epilog of a job failed"
        problem = one(*[problem] * 60, hook)
        boot = one(*[server.incarnation or "boot"] * 40, f"boot{self._random.randrange(99)}")
        status = Status(
            "boot" if server.unheard or server.fenced or server.removed else boot,
            server.incarnation,
            f"host{number}",
            9000,
            one(*[tasks] * 30, ()),
            problem=problem,
            check=check_in(problem),
            sick=bool(problem) and one(False, True),
            incomplete=bool(problem) and one(False, False, False, True),
            machine=Machine(64, one(*[512.0] * 30, 256.0, 256.0, 16.0)),
            ready=ready,
            refused=refused if problem == hook else None,
        )
        return number, 0, replace(status, **more), {}, 1, self._tickets(number, more)

    def _agents(self, numbers):
        """Now and then one that has since been replaced."""
        incarnations = [self._state.servers[number].incarnation for number in numbers]
        return digest_of(self._one(*[incarnations] * 9, ["dead", *incarnations[1:]]))

    def _some_of(self, numbers):
        return sorted({self._one(*numbers) for _ in range(self._one(1, 3, 9))})

    def _return(self):
        """No agent has the incarnation of a server that is fenced or yet to register."""
        servers = self._state.servers
        names = enumerate(server.incarnation for server in servers)
        numbers = self._some_of([n for n, name in names if name and not name.startswith("void ")])
        tasks = [(n, it) for n in numbers for it in servers[n].tasks]
        runs = tuple(
            c.Run(number, it.job, it.attempt, self._one(0.0, 30.0, 1e6))
            for number, it in tasks
            if self._state.row_of(it).started
        )
        return 0, Bitmap.of(numbers), self._agents(numbers), runs

    def _progress(self):
        """A gang's steps, and now and then those of other jobs too."""
        placed = sorted(self._state.placed(), key=_ID)
        jobs = [self._one(*[it for it in placed if it.latest.width > 1] or placed)]
        jobs += (self._one(*placed) for _ in range(self._one(0, 0, 1, 3)))
        steps = tuple(map(self._steps, jobs))
        numbers = sorted({number for each in steps for number in each.servers})
        return self._one(*[0] * 9, 1), Bitmap.of(numbers), self._agents(numbers), steps

    def _steps(self, job):
        numbers = tuple(self._some_of(job.placement.servers))
        if self._one(*[True] * 3, *[False] * 8):
            return c.Steps(job.id, job.attempt, numbers)
        launches = ((n, it) for n in numbers for it in desired(self._state, n).launches)
        own = {number: self._task(it) for number, it in launches if it.job == job.id}
        told = (own.get(number, TaskStatus(job.id, job.attempt, OK)) for number in numbers)
        reports = tuple(c.TaskReport(it, self._one(0.0, 5.0)) for it in told)
        return c.Steps(job.id, job.attempt, numbers, reports)

    def _tickets(self, number, told):
        """Of jobs that the backup lacks. The others' tasks have none."""
        width = self._state.ledger.cluster.pool_of(number).accelerators_per_server
        found = []
        for task in (it for it in told.get("tasks", ()) if it.job.startswith("999")):
            spec = JobSpec(("found",), width, array="0-1" if "_" in task.job else None)
            names, date_s = (task.job, task.attempt, number, "alice", task.job), self._site.date_s
            found.append(Ticket(*names, spec, date_s, date_s, (number,), tuple(range(width))))
        return tuple(found)

    def _after_a_restore(self, server, tasks):
        job = server.orphans[0] if server.orphans else self._one("9999", "9998_1", self._job())
        forgotten = {"tasks": (TaskStatus(job, 7, self._one(None, None, OK, TOLD), ran_s=0.0),)}
        ended = tuple(replace(task, exit=self._one(OK, SAVED), ran_s=1.0) for task in tasks)
        released = (TaskStatus(job, RELEASED_ATTEMPTS + 1),)
        others = {"tasks": ()}, {"tasks": (), "ended": ended}, {"released": released}
        return self._one({}, {}, forgotten, forgotten, *others)

    def _witnessed(self, end):
        """Now and then with what its server saw of the hardware."""
        one, at_s = self._one, end.failed_s
        gap = Gap(one(None, 0, 1), max(0.0, at_s - 2), at_s + 1)
        own = Gap(None, gap.since_s, gap.until_s)
        sighting = {"last_seen": ((1, at_s),), "began_s": at_s / 2}
        seen = {"gaps": (gap,)}, {"pause": own}, {"losses": own}, sighting
        return replace(end, **one({}, {}, {}, {"also_failed": (3,)}, {"quiet_s": 1.0}, *seen))

    def _task(self, launch):
        one, obedient = self._one, SAVED if launch.save else TOLD if launch.stop else None
        return TaskStatus(
            launch.job,
            launch.attempt,
            one(*[obedient] * 5, one(*ENDS), one(*ENDS), self._witnessed(one(*EXITS))),
            stalled_s=one(*[0.0] * 9, 99.0),
            looped=one(False, True),
            held=launch.must_end or self._random.random() < 0.02,
            objection=one(None, None, "", "", "", "no trainer; name one"),
            warning=one(*[None] * 6, "", "no launcher ran; check it"),
            limit_version=one(0, launch.limit_version),
            success=one(*[None] * 30, OK),
            answered_stop=one(*[launch.proposed_stop] * 4, max(0, launch.proposed_stop - 1)),
            declined=one("", "", "", "no trainer; name one") if launch.proposed_stop else "",
        )
