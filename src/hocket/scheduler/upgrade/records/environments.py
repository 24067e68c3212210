"""Formats 1 and 5 kept a job's environment inside its spec, in the clear.

Sealing is a pure function of the site's key, so every replica gets the same state.
"""

from hocket.model.api import FINISHED
from hocket.scheduler.core.state import logins
from hocket.scheduler.core.state.sealing import Keys
from hocket.scheduler.upgrade.records import Record


def take_out(job: Record, keys: Keys) -> logins.Pieces:
    """An element's environment is kept by its array, and a finished job's by nobody."""
    variables = job["spec"].pop("login_env", None)
    if not variables or "_" in job["id"] or job.get("state") in FINISHED:
        return {}
    job["login"] = b"".join(pieces := logins.split(job["user"], variables, keys))
    return pieces
