"""Totals over the servers, kept up with each change so that no view has to count them."""

from collections import Counter

from hocket.model.api import ServerState
from hocket.scheduler.core.records import Server


class ServerCounters:
    """Servers by state, and slots by rack. Removed servers are left out."""

    def __init__(self) -> None:
        self.by_state: Counter[ServerState] = Counter()
        self.servers_of_rack: Counter[int] = Counter()
        self.up_of_rack: Counter[int] = Counter()
        self.busy_slots_of_rack: Counter[int] = Counter()
        self.free_slots = 0  # on usable servers

    def count(self, server: Server, rack: int, width: int, sign: int) -> None:
        if server.removed:
            return
        state, busy_slots = server.state, server.busy_slots
        self.by_state[state] += sign
        self.servers_of_rack[rack] += sign
        self.up_of_rack[rack] += sign * (state == "up")
        self.busy_slots_of_rack[rack] += sign * busy_slots
        self.free_slots += sign * server.usable * (width - busy_slots)
