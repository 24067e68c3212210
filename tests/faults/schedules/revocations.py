"""Stolen credentials are revoked, and tried without pause while disks and the log go back in time.

The rig's replicas share one site folder. One that is to forget gets a folder of its own, with the
`revoked.toml` of an earlier time.
"""

import secrets
import shutil
import signal
import tempfile
import threading
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from functools import partial
from pathlib import Path

from hocket.lab.node import Node
from hocket.model import api, routes
from hocket.site.authenticator import REREAD_S, revoke
from hocket.site.authority import issue
from hocket.site.identity import Identity
from tests.faults.challenges import Thief
from tests.faults.rig import expect
from tests.faults.schedules.operators import back_up, cancel_held, restores
from tests.faults.schedules.scene import BRIEF, TIMEOUTS_S, Scene

TRY_EVERY_S = 0.05
STOLEN = "stolen-"  # what the thieves' names begin with


def old_disks(scene: Scene) -> None:
    """One replica comes back from a snapshot, cut off at first, and leads. Then all forget."""
    rig, faults = scene.rig, scene.faults
    forgetful = scene.draws.choice(rig.replicas)
    faults.remember_disk(node := rig.lab.replicas[forgetful])
    with _old_files(scene) as forget, _revoked(scene):
        faults.cut_power(replicas=[forgetful])
        faults.swap_disks([node], "old disk")
        forget(forgetful)
        faults.isolate(forgetful)
        faults.restart(node)
        scene.wait(TIMEOUTS_S)
        rig.network.heal()
        hand_over = partial(
            rig.clients.operator.call, routes.HANDOVER, api.Handover(str(forgetful))
        )
        expect("a handover", lambda: hand_over() and rig.leader() == forgetful)
        _await_answers(scene)
        faults.kill_replica(forgetful, "scheduler")
        for replica in rig.others(forgetful):
            faults.kill_replica(replica, "scheduler")
            forget(replica)
        faults.restart(*rig.lab.replicas)
        _await_answers(scene)


def restored(scene: Scene, at_once: bool) -> None:
    """A backup from before the revocation is restored, and a replica gets its old files back.

    That comes afterwards, or `at_once`: as when a site has lost its store and one machine.
    The leader is then slow to commit what the other replicas tell the log.
    """
    rig, faults = scene.rig, scene.faults
    forgetful = scene.draws.choice(rig.replicas)
    with _old_files(scene) as forget, ExitStack() as stack:
        with faults.window("forgettable"):
            back_up(scene)
            stack.enter_context(_revoked(scene))
            if at_once:
                faults.cut_power(replicas=rig.replicas)
                faults.swap_disks(rig.lab.replicas, "empty disk")
                forget(forgetful)
                slow = faults.trip("before commit", STOLEN, signal.SIGSTOP)
                faults.restart(*rig.lab.replicas)
                scene.helpers.submit(_hold_up, scene, slow)
            expect("a restore", partial(restores, scene))
        _await_answers(scene)
        faults.cut_power(replicas=[forgetful])
        forget(forgetful)
        faults.restart(*rig.lab.replicas)
        _await_answers(scene)
    scene.wait(TIMEOUTS_S)
    cancel_held(scene)


def _hold_up(scene: Scene, victim: Callable[[], Node]) -> None:
    node = victim()
    scene.wait(1.0)
    scene.faults.resume(node)


@contextmanager
def _revoked(scene: Scene) -> Iterator[None]:
    """An operator, a user and a server are revoked, one after the other. All go on trying."""
    rig, site = scene.rig, scene.rig.lab.site
    people = [Identity(role, f"{STOLEN}{secrets.token_hex(3)}") for role in ("operator", "user")]
    issue(site, people)
    thieves = [Thief(site, rig.records, who) for who in people]
    for thief in thieves:
        expect("a thief who is served", thief.is_served)
    server = scene.draws.choice(rig.servers[1:])
    scene.faults.note("partition", servers=[server], detail="revoked")
    done = threading.Event()

    def persist(thief: Thief, replica: int) -> None:
        while not done.wait(TRY_EVERY_S):
            thief.try_once(replica)

    try:
        rig.settings.revoke(server, True)
        for who in people:
            revoke(site, [who])
        scene.wait(2 * REREAD_S)
        for thief in thieves:
            for replica in rig.replicas:
                threading.Thread(target=persist, args=(thief, replica), daemon=True).start()
        _await_answers(scene)
        yield
    finally:
        done.set()
        rig.settings.revoke(server, False)
        rig.tap.renew_credentials()


def _await_answers(scene: Scene) -> None:
    """Until every replica serves, and has had the time to tell the log what it knows."""
    for replica in scene.rig.replicas:
        scene.rig.view(replica)
    scene.wait(2 * REREAD_S)
    scene.submit(BRIEF)


@contextmanager
def _old_files(scene: Scene) -> Iterator[Callable[[int], None]]:
    """Gives a function after which a replica starts with the site folder as it is now.

    At the end the operator copies the present `revoked.toml` to it.
    """
    lab = scene.rig.lab
    old = Path(tempfile.mkdtemp(dir=scene.rig.records.parent))
    revoked = old / lab.site.revoked_file.name
    shutil.copy(lab.site.revoked_file, revoked)
    for path in lab.site.folder.iterdir():
        if path != lab.site.revoked_file:
            (old / path.name).symlink_to(path)

    def forget(replica: int) -> None:
        scene.faults.note("old disk", replicas=[replica], detail="its site folder")
        command = lab.replicas[replica].command
        command[:] = [f"--site={old}" if word.startswith("--site=") else word for word in command]

    try:
        yield forget
    finally:
        (link := old / "link").symlink_to(lab.site.revoked_file)
        link.replace(revoked)
