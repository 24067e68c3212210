"""What is said of records that were given up, and what is kept beside them."""

import asyncio
from contextlib import closing
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from hocket.model import api, routes
from hocket.model.errors import HocketError
from hocket.scheduler import backup
from hocket.scheduler.core.state.history_marks import Link
from hocket.scheduler.history import records
from hocket.scheduler.history.database import Database
from hocket.scheduler.history.records import Span
from hocket.scheduler.replication.peers import Page
from tests.scheduler.history.test_answers import site
from tests.scheduler.history.test_coming_back import lose_and_give_up
from tests.scheduler.history.test_damage import finish, written
from tests.waiting import eventually

__all__ = ["site"]


def test_a_history_with_a_gap_is_not_called_whole(site, monkeypatch, tmp_path):
    def refusal():
        with pytest.raises(HocketError) as refused:
            site.client().call(routes.GIVE_UP_HISTORY, api.Input())
        said.append(str(refused.value))
        return "nothing to give up" in said[-1]

    async def make_snapshot(scratch, copy, work):
        copy.with_name("backup").write_bytes(bytes(4096 + 32))
        return Span.of(site.store.truth.ledger.history)

    said = []
    finish(site, monkeypatch, 1)
    lose_and_give_up(site)
    eventually(refusal)
    monkeypatch.setattr(
        backup, "seed", Mock(with_lone_etcd=make_snapshot, check_backup=AsyncMock())
    )
    lacks = asyncio.run(backup.back_up(AsyncMock(site=site.site, me=0), tmp_path / "backup"))
    assert "whole" not in said[-1] and "given up" in str(lacks)


def test_a_site_from_0_3_that_has_lost_everything_adopts_no_other_site_s_records(tmp_path):
    file, span, jobs = written(tmp_path, 3)
    foreign = records.after(Link(), replace(jobs[0], user="mallory"))
    with closing(Database.open(file, "rwc")) as opened, opened.transaction():
        for serial in 1, 2, 3:
            opened.set_aside(serial)
        assert opened.rest_before(3, [span.head]) == Link()
        opened.take(Page([foreign.sealed], {}), span)
        assert opened.rest_before(3, [span.head]) == Link()
