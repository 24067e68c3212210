from contextlib import contextmanager
from unittest.mock import patch

from hocket.client import Client
from hocket.model import routes


@contextmanager
def cancellations():
    """Gives the jobs that this process asks to have cancelled, in order, alone or together."""
    asked, real_call, real_cancel = [], Client.call, Client.cancel

    def call(client, route, given, **parts):
        asked.extend(given.jobs if route is routes.CANCEL_SEVERAL else ())
        return real_call(client, route, given, **parts)

    def cancel(client, job, *others):
        asked.append(job)
        return real_cancel(client, job, *others)

    with patch.object(Client, "call", call), patch.object(Client, "cancel", cancel):
        yield asked
