from hocket.scheduler.core.jobs import history
from hocket.scheduler.core.state.commands import Stored
from hocket.scheduler.core.state.history_marks import Link


def store(site) -> None:
    """Most replicas have stored every record that may leave the state."""
    if records := dict(history.unstored(site.state)):
        site.do(Stored(Link(max(records))))


def store_as_0_3_did(patch) -> None:
    """It did not count the elements that were cancelled before they had records."""
    patch.setattr(history, "dropped_elements", lambda state, job: 0)
    patch.setattr(history, "uncounted", lambda state: None)
