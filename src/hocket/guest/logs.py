"""The logs of a server that has left. Its agent's disk is in the site folder, and stays there."""

from pathlib import Path

from hocket.agent.executor.disk import AgentDisk
from hocket.guest.records import Records
from hocket.model.messages import LogChunk, ReadLog


def read_log(site_folder: Path, server: int, request: ReadLog) -> LogChunk:
    return AgentDisk(Records(site_folder).server_folder(server) / "data").read_log(request)
