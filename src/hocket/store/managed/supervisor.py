"""The supervisor of one replica's store member: it polls the others, and does what `rules` says."""

import asyncio
import contextlib
import hashlib
import logging
import math
import secrets
import time
from collections.abc import AsyncIterator
from pathlib import Path
from typing import NamedTuple

from aiohttp import web
from msgspec import structs

from hocket.model.errors import HocketError
from hocket.model.formats import SUPERVISORS, FormatMismatch
from hocket.site.authenticator import read_revoked
from hocket.site.config import Site
from hocket.site.files import BadFile
from hocket.site.own_name import listening_host
from hocket.site.stays import read_stays
from hocket.site.tls import supervisor_context
from hocket.store import metrics
from hocket.store.gateway import Gateway, OutcomeUnknown
from hocket.store.layout import Damaged
from hocket.store.managed import maintenance, rules, seed
from hocket.store.managed.backups import Backups
from hocket.store.managed.disk import SEED, Life, MemberDisk, last_words, note_stay
from hocket.store.managed.disk_watch import DiskWatch
from hocket.store.managed.gossip import Gossip
from hocket.store.managed.joining import Patience
from hocket.store.managed.membership import Membership
from hocket.store.managed.peers import ORDER, ORDER_HEADER, SupervisorReport, Supervisors
from hocket.store.managed.process import Etcd
from hocket.store.managed.rules import BootstrapProposal, Busy, Order, Running, Stop, Stopped, View
from hocket.store.managed.seed_making import Recipe, SeedMaking
from hocket.store.timeouts import (
    BROKEN_LINK_S,
    FASTEST_POLL_S,
    LONGEST_POLL_GAP_S,
    ORDER_LIFE_S,
    SLOWEST_POLL_S,
    STRANDED_S,
    VERDICT_S,
)

log = logging.getLogger(__name__)


class _Verdict(NamedTuple):
    """Damage that was found in making a seed. It holds while the disk has this stamp."""

    stamp: object
    damage: Damaged


class Supervisor:
    def __init__(
        self, site: Site, me: int, folder: Path, gateway: Gateway, quota_bytes: int
    ) -> None:
        self.status: rules.Status = Busy()
        self.note = "it is starting"
        self._site, self._me, self._gateway, self._quota_bytes = site, me, gateway, quota_bytes
        self._replica = site.replicas[me]
        self._authority = hashlib.sha256(site.store_ca_file.read_bytes().strip()).hexdigest()[:16]
        self._stay = read_stays(site).get(self._replica.store_peer_url, "")
        self._disk = MemberDisk(folder)
        self._peers = Supervisors(gateway.session, site)
        self._gossip = Gossip()
        self._janitor = maintenance.Janitor(gateway, self._replica.store_url)
        self._pulse = maintenance.Pulse(gateway, self._replica.store_url)
        self._watch = DiskWatch(self._disk.folder)
        self._backups = Backups(self._disk.folder)
        self._making = SeedMaking(self._disk)
        self._patience = Patience()
        self._etcd: Etcd | None = None
        self._life: Life | None = None
        self._promised: BootstrapProposal | None = None
        self._order: Order | None = None  # given, and not yet taken up
        self._ordered_s = math.inf  # when a restore was ordered or last under way
        self._known_then: dict[int, int] = {}  # the members' generations, when it was ordered
        self._stamp: object = None  # of the disk, when its position was read
        self._verdict: _Verdict | None = None
        self._stalled = self._has_yet_to_vote = False
        self._relayed_s = 0.0  # for how long it has heard of the same members only through others
        self._changed_s = self._looked_s = self._unstranded_s = time.monotonic()
        self._leaderless_s = 0.0
        self._idle_s = 0.0  # with the same status, and no seed being made for it

    @contextlib.asynccontextmanager
    async def serving(self) -> AsyncIterator[None]:
        """Serves the other supervisors.

        Holding the port also keeps a second one off this member.
        """
        app = web.Application(client_max_size=2**14)
        app.router.add_get("/report", self._serve_report)
        app.router.add_get("/seeds/{proposal}", self._serve_seed)
        app.router.add_get("/revoked", self._serve_revoked)
        app.router.add_post("/order", self._serve_order)
        app.router.add_post("/restore", self._serve_restore)
        app.router.add_post("/whole-backup", self._serve_whole_backup)
        runner = web.AppRunner(app, access_log=None, shutdown_timeout=0.1)
        await runner.setup()
        try:
            context = supervisor_context(self._site, self._me)
            address = listening_host(self._replica.host), self._replica.supervisor_port
            await web.TCPSite(runner, *address, ssl_context=context).start()
            await self._adopt()
            yield
        finally:
            self._peers.stop_asking()
            await self._making.drop()
            await runner.cleanup()

    async def run(self) -> None:
        while True:
            try:
                await self._take_stock()
                view = await self._look()
                if fault := self._fault():
                    self._say(f"it counts as missing, because {fault}")
                else:
                    await self._step(view)
            except HocketError as error:
                self._say(f"it will try again: {error}")
                await asyncio.sleep(SLOWEST_POLL_S)
            except Exception as error:
                if not isinstance(error, OSError):
                    log.exception("The store's supervisor had an unexpected error")
                await self._stay_away(str(error))
                await asyncio.sleep(SLOWEST_POLL_S)
            calm_s = time.monotonic() - self._changed_s
            await asyncio.sleep(min(max(calm_s / 20, FASTEST_POLL_S), SLOWEST_POLL_S))

    def _fault(self) -> str:
        if isinstance(self.status, Running) and self.status.led:
            return ""
        return self._watch.fault(needs_room=self._etcd is None)

    async def _stay_away(self, failure: str) -> None:
        self._watch.note_failure(failure)
        await self._making.drop()
        await asyncio.to_thread(self._disk.clear_scratch)

    async def _adopt(self) -> None:
        current, life = self._disk.current(), self._disk.life()
        for etcd in Etcd.find(self._disk.folder):
            if current and life and life.caught_up and etcd.lives_in(current):
                log.info("Adopting store member process %d, which kept running", etcd.pid)
                with contextlib.suppress(OSError):
                    await asyncio.to_thread(note_stay, current, self._stay)
                self._enter(etcd, life, "voter")
            else:
                log.info("Ending store process %d, which has no member's data", etcd.pid)
                with self._watch.ending_etcd():
                    await etcd.stop()

    def _generations(self) -> dict[int, int]:
        return rules.generations(self._gossip.view(self._me, self.status, len(self._site.replicas)))

    def _have_gone_on_without_it(self) -> bool:
        """Whether the others have begun a generation since the restore was ordered."""
        newest = max(self._known_then.values(), default=0)
        own = self._promised and self._promised.generation
        now = (it for member, it in self._generations().items() if member in self._known_then)
        return any(newest < generation != own for generation in now)

    def _drop_an_old_restore(self) -> None:
        """This member may have been paused or held up, while the others went on and took writes.

        So all time counts, and the others must not see the order before this has been called.
        """
        is_late = time.monotonic() > self._ordered_s + ORDER_LIFE_S
        if self._ordered_s == math.inf or not (is_late or self._have_gone_on_without_it()):
            return
        if self._order and self._order.kind == "restore":
            self._order = None
        stop = self.status.stop if isinstance(self.status, Stopped) else None
        if stop and stop.order and stop.order.kind == "restore":
            log.warning("Dropping an order to restore, which was not carried out in time")
            self._stop_anew(structs.replace(stop, order=None))

    async def _take_stock(self) -> None:
        """Bring our own status up to date."""
        self._drop_an_old_restore()
        current = self._disk.current()
        if self._etcd and not self._etcd.lives_in(current):
            words = last_words(current) if current else "nothing"
            if self._has_yet_to_vote and self._etcd.has_failed():
                await self._stay_away(f"its etcd could not start, and said {words}")
            await self._halt(f"it ended or lost its folder; it last said {words}")
        if self._order:
            await self._halt("an operator gave an order")
        if self._etcd:
            await self._check_health()
        elif self._stop_is_out_of_date():
            await self._read_disk()
        orders = self._order, self.status.stop.order if isinstance(self.status, Stopped) else None
        await self._backups.discard_all_but([order.backup for order in orders if order])

    def _stop_is_out_of_date(self) -> bool:
        if not isinstance(self.status, Stopped) or self._order or self._stamp != self._disk.stamp():
            return True
        if self._verdict and self._idle_s > VERDICT_S:
            self._verdict = None
            return True
        return bool(self.status.stop.order) and self._idle_s > ORDER_LIFE_S

    async def _read_disk(self) -> None:
        first_start = Order("create") if self._site.new_store_file.exists() else None
        order, self._order = self._order or first_start, None
        self._become(Busy())
        before, self._stamp = self._stamp, self._disk.stamp()
        if self._stamp != before:  # a disk that is mounted again has its old stamp again
            await self._making.drop()
        try:
            if self._verdict and self._verdict.stamp == self._stamp:
                raise self._verdict.damage
            self._verdict = None
            self._disk.check_stay(self._stay)
            (position, doubt), life = await asyncio.to_thread(self._disk.examine), self._disk.life()
            foreign = life is not None and life.authority not in ("", self._authority)
            origins = life.origins if life else ()
            self._stop_anew(
                Stop("", 0, position, order, foreign=foreign, origins=origins, doubt=doubt)
            )
        except Damaged as damage:
            log.error("The data in %s counts as lost, because %s", self._disk.current(), damage)
            self._stop_anew(Stop("", 0, None, order, str(damage)))

    def _stop_anew(self, stop: Stop) -> None:
        name, generation = secrets.token_hex(8), self._disk.next_generation()
        self._become(Stopped(structs.replace(stop, name=name, next_generation=generation)))

    async def _check_health(self) -> None:
        assert isinstance(self.status, Running) and self._life
        if self.status.standing == "behind":
            if self._life.caught_up or await self._has_caught_up(self._life):
                self._become(structs.replace(self.status, standing="caught up"))
        elif self.status.standing == "voter":
            await self._check_voter(self.status, self._life.quota_bytes)
        self._disk.trim_log()

    async def _has_caught_up(self, life: Life) -> bool:
        """Whether a learner has all the data, and that is sound. It is halted if that is not."""
        if await asyncio.to_thread(self._disk.index_so_far) < life.joined_at:
            return False
        if self._disk.is_installing():  # it answers only once it has applied what it was sent
            await maintenance.ask_health(self._gateway, self._replica.store_url)
        current = self._disk.current()
        assert current and self._etcd
        self._say("it is checking the copy that it was sent")
        try:
            scratch = await asyncio.to_thread(self._disk.new_scratch)
            await seed.check_learner(scratch, current, life, self._etcd)
        except (HocketError, OSError) as error:
            if self._etcd.lives_in(self._disk.current()):  # or else that is the reason
                await self._reject_copy(error)
            return False
        await asyncio.to_thread(self._disk.clear_scratch)
        self._life = structs.replace(life, caught_up=True)
        await asyncio.to_thread(self._disk.amend, self._life)
        return True

    async def _reject_copy(self, error: Exception) -> None:
        """etcd copies from its leader, so after a damaged copy another is made to lead."""
        why = f"the copy that it was sent could not be checked: {error}"
        await self._halt(why)
        view = self._gossip.view(self._me, self.status, len(self._site.replicas))
        if isinstance(error, Damaged) and (led := rules.leading(view)):
            with contextlib.suppress(HocketError):
                leader = await Membership(self._gateway, self._site, min(led)).depose_leader(
                    self._me
                )
                why = (
                    f"the copy that it was sent is damaged ({error}); once this member votes, "
                    f"restart that of replica {leader}, which led, with `hocket store stop`"
                )
        log.error("The store member did not join, because %s", why)
        await self._stay_away(why)

    async def _check_voter(self, status: Running, quota_bytes: int) -> None:
        try:
            health = await maintenance.ask_health(self._gateway, self._replica.store_url)
        except OutcomeUnknown:
            self._become(structs.replace(status, led=False))
            return
        if health.is_learner:  # it was adopted halfway through joining
            self._become(structs.replace(status, standing="behind"))
            return
        self._stalled = not await self._pulse.beats(health)
        self._become(structs.replace(status, led=not self._stalled))
        if self._stalled:
            return
        if damage := await self._pulse.damage():
            await self._halt(damage)
            return
        self._patience, self._has_yet_to_vote = Patience(), False
        self._watch.note_success()
        metrics.FULLNESS.labels(self._me).set(health.db_size_in_use / quota_bytes)
        with contextlib.suppress(OutcomeUnknown):
            await self._janitor.tidy(health, quota_bytes)

    async def _look(self) -> View:
        relayed, self._gossip = self._gossip.relayed, await self._peers.gossip(self._me)
        view = self._gossip.view(self._me, self.status, len(self._site.replicas))
        before_s, self._looked_s = self._looked_s, time.monotonic()
        passed_s = min(self._looked_s - before_s, LONGEST_POLL_GAP_S)
        self._leaderless_s, self._idle_s = self._leaderless_s + passed_s, self._idle_s + passed_s
        self._relayed_s = self._relayed_s + passed_s if relayed & self._gossip.relayed else 0.0
        if not rules.is_leaderless(self._me, view, self._site.trust_disks, self._gossip.relayed):
            self._leaderless_s = 0.0
        if self._promised and rules.is_under_way(self._promised, view):
            self._idle_s, self._ordered_s = 0.0, self._looked_s
        self._drop_an_old_restore()
        return self._gossip.view(self._me, self.status, len(self._site.replicas))

    async def _step(self, view: View) -> None:
        trust_disks, relayed = self._site.trust_disks, self._gossip.relayed
        match rules.decide(self._me, view, self._leaderless_s, trust_disks, relayed):
            case rules.Wait(why):
                # A replica that stalls for a second looks the same as a broken link at first.
                if why != rules.broken_links(relayed) or self._relayed_s > BROKEN_LINK_S:
                    self._say(why or self._alarm())
                await self._stand_by(view)
                await self._strand_no_learner(view)
                if len(rules.leading(view)) == len(view):
                    await Membership(self._gateway, self._site, self._me).tidy(self._me)
            case rules.Halt(why):
                await self._halt(why)
            case rules.Join(through, generation):
                await self._join(through, generation, view)
            case rules.Promote(through):
                await self._promote(through)
            case rules.Promise(proposal):
                assert isinstance(self.status, Stopped)
                await asyncio.to_thread(self._disk.promise, proposal.generation)
                self._promised = proposal
                self._become(Stopped(self.status.stop, proposal.name))
            case rules.Retract():
                assert isinstance(self.status, Stopped)
                self._stop_anew(self.status.stop)
            case rules.Seed() | rules.Follow() as how:
                await self._bootstrap(how)

    async def _stand_by(self, view: View) -> None:
        generation = rules.likely_generation(self._me, view, self._promised)
        if generation and (recipe := self._recipe(generation, is_restore=False)):
            await self._making.begin_ahead(recipe)

    async def _strand_no_learner(self, view: View) -> None:
        """Only etcd's leader feeds a learner, so the lead goes to a member that reaches all."""
        relayed, now_s = self._gossip.relayed, time.monotonic()
        if not rules.strands_a_learner(self._me, view, relayed):
            self._unstranded_s = now_s
        elif now_s - self._unstranded_s > STRANDED_S:
            self._unstranded_s = now_s
            for other in sorted(rules.leading(view).keys() - relayed - {self._me}):
                if (report := await self._peers.report(other)) and not report.gossip.relayed:
                    membership = Membership(self._gateway, self._site, self._me)
                    await membership.pass_on_the_lead(self._me, other)
                    return

    def _recipe(self, generation: int, is_restore: bool) -> Recipe | None:
        current, life = self._disk.current(), self._disk.life()
        if current and life:
            return Recipe(self._stamp, current, life, generation, is_restore)
        return None

    def _alarm(self) -> str:
        if kept := self._disk.set_aside():
            return (
                f"the store went on from disks that lacked committed writes, which {kept[0]} "
                "holds; see Nothing can be submitted in the runbook, and then delete that folder"
            )
        return ""

    async def _halt(self, why: str) -> None:
        if self._etcd:
            log.warning("Stopping the store member, because %s", why)
            self._become(Busy())
            with self._watch.ending_etcd():
                await self._etcd.stop()
            self._etcd = None

    async def _join(self, through: int, generation: int, view: View) -> None:
        def has_had_its_turn(other: int) -> bool:
            return self._patience.has_run_out(time.monotonic(), view[other] is not None)

        membership = Membership(self._gateway, self._site, through)
        marked = await membership.check_entry(self._me, generation)
        self._say("it is joining as a new learner, because its disk may be out of date")
        self._become(Busy())
        origins = rules.leading(view)[through].origins
        await asyncio.to_thread(self._disk.keep_if_committed_past, origins)
        scratch = await self._new_scratch()
        peer_url = await membership.learner_url(self._me)
        members = await membership.replace(self._me, peer_url, has_had_its_turn)
        health = await maintenance.ask_health(self._gateway, self._site.replicas[through].store_url)
        life = Life(
            generation,
            peer_url,
            joined_at=health.raft_index,
            marked=marked,
            caught_up=False,
            origins=origins,
        )
        await self._begin(life, scratch, members)

    async def _promote(self, through: int) -> None:
        assert isinstance(self.status, Running) and self._life
        self._say("it has caught up, and asks to vote")
        await Membership(self._gateway, self._site, through).promote(self._life.peer_url)
        self._become(structs.replace(self.status, standing="voter"))

    async def _bootstrap(self, how: rules.Seed | rules.Follow) -> None:
        proposal = self._promised
        assert proposal
        self._ordered_s = math.inf  # all have promised, so any later generation is numbered higher
        try:
            if isinstance(how, rules.Follow):
                scratch = await self._new_scratch()
                self._say(f"it is bootstrapping a generation on the seed of replica {how.seeder}")
                await self._peers.fetch_seed(how.seeder, proposal.name, scratch / SEED)
            replicas = enumerate(self._site.replicas)
            members = ",".join(f"replica-{n}={replica.store_peer_url}" for n, replica in replicas)
            life = Life(
                proposal.generation,
                self._replica.store_peer_url,
                proposal.name,
                marked=True,
                origins=proposal.origins,
            )
            token = {"initial-cluster-token": proposal.name}
            try:
                if isinstance(how, rules.Seed):
                    seeded = await self._seed(how, proposal)
                    if not seeded or self._stamp != self._disk.stamp():
                        return
                    scratch = seeded
                await seed.unpack(scratch / SEED, scratch, self._membership(life, members) | token)
            except HocketError as error:
                await self._stay_away(str(error))
                raise
            mine = proposal.present[self._me].disk  # so that no log is read again in vain
            passed = [origin for origin in life.origins if not mine or origin.index < mine.index]
            await asyncio.to_thread(self._disk.keep_if_committed_past, passed)
            await self._begin(life, scratch, members)
        finally:
            if not self._etcd:  # a promise is good for one try, but an order may serve another disk
                order = proposal.present[self._me].order
                if order and order.kind != "restore" and proposal.disks:
                    self._order = self._order or order
                self._become(Busy())

    async def _seed(self, how: rules.Seed, proposal: BootstrapProposal) -> Path | None:
        """The folder with the seed; none if the disk is other than the members thought."""
        self._say(f"it is bootstrapping a generation on its own seed, made from {how.source}")
        order, generation = proposal.present[self._me].order, proposal.generation
        if how.source == "disk":
            recipe = self._recipe(generation, how.may_have_lost)
            try:
                return await self._making.make(recipe) if recipe else None
            except Damaged as damage:
                self._verdict = _Verdict(self._stamp, damage)
                await asyncio.to_thread(self._disk.clear_scratch)
                return None
        scratch = await self._new_scratch()
        if how.source == "nothing":
            await seed.seed_from_nothing(scratch, generation)
        elif how.source == "backup":
            assert order
            await seed.seed_from_backup(scratch, Path(order.backup), generation)
        elif current := self._disk.current():
            await seed.seed_from_remains(scratch, current, generation)
        else:
            return None
        return scratch

    async def _new_scratch(self) -> Path:
        await self._making.drop()
        return await asyncio.to_thread(self._disk.new_scratch)

    async def _begin(self, life: Life, scratch: Path, members: str) -> None:
        life = structs.replace(life, quota_bytes=self._quota_bytes, authority=self._authority)
        settings = await asyncio.to_thread(
            maintenance.settings, self._site, self._me, life.quota_bytes
        )
        settings |= self._membership(life, members) | {"initial-cluster-state": "existing"}
        await asyncio.to_thread(note_stay, scratch, self._stay)
        folder = await asyncio.to_thread(self._disk.begin, life, scratch)
        if self._site.new_store_file.exists():  # otherwise the folder may be read-only
            self._site.new_store_file.unlink(missing_ok=True)
        self._enter(Etcd.start(folder, settings), life, "voter" if life.proposal else "behind")
        self._has_yet_to_vote = True

    def _membership(self, life: Life, members: str) -> dict[str, object]:
        return {
            "name": f"replica-{self._me}",
            "initial-advertise-peer-urls": life.peer_url,
            "initial-cluster": members,
        }

    def _enter(self, etcd: Etcd, life: Life, standing: rules.Standing) -> None:
        self._etcd, self._life, self._leaderless_s = etcd, life, 0.0
        self._pulse = maintenance.Pulse(self._gateway, self._replica.store_url)
        self._stalled = False
        self._become(Running(life.generation, life.proposal, standing, origins=life.origins))

    def _become(self, status: rules.Status) -> None:
        if status != self.status:
            self.status, self._changed_s, self._idle_s = status, time.monotonic(), 0.0
            metrics.VOTES.labels(self._me).set(isinstance(status, Running) and status.led)

    def _say(self, note: str) -> None:
        if note != self.note:
            self.note = note
            log.info("Store member %d: %s", self._me, note or "it is running")

    async def _serve_report(self, _: web.Request) -> web.Response:
        self._drop_an_old_restore()
        stalled = self._stalled and isinstance(self.status, Running)
        is_settled = isinstance(self.status, Running) and self._order is None
        report = SupervisorReport(
            self.status, self.note, time.time(), self._gossip, self._fault(), stalled, is_settled
        )
        return web.Response(body=SUPERVISORS.encode(report))

    async def _serve_revoked(self, _: web.Request) -> web.Response:
        try:
            return web.json_response(await asyncio.to_thread(read_revoked, self._site))
        except (BadFile, OSError):
            raise web.HTTPServiceUnavailable from None

    async def _serve_seed(self, request: web.Request) -> web.StreamResponse:
        current = self._disk.current()
        if not (current and self._life and self._life.proposal == request.match_info["proposal"]):
            raise web.HTTPNotFound
        # Not a FileResponse, which over TLS may send 16 KiB at a time, each by way of a thread.
        return web.Response(body=(current / SEED).open("rb"))

    async def _serve_order(self, request: web.Request) -> web.Response:
        try:
            self._order = ORDER.decode(await request.read())
        except FormatMismatch as mismatch:
            raise web.HTTPBadRequest(reason=str(mismatch)) from None
        log.warning("An operator gave the store an order: %s", self._order)
        return web.Response()

    async def _serve_whole_backup(self, request: web.Request) -> web.Response:
        try:
            await self._backups.keep_whole(request.content.iter_any())
        except (HocketError, OSError) as error:
            return web.Response(status=400, text=str(error))
        return web.Response()

    async def _serve_restore(self, request: web.Request) -> web.Response:
        try:
            order = ORDER.decode(bytes.fromhex(request.headers[ORDER_HEADER]))
            async with self._backups.receive(request.content.iter_any()) as copy:
                if request.transport is None:  # the disk hung, and the operator has given up
                    raise HocketError("the command has ended")
                self._order = structs.replace(order, backup=str(copy))
                self._ordered_s, self._known_then = time.monotonic(), self._generations()
                if self._promised:  # which may be under way
                    own = self._known_then.get(self._me, 0)
                    self._known_then[self._me] = max(own, self._promised.generation)
        except (HocketError, OSError) as error:
            return web.Response(status=400, text=str(error))
        log.warning("An operator gave the store an order: %s", self._order)
        return web.Response()
