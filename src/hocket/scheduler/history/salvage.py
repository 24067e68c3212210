"""Reads what is left of a damaged file, which may be the only copy of some records."""

import sqlite3
from contextlib import closing, suppress
from pathlib import Path

from hocket.scheduler.history import records
from hocket.scheduler.history.database import Database
from hocket.scheduler.history.records import DamagedFile, DamagedRecord
from hocket.scheduler.replication.peers import Page


def is_corruption(error: Exception) -> bool:
    code = getattr(error, "sqlite_errorcode", 0) & 0xFF
    return isinstance(error, DamagedFile) or code in (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB)


def readable(file: Path, serials: range) -> Page | None:
    """Each record is asked for by itself, so that a bad page costs only those that are on it.

    None if the file has no table of records.
    """
    page = Page([], {})
    with closing(Database.open(file, "ro")) as database:
        try:
            database.sql.execute("PRAGMA writable_schema = ON")  # which bears a file cut short
            database.sql.execute("SELECT sealed FROM records LIMIT 0")
        except sqlite3.Error as error:
            if is_corruption(error) or error.sqlite_errorcode == sqlite3.SQLITE_ERROR:
                return None
            raise
        for serial in reversed(serials):
            try:
                _add(database, serial, page)
            except sqlite3.Error as error:
                if not is_corruption(error):
                    raise
    return page


def _add(database: Database, serial: int, page: Page) -> None:
    with suppress(DamagedRecord):
        envelope = records.envelope_of(sealed := database.sealed(serial), serial)
        page.records.append(sealed)  # first, since its script may be on a bad page
        if envelope.script and envelope.script not in page.scripts:
            page.scripts[envelope.script] = database.script(envelope.script)
