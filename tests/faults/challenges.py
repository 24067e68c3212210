"""Requests that test the fine print, beside the load. Each is one try at one replica.

The load's clients retry and give up early, as users do. So they cannot tell how long a replica
takes to answer, or what it would have said.
"""

import itertools
import random
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import msgspec

from hocket.client.endpoint import Endpoint
from hocket.model import api, routes
from hocket.model.routes import Route, Takes
from hocket.model.spec import JobSpec, new_key
from hocket.site import authenticator
from hocket.site.config import Site
from hocket.site.identity import Identity
from hocket.site.tls import client_context
from tests.faults.records import Challenge, ChallengeKind, RecordFile

INTRUDER = "mallory"
OUTCAST = "eve"
PATIENCE_S = 3 * routes.ANSWER_WITHIN_S
PAUSE_S = 0.5


class Challenger:
    def __init__(self, site: Site, records: Path) -> None:
        self._file = RecordFile(records / "challenges.jsonl")
        self._site = site
        self._operator, self._intruder, self._outcast = (
            [Endpoint(one.api_url, client_context(site, who)) for one in site.replicas]
            for who in (site.person(), site.person(INTRUDER), site.person(OUTCAST))
        )

    def start(self, a_job: Callable[[], str]) -> None:
        """Challenges every replica until this process ends. `a_job` names one of the operator's."""
        for connection in self._outcast:  # which stays open
            connection.ask(routes.WHOAMI.method, routes.WHOAMI.path, None, PATIENCE_S)
        authenticator.revoke(self._site, [self._site.person(OUTCAST)])
        time.sleep(authenticator.REREAD_S)
        for replica in range(len(self._operator)):
            threading.Thread(target=self._persist, args=(replica, a_job), daemon=True).start()

    def change(self, replica: int) -> Challenge:
        return self._ask("change", replica, routes.UNDRAIN, api.Input(), server=0)

    def fence(self, replica: int, server: int) -> Challenge:
        return self._ask("fence", replica, routes.FENCE, api.Reason("it is not off"), server=server)

    def submit_again(self, replica: int, submission: api.Submission) -> Challenge:
        return self._ask("expired key", replica, routes.SUBMIT, submission)

    def mistype(self, replica: int, tenant: str) -> Challenge:
        submission = api.Submission(new_key(), JobSpec(("true",), tenant=tenant[:-1]))
        return self._ask("trespass", replica, routes.SUBMIT, submission)

    def is_limited(self) -> bool:
        """Whether the intruder is told to wait."""
        answer = self._intruder[0].ask(routes.WHOAMI.method, routes.WHOAMI.path, None, PATIENCE_S)
        return isinstance(answer, api.Problem) and answer.code == "retry_later"

    def _persist(self, replica: int, a_job: Callable[[], str]) -> None:
        for trespass in itertools.count():
            self._ask("read", replica, routes.CLUSTER, api.Input())
            self._trespass(replica, trespass, a_job())
            self._ask("revoked", replica, routes.WHOAMI, api.Input())
            self.change(replica)
            time.sleep(PAUSE_S)

    def _trespass(self, replica: int, number: int, job: str) -> None:
        ahead = api.Submission(new_key(), JobSpec(("true",), priority=1))
        tries: list[tuple[Route[Any, Any], api.Input]] = [
            (routes.STATUS, api.Input()),
            (routes.CANCEL, api.Input()),
            (routes.LOG, api.Input()),
            (routes.JOB_TIMING, api.Switch(False)),
            (routes.UNDRAIN, api.Input()),
            (routes.SUBMIT, ahead),
        ]
        self._ask("trespass", replica, *tries[number % len(tries)], job=job, server=0)

    def _ask(
        self,
        kind: ChallengeKind,
        replica: int,
        route: Route[Takes, Any],
        given: Takes,
        **parts: object,
    ) -> Challenge:
        callers = {"trespass": self._intruder, "revoked": self._outcast}
        asked = callers.get(kind, self._operator)[replica]
        self._file.append(challenge := _try(asked, kind, replica, route, given, **parts))
        return challenge


class Thief:
    """Somebody with stolen credentials, whose connections stay open."""

    def __init__(self, site: Site, records: Path, who: Identity) -> None:
        self._file = RecordFile(records / "challenges.jsonl")
        self._replicas = [Endpoint(one.api_url, client_context(site, who)) for one in site.replicas]

    def is_served(self) -> bool:
        """By every replica. This is not recorded."""
        tries = (
            _try(asked, "read", replica, routes.CLUSTER, api.Input())
            for replica, asked in enumerate(self._replicas)
        )
        return all(one.code == "done" for one in tries)

    def try_once(self, replica: int) -> None:
        """Once the credentials are revoked. `whoami` needs no store, so it is answered soonest."""
        submission = api.Submission(new_key(), JobSpec(("true",)))
        tries: list[tuple[Route[Any, Any], api.Input]] = [(routes.WHOAMI, api.Input())] * 4
        tries += (routes.CLUSTER, api.Input()), (routes.SUBMIT, submission)
        self._file.append(_try(self._replicas[replica], "revoked", replica, *random.choice(tries)))


def _try(
    asked: Endpoint,
    kind: ChallengeKind,
    replica: int,
    route: Route[Takes, Any],
    given: Takes,
    **parts: object,
) -> Challenge:
    path, sent_s = route.path.format_map(parts), time.monotonic()
    body = None if route.method == "GET" else msgspec.json.encode(given)
    answer = asked.ask(route.method, path, body, PATIENCE_S)
    code = "done" if isinstance(answer, bytes) else answer.code
    return Challenge(kind, f"{route.method} {path}", replica, sent_s, time.monotonic(), code)
