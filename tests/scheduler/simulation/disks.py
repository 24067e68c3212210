"""A replica's history on simulated time: the real database, with no threads."""

import asyncio
import sqlite3

from hocket.scheduler.history.database import Database
from hocket.scheduler.history.disk import Disk


class Platter:
    """Outlasts the replica's lives."""

    def __init__(self):
        self.database = Database(sqlite3.connect(":memory:", isolation_level=None)).made()
        self.full = False

    def copy(self):
        other = Platter()
        self.database.sql.backup(other.database.sql)
        return other


class SimulatedDisk(Disk):
    def __init__(self, platter=None, delay_s=lambda: 0.0):
        self._platter, self._delay_s = platter or Platter(), delay_s

    async def write(self, work):
        await asyncio.sleep(self._delay_s())
        with self._platter.database.transaction():
            return work(self._platter.database)

    async def read(self, lane, work):
        return await self.write(work)

    async def salvage(self, span):
        return False

    def check_room(self, database):
        if self._platter.full:
            raise OSError("its disk is full")

    def users_over_quota(self, database):
        return ()
