"""A backup and a restore carry the history, also with no replica up or with the command gone."""

import asyncio
import shutil
import sys
from unittest.mock import patch

import pytest

from hocket.client import JobSpec
from hocket.lab.lab import Lab, lab_cluster
from hocket.scheduler import backup
from hocket.scheduler.history import backup_file, copying
from hocket.store.managed.backups import whole_backups
from hocket.store.operator import operate
from tests.end_to_end.terminal import Terminal
from tests.waiting import eventually

STORING_AT_ONCE = """
import runpy
from hocket.scheduler.history import keeper
keeper.HISTORY_RECENT_S = 0.0
runpy.run_module("hocket", run_name="__main__")
"""


def test_the_history_survives_a_backup_with_no_replica_and_a_restore_that_is_cut_short(tmp_path):
    hocket, file = Terminal(tmp_path), tmp_path / "backup"
    lab = Lab(lab_cluster(1, 1), hocket.site, replicas=1, policy="best-fit", loopback=True)
    (replica,) = lab.replicas
    words = replica.command[replica.command.index("scheduler") :]
    replica.command[:] = [sys.executable, "-c", STORING_AT_ONCE, *words, "--keep-store"]

    async def restore():
        async with operate(lab.site) as operator:
            await backup.restore(operator, file, frozenset())

    def has_a_history():
        hocket.run(f"store backup {file}")
        return backup_file.extent(file)

    with lab, lab.client() as client:
        client.cancel(job := client.submit(JobSpec(("true",), hold=True)).job)
        eventually(has_a_history)
        replica.process.terminate()
        eventually(lambda: not replica.alive)
        file.unlink()
        assert has_a_history()

        hocket.run(f"store stop --data {replica.data}")
        shutil.rmtree(replica.data)
        replica.start()
        eventually(lambda: "empty" in hocket.attempt("store status").stdout)
        with patch.object(copying, "restore", side_effect=EOFError), pytest.raises(EOFError):
            asyncio.run(restore())
        eventually(lambda: not whole_backups(replica.data / "store"))
        assert client.status(job).state == "cancelled"
