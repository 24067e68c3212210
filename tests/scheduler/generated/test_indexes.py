"""After every entry of any stream, each index for readers says what the records say."""

import asyncio
import re
from collections import Counter
from contextlib import redirect_stdout
from io import StringIO
from random import Random

import pytest
from msgspec.structs import astuple, replace

from hocket.client import Client
from hocket.model import api, hostlist, routes
from hocket.model.listings import ServerQuery
from hocket.scheduler.api import cluster_views, job_lists
from hocket.scheduler.api.indexes import index, servers
from hocket.scheduler.core.calendar.changes import in_the_way
from hocket.scheduler.core.calendar.choosing import servers_of
from hocket.scheduler.core.jobs import arrays
from hocket.scheduler.core.state.costs import cost_of
from hocket.slurm import sinfo
from hocket.slurm.other_tables import SINFO
from hocket.slurm.selection import selected_rows, with_waiting_elements_joined
from tests.scheduler.generated import afresh
from tests.scheduler.generated.site import GeneratedSite
from tests.scheduler.reading import Reading

SINFOS = "", "-s", "-R", "-l -h", "-N -o %all", "-O GresUsed,NodeList", "-o %C|%A|%T", "-d -o %N"


def printed(action, *arguments):
    with redirect_stdout(StringIO()) as output:
        action(*arguments)
    return output.getvalue()


class Readers:
    def __init__(self, seed, runner, monkeypatch):
        self.seen, self._random, self._run = Counter(), Random(seed), runner.run
        self._entries_a_read, self._replica = [1, 1, 7][seed % 3], None
        monkeypatch.setattr(Client, "for_site", lambda: self._replica.client())

    def __call__(self, site):
        self._replica = self._replica or Reading(site.state, self._run)
        self._replica.follow(state := site.state)
        self.get, self._indexes = self._replica.get, self._replica.services.indexes
        if state.ledger.position % self._entries_a_read:  # so an entry finds them half renewed
            indexes = self._indexes
            for each in indexes.groups(), indexes.jobs, indexes.queues, indexes.in_the_way:
                each.renew_some(2)
        elif state.servers:
            views = afresh.servers(self._replica)
            self._check_sinfo(state, views)
            self._check_servers(state, views)
            self._check_lists(state)
            self._check_rows(state)
            self._check_totals(state)
            self._check_calendar(state)

    def _check_sinfo(self, state, views):
        nodes = afresh.nodes(state, views, cluster_views.pools(state))
        self.seen.update(node.state for node in nodes)
        hosts = {self._random.choice([it.name, it.address or "none"]) for it in views[::2]}
        named = [it for it in nodes if {it.name, it.server.name} & hosts]
        for line in *self._random.sample(SINFOS, 2), f"-o %all -n none,{','.join(sorted(hosts))}":
            options = SINFO.parse(line.split())[0]
            expected = printed(sinfo.print_table, named if "-n" in line else nodes, options)
            assert printed(sinfo.sinfo, line.split()) == expected, line

    def _check_servers(self, state, views):
        racks = self._run(self._indexes.racks.current())
        assert racks.views() == (expected := afresh.racks(state, views))
        assert racks.pods() == afresh.pods(state, expected)
        assert racks.in_maintenance() == sum(bool(view.maintenance) for view in views)
        some = self._random.choice(views) if views else None
        fields = self._random.sample(["state", "pool", "rack", "pod"], 2) if some else ()
        terms = {name: it for name in fields if (it := getattr(some, name)) is not None}
        query, found = ServerQuery(**terms, out=self._random.random() < 0.3, limit=2), []
        views = [it for it in views if terms.items() <= {n: getattr(it, n) for n in terms}.items()]
        views = [it for it in views if not query.out or it.state != "up" or it.maintenance]
        while query.first is not None:
            found += (page := self.get(routes.SERVERS, query)).servers
            query = replace(query, first=page.next)
        assert (found, page.count) == (views, len(views))

    def _check_lists(self, state):
        choose, records = self._random.choice, list(state.jobs.values())
        user = choose([None, records and choose(records).user]) or None
        name = choose([None, records and choose(records).spec.name]) or None
        query = api.JobQuery(choose(list(api.STATES_NAMED)), user, name=name, limit=4)
        client = self._replica.client()
        assert list(client.all_jobs(query)) == afresh.jobs(state, query)
        for array in [job for job in records if job.array][-1:]:
            query = replace(query, user=None, name=None, array=array.id, nodes=True, limit=500)
            own = afresh.elements_of(state, array)[::-1]
            wanted = api.STATES_NAMED[query.state]
            assert list(client.all_jobs(query)) == [job for job in own if job.state in wanted]
        queue = self.get(routes.QUEUE, api.QueueQuery(5), user)
        assert [job.job for job in queue.jobs] == afresh.queue(state, user)[:5]
        jobs = self._run(self._indexes.queues.current())
        counts, accelerators, oldest_s = afresh.queue_by_tenant(state)
        assert (jobs.queued_jobs, jobs.queued_accelerators) == (counts, accelerators)
        assert jobs.oldest_by_tenant() == oldest_s

    def _check_rows(self, state):
        expected = list(map(astuple, with_waiting_elements_joined(afresh.active(state))))
        rows = selected_rows(self._replica.client(), {})
        assert [astuple(replace(it, job=re.sub(r"%\d+", "", it.job))) for it in rows] == expected
        pending = selected_rows(self._replica.client(), {"states": "PD"})
        assert pending == [row for row in rows if row.state in api.PENDING]
        self.seen["ranges"] += any("[" in row.job for row in rows)
        self._indexes.rows.renew_some()

    def _check_totals(self, state):
        totals, now_s = self._run(self._indexes.totals.current()), state.ledger.uptime_s
        for holder in {(job.spec.tenant, job.user) for job in state.placed()} | set(totals.sums):
            own = [job for job in state.placed() if (job.spec.tenant, job.user) == holder]
            held, loans = totals.sums[holder], [job for job in own if job.spec.borrow]
            assert (held.accelerators, held.borrowed, held.objecting) == (
                sum(job.held_accelerators for job in own),
                sum(job.held_accelerators for job in loans),
                sum(job.state == "running" and job.latest.rows.objecting > 0 for job in own),
            )
            expected = (
                sum(cost_of(state, job).accelerator_s for job in own),
                sum(cost_of(state, job).accelerator_s for job in loans),
                sum(cost_of(state, job).core_s for job in own),
            )
            found = held.accelerator_s(now_s), held.borrowed_s(now_s), held.core_s(now_s)
            assert found == pytest.approx(expected, abs=0.001)
        waiting = *state.placed(), *state.by_state["queued"].values()
        assert totals.with_outages == {job.id for job in waiting if job.totals.outages.count}

    def _check_calendar(self, state):
        views = self.get(routes.CALENDAR).reservations
        for entry, view in zip(state.ledger.calendar, views, strict=True):
            jobs = in_the_way(state, entry)
            assert (view.in_the_way, view.jobs_in_the_way) == (tuple(jobs), len(jobs))
            numbers = sorted(servers_of(state, entry)) if entry.servers else ()
            names = (state.server_name(n) for n in numbers if not state.servers[n].removed)
            assert view.servers == hostlist.compress(names)
            self.seen["in the way"] += bool(jobs)


def check_indexes(seed, entries=300):
    """Pages and slices are tiny, so that a small site has several."""
    with asyncio.Runner() as runner, pytest.MonkeyPatch.context() as patch:
        patch.setattr(servers, "SERVERS_A_PAGE", 3)
        patch.setattr(arrays, "MOST_QUEUED", 2)
        patch.setattr(job_lists, "MOST_ROWS", 7)
        for module in index, job_lists:
            patch.setattr(module, "ITEMS_A_SLICE", 5)
        GeneratedSite(seed, readers := Readers(seed, runner, patch)).play(entries)
    return readers.seen


def test_no_index_goes_stale():
    """It goes on until the streams have reached every scene."""
    lacking = {"ranges", "in the way", "maint", "mixed", "allocated", "down", "reserved"}
    for seed in range(1, 30):
        if not (lacking := lacking.difference(+check_indexes(seed))) and seed > 2:
            break
    assert not lacking
