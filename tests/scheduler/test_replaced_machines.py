"""The replicas keep a server's old machine out, even if a restore forgets its successor."""

import asyncio
from pathlib import Path

from hocket.scheduler.api.revocations import keep_on_disk
from hocket.site.authenticator import Authenticator
from hocket.site.create import create_site, local_replicas
from hocket.site.identity import Credential, Identity
from tests.scheduler.core.driver import FOUR_SERVERS, Driver
from tests.scheduler.core.test_rivals import boot
from tests.waiting import eventually

OLD, NEW = (Credential(Identity.server(0), issued_ms, 10) for issued_ms in (2000, 3000))


def test_a_successor_s_registration_revokes_the_old_credentials() -> None:
    site = Driver()
    assert boot(site, "old", "host0", OLD.issued_ms) and boot(site, "old", "host0", OLD.issued_ms)
    assert not site.state.ledger.revoked_ms
    site.fence(0)
    assert boot(site, "new", "elsewhere", NEW.issued_ms)
    assert site.state.ledger.revoked_ms["server-0"] == NEW.issued_ms - 1


def test_a_replica_still_knows_that_after_a_restart_and_tells_a_restored_log(
    tmp_path: Path,
) -> None:
    site, folder = (
        create_site(tmp_path / "site", FOUR_SERVERS, local_replicas(1)),
        tmp_path / "data",
    )
    first, second = Authenticator(site), Authenticator(site)
    log = Driver()
    assert boot(log, "old", "host0", OLD.issued_ms)
    assert boot(log, "new", "elsewhere", NEW.issued_ms)
    kept = log.state.ledger.revoked_ms
    assert len(kept) == 2  # with the mark of its address

    async def scene() -> None:
        async with keep_on_disk(first, folder):
            assert first.since_s is None
            first.since_s = 0
            first.learn(kept)
            await asyncio.to_thread(eventually, lambda: any(folder.glob("*.toml")))
        async with keep_on_disk(second, folder):
            assert second.since_s == 0
            assert second.admits(NEW, 0) and not second.admits(OLD, 0)
            assert second.revoked_beyond({}) == kept

    asyncio.run(scene())
