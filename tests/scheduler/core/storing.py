from hocket.scheduler.core.jobs.history import unstored
from hocket.scheduler.core.state.commands import Stored
from hocket.scheduler.core.state.history_marks import Link


def store(site) -> None:
    """Most replicas have stored every record that may leave the state."""
    if records := dict(unstored(site.state)):
        site.do(Stored(Link(max(records))))
