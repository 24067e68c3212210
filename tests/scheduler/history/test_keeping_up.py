"""A replica that fetches old records goes on storing new ones, or it would never catch up."""

import asyncio
import shutil

from hocket.model.spec import JobSpec
from hocket.scheduler.history import keeper
from tests.scheduler.history.test_answers import HELD, site, troubles
from tests.scheduler.history.test_damage import files, finish
from tests.waiting import eventually

__all__ = ["site"]


def test_an_empty_history_becomes_whole_under_a_stream_that_outruns_each_page(site, monkeypatch):
    page_of, asked = keeper.Keeper._page_of, []

    async def slowly(self, peer, wanted):
        asked.append(wanted)
        while site.store.truth.ledger.history.head.link.serial < wanted.serial + 3:  # noqa: ASYNC110
            await asyncio.sleep(0.01)
        return await page_of(self, peer, wanted)

    def is_whole():
        alice.cancel(alice.submit(JobSpec(("x",), **HELD)).job)
        assert len(asked) < 20, "each page has left a new gap"
        return asked and not any(troubles(site))

    finish(site, monkeypatch, 3)
    site.__exit__()
    shutil.rmtree(files(site)[2].parent)
    monkeypatch.setattr(keeper.Keeper, "_page_of", slowly)
    monkeypatch.setattr(keeper, "HISTORY_RECENT_S", 0.0)
    site.again().__enter__()
    alice = site.client("alice")
    eventually(is_whole)
