"""Takes the history from the copy of a backup that a restore has left with this replica.

So the restore is whole even if its command dies once it has given the order.
"""

import asyncio
import logging
import time
from pathlib import Path
from typing import NoReturn

from hocket.model.errors import HocketError
from hocket.scheduler.api import history_pages
from hocket.scheduler.core.state.commands import Refused
from hocket.scheduler.history import backup_file
from hocket.scheduler.replica import Replica
from hocket.scheduler.timeouts import BACKUP_KEPT_S, HISTORY_ROUND_S
from hocket.store.managed.backups import whole_backups
from hocket.store.timeouts import MOST_CLOCK_ERROR_S

logger = logging.getLogger(__name__)


async def take_restored_history(replica: Replica, store_folder: Path) -> NoReturn:
    while True:
        await asyncio.sleep(HISTORY_ROUND_S)
        try:
            for backup, given_s in (await asyncio.to_thread(whole_backups, store_folder)).items():
                if (replica.state.ledger.restored_s or 0) >= int(given_s - MOST_CLOCK_ERROR_S):
                    await _take(replica, backup)
                elif time.time() < given_s + BACKUP_KEPT_S:
                    continue
                await asyncio.to_thread(backup.unlink)
        except (Refused, OSError) as error:  # the keeper reports what is lacking, and why
            logger.debug("Cannot take a backup's history yet: %s", error)


async def _take(replica: Replica, backup: Path) -> None:
    try:
        await asyncio.to_thread(backup_file.check, backup)
    except HocketError as error:
        logger.warning("%s. If records are lacking, run `hocket store restore-history`.", error)
        return
    history = await asyncio.to_thread(backup_file.extent, backup)
    pages = backup_file.pages(backup, history or range(0))
    while page := await asyncio.to_thread(next, pages, b""):
        if not await history_pages.take(replica, page):
            return
