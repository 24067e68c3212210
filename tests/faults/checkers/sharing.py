"""Jobs keep to their pools, their sizes and the margin."""

from collections.abc import Iterator

from tests.faults.history import History, Process, grouped
from tests.faults.records import CORES


def jobs_keep_to_their_servers(history: History) -> Iterator[str]:
    """P16. A job runs only in its pool, and never on a server that it excludes."""
    pool_of = dict(enumerate(history.setup.pool_of))
    for process in history.processes:
        if order := history.orders.get(process.started.key):
            if pool_of.get(process.started.server) != order.pool:
                yield f"{process} ran outside its pool"
            if process.started.server in order.exclude:
                yield f"{process} ran on a server that it excludes"


def cpu_jobs_keep_to_the_margin(history: History) -> Iterator[str]:
    """P3. They hold no slot, and together no more than an eighth of a server's cores."""

    def cores(process: Process) -> int:
        return order.cores if (order := history.orders.get(process.started.key)) else 0

    for own in grouped(filter(cores, history.processes), lambda it: it.started.server).values():
        for process in own:
            alive = (it for it in own if it.started.at_s <= process.started.at_s <= it.last_sign_s)
            if (held := sum(map(cores, alive))) > CORES // 8:
                yield f"{process} took its server's CPU jobs to {held} cores"
            if process.started.slots:
                yield f"{process} was given a slot"


def sizes_are_of_the_range(history: History) -> Iterator[str]:
    """A job has a size that it asked for, and keeps the first unless it is resizable."""
    for key, order in history.orders.items():
        sizes = sorted({len(process.started.servers) for process in history.processes_of[key]})
        if not all((order.least_servers or order.servers) <= it <= order.servers for it in sizes):
            yield f"{key} ran on {sizes} servers, which it did not ask for"
        elif len(sizes) > 1 and not order.resizable:
            yield f"{key} ran on {sizes} servers, and is not resizable"
