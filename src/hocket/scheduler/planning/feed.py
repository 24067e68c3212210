"""Keeps one planner up to date with the state, whether it leads or follows.

An entry's `Changes` name the records that it replaced. The feed remembers what each was when the
planner last heard, and tells it those whose view now differs. To a new planner every record is a
change. So no handler has to think of the planner, and the cost follows what has changed.
"""

from collections import defaultdict
from collections.abc import Callable, Container, Iterable, Iterator, Mapping
from copy import copy
from itertools import chain
from operator import attrgetter
from typing import TypeVar

from msgspec.structs import replace

from hocket.model.arrays import id_order
from hocket.model.calendar import Reservation
from hocket.model.cluster import Cluster
from hocket.model.plan import Placement
from hocket.model.planning import (
    Decision,
    Fact,
    JobView,
    RecipeLearned,
    ServerView,
    SiteView,
    Start,
)
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.ledger import Ledger
from hocket.scheduler.core.state.recipes import remembered
from hocket.scheduler.core.state.server import Server
from hocket.scheduler.core.state.state import Changes, State
from hocket.scheduler.planning import views

_Recipe = tuple[str, str]  # a user's
_JobChange = tuple[str, Job | None, Job | None]  # a job's record as it was told, and as it is
_ServerChange = tuple[int, Server | None, Server]

Key = TypeVar("Key")
Old = TypeVar("Old")
New = TypeVar("New")

SERVERS_A_VIEW = 16_000

_UNTOLD_SERVER = ServerView(())
_NO_NEWS = SiteView()


class Feed:
    """For a planner that was just made for the state's cluster, until the generation rises."""

    def __init__(self, state: State) -> None:
        queued = sorted(state.by_state["queued"], key=id_order)
        placed = map(attrgetter("id"), state.placed())
        self._jobs: dict[str, Job | None] = dict.fromkeys(chain(placed, queued))
        self._servers: dict[int, Server | None] = dict.fromkeys(range(len(state.servers)))
        self._recipes = remembered(state)
        self._site = _ToldSite(state.ledger)
        # Whether a job is stoppable also depends on how others of its recipe have saved.
        self._stoppable = defaultdict[_Recipe, dict[str, None]](dict)
        self._recipe_of: dict[str, _Recipe] = {}  # by each of those
        self._rejudged: dict[_Recipe, None] = {}
        self._stops = state.ledger.stops  # and on whether stops are on
        self._decided: list[str] = []
        self.is_behind = True  # there may be something to take

    def note(self, changes: Changes) -> None:
        for name, job in changes.replaced.items():
            self._jobs.setdefault(name, job)
        for number, server in changes.replaced_servers.items():
            self._servers.setdefault(number, server)
        self._recipes += changes.recipes
        self._rejudged.update(dict.fromkeys(changes.saves))
        self.is_behind = True

    def decided(self, decisions: Iterable[Decision]) -> None:
        """The next `take` confirms or undoes these, so it must come after they are applied."""
        for each in decisions:
            self._decided += () if isinstance(each, RecipeLearned) else (each.job,)
            self._decided += (it.job for it in each.others) if isinstance(each, Start) else ()
        self.is_behind |= bool(self._decided)

    def take(self, state: State) -> Iterator[Fact | None]:
        """The news as of this call. It may be read at leisure, but to its end before the next.

        None marks work that gave no fact.
        """
        rejudged = self._rejudged if state.ledger.stops == self._stops else self._stoppable
        self._stops = state.ledger.stops
        alike = (self._stoppable.get(recipe, ()) for recipe in rejudged)
        doubted = dict.fromkeys(chain(self._decided, *alike))
        told = {name: state.jobs.get(name) for name in doubted} | self._jobs
        jobs = _with_present(told, state.jobs.get)
        servers = _with_present(self._servers, state.servers.__getitem__)
        site, recipes = self._site.take(state), self._recipes
        self._jobs, self._servers, self._recipes, self._rejudged, self._decided = {}, {}, [], {}, []
        self.is_behind = False
        job_views = self._job_views(jobs, doubted, copy(state.ledger)) if jobs else ()
        return chain([site] * (site != _NO_NEWS), recipes, _server_views(servers), job_views)

    def take_over(self, state: State) -> Iterator[Fact | None]:
        """As `take`, for a planner that is about to decide for the first time."""
        overdue = views.stale_plans(state)
        return chain(self.take(state), [overdue] * (overdue != _NO_NEWS))

    def _job_views(
        self, jobs: list[_JobChange], doubted: Container[str], ledger: Ledger
    ) -> Iterator[JobView | None]:
        """New attempts go last, so that no slot is ever held twice.

        The `doubted` jobs are told even if their records have not changed.
        """
        started: list[tuple[str, Job]] = []
        for name, old, new in jobs:
            if old is None and new and new.is_placed:  # as most of a briefing is
                started.append((name, new))
                continue
            had = _holding(old)
            if new and _holding(new) not in (None, had):
                started.append((name, new))
                yield JobView(name) if had else None
                continue
            self._index(name, new)
            view = views.job_view(name, new, ledger)
            if new and _has_ended(old, new):
                yield replace(view, ended=views.end_of(new, ledger.uptime_s))
            elif name in doubted or _differs(view, old, ledger):
                yield view
            else:
                yield None
        for name, job in started:
            self._index(name, job)
            view = views.job_view(name, job, ledger)
            is_over = job.is_placed and job.latest.partly_released
            yield replace(view, ended=views.end_of(job, ledger.uptime_s)) if is_over else view

    def _index(self, name: str, job: Job | None) -> None:
        is_stoppable = job and not job.is_finished and job.spec.stoppable
        recipe = (job.user, job.recipe) if job and is_stoppable else None
        if (known := self._recipe_of.pop(name, None)) and known != recipe:
            del self._stoppable[known][name]
            if not self._stoppable[known]:
                del self._stoppable[known]
        if recipe:
            self._recipe_of[name], self._stoppable[recipe][name] = recipe, None


def _with_present(told: dict[Key, Old], read: Callable[[Key], New]) -> list[tuple[Key, Old, New]]:
    """This much is done in one turn, so no line of Python runs for each record."""
    return list(zip(told, told.values(), map(read, told), strict=True))


def _differs(view: JobView, old: Job | None, ledger: Ledger) -> bool:
    """From that of this record. A request is slow to make, and most changes in bulk need none."""
    if not (old and views.is_the_planners(old) and view.request):
        return bool(view.request or (old and views.is_the_planners(old)))
    was_running = old.state == "running" and not old.latest.proposal
    is_stopped = was_running and view.placed is not None and view.placed.stopping_s is not None
    return is_stopped or view != views.job_view(view.job, old, ledger)


def _holding(job: Job | None) -> tuple[int, Placement] | None:
    """Its attempt and that one's slots. A claim is for its next."""
    if job and job.claim:
        return job.attempt + 1, job.claim.placement
    return (job.attempt, job.placement) if job and job.is_placed else None


def _has_ended(old: Job | None, new: Job) -> bool:
    """Whether an attempt has given back its servers between these two records."""

    def holds_all(job: Job) -> bool:
        return job.is_placed and not job.latest.partly_released

    return old is not None and (holds_all(old) or old.attempt != new.attempt) and not holds_all(new)


def _server_views(servers: list[_ServerChange]) -> Iterator[ServerView | None]:
    alike = defaultdict[ServerView, list[int]](list)
    for number, old, new in servers:
        if not old or replace(old, tasks=new.tasks, departed=new.departed) != new:
            view = views.server_view(new)
            if view != (views.server_view(old) if old else _UNTOLD_SERVER):
                alike[view].append(number)
        yield None
    for view, numbers in alike.items():
        for at in range(0, len(numbers), SERVERS_A_VIEW):
            yield replace(view, servers=tuple(numbers[at : at + SERVERS_A_VIEW]))


class _ToldSite:
    """The ledger is changed in place, so this keeps a copy of what the planner knows of it."""

    def __init__(self, ledger: Ledger) -> None:
        self._cluster = ledger.cluster
        self._link_gbps: dict[int, float] = {}  # where not as built
        self._quotas: dict[str, int] = {}
        self._borrow_limits: dict[str, int] = {}
        self._calendar: tuple[tuple[Reservation, ...], float] = (), 0.0  # with the dates' origin
        self._counted: tuple[object, ...] = ()  # what the usage was told by, if fair share is on
        self._timing, self._max_delay_s = True, ledger.cluster.max_delay_s

    def take(self, state: State) -> SiteView:
        ledger, share = state.ledger, state.ledger.fair_share
        link_gbps, quotas = ledger.changed_gbps(), views.quotas(state)
        limits, told_limits = views.borrow_limits(state), self._borrow_limits
        calendar = ledger.calendar_by_every_clock, ledger.origin_s * bool(ledger.calendar)
        delay_s = ledger.cluster.max_delay_s
        settings = share.half_life_s, share.max_wait_s
        counted = (share.counted_s, settings, dict(share.shares)) if share.on else ()
        view = SiteView(
            cluster=self._grown(ledger, link_gbps),
            link_gbps={
                link: link_gbps.get(link, ledger.cluster.link_gbps[link])
                for link in _differing(self._link_gbps, link_gbps)
            },
            quotas={tenant: quotas.get(tenant) for tenant in _differing(self._quotas, quotas)},
            borrow_limits={name: limits.get(name) for name in _differing(told_limits, limits)},
            uptime_s=ledger.uptime_s if ledger.calendar and calendar != self._calendar else None,
            calendar=None if calendar == self._calendar else views.calendar(ledger),
            usage=None if counted == self._counted else share.fact(),
            timing=None if ledger.timing == self._timing else ledger.timing,
            max_delay_s=None if delay_s == self._max_delay_s else delay_s,
        )
        self._max_delay_s = delay_s
        self._link_gbps, self._quotas, self._calendar = link_gbps, quotas, calendar
        self._counted, self._timing, self._borrow_limits = counted, ledger.timing, limits
        return view

    def _grown(self, ledger: Ledger, link_gbps: dict[int, float]) -> Cluster | None:
        """A new rack or pod may give the links new numbers."""
        old, new = self._cluster, ledger.cluster
        if old.servers == new.servers:
            return None
        told = ((old.topology.link(link), gbps) for link, gbps in self._link_gbps.items())
        numbered = ((new.topology.number(link), gbps) for link, gbps in told)
        self._link_gbps = {link: gbps for link, gbps in numbered if link is not None}
        self._cluster = new
        rates = (link_gbps.get(link, built) for link, built in enumerate(new.link_gbps))
        return replace(new, link_gbps=tuple(rates))


def _differing(old: Mapping[Key, object], new: Mapping[Key, object]) -> list[Key]:
    return [] if old == new else [key for key in {**old, **new} if old.get(key) != new.get(key)]
