from contextlib import contextmanager
from unittest.mock import patch

from hocket.client import Client
from hocket.model import routes

_STATUS = Client.status  # which a test may count


@contextmanager
def cancellations():
    """Gives the jobs that this process asks to have cancelled, in order, alone or together.

    It then checks that they were cancelled in that order, and that none was first let go.
    """
    asked, real_call, real_cancel = [], Client.call, Client.cancel

    def call(client, route, given, **parts):
        asked.extend(given.jobs if route is routes.CANCEL_SEVERAL else ())
        return real_call(client, route, given, **parts)

    def cancel(client, job, *others):
        asked.append(job)
        return real_cancel(client, job, *others)

    with patch.object(Client, "call", call), patch.object(Client, "cancel", cancel):
        yield asked
    with Client.for_site() as client:
        histories = [_STATUS(client, job).history for job in asked]
    dates_s = [next(it.at_s for it in history if "cancelled" in it.what) for history in histories]
    assert dates_s == sorted(dates_s), histories
    assert not any("dependencies met" in it.what for history in histories for it in history)
