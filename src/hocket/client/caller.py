"""Retries: makes one call by as many tries across the replicas as fit in the time allowed.

A try that was sent and not answered may take effect at any later moment. So once a change has had
such a try, only success settles it. A later refusal applies to the later try alone, and the call
ends as unknown, never as refused. All tries carry one idempotency key, so none takes effect after a
success.
"""

import json
import locale
import os
import random
import secrets
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from contextvars import ContextVar
from urllib.parse import quote, urlencode

import msgspec

from hocket.client import later_words
from hocket.client.endpoint import Endpoint
from hocket.client.errors import OutcomeUnknown, Refused, Unavailable
from hocket.client.logins import NOT_TEXT
from hocket.client.timeouts import FIRST_PAUSE_S, FIRST_TRY_S, LONGEST_PAUSE_S, LONGEST_TRY_S
from hocket.model import routes
from hocket.model.api import MAX_BODY_BYTES, Problem
from hocket.model.formats import API, FormatMismatch
from hocket.model.routes import Gives, Route, Takes

WORTH_ANOTHER_TRY = ("unavailable", "retry_later", "unknown")

_taken_s: ContextVar[list[float]] = ContextVar("taken_s")  # by each call of a `one_deadline`


@contextmanager
def one_deadline() -> Iterator[None]:
    """This thread's calls in here have the time of one. The time between them does not count."""
    token = _taken_s.set(_taken_s.get([]))
    try:
        yield
    finally:
        _taken_s.reset(token)


class Caller:
    def __init__(self, replicas: Sequence[Endpoint]) -> None:
        self._random = random.Random()  # the global generator is the program's, and may be seeded
        self._replicas = self._random.sample(replicas, len(replicas))
        # Asked after each round without an answer. It gives the replicas if they have moved.
        self.moved: Callable[[], list[Endpoint]] = list
        self.advice = ""  # for when none serves

    @property
    def preferred(self) -> Endpoint:
        return self._replicas[0]

    def call(
        self, route: Route[Takes, Gives], given: Takes, within_s: float, **parts: object
    ) -> Gives:
        began_s, taken_s = time.monotonic(), _taken_s.get([])
        try:
            return self._call(route, given, parts, within_s, within_s - sum(taken_s))
        finally:
            taken_s.append(time.monotonic() - began_s)

    def _call(
        self,
        route: Route[Takes, Gives],
        given: Takes,
        parts: dict[str, object],
        within_s: float,
        left_s: float,
    ) -> Gives:
        target, body = _encode(route, given, parts)
        key = secrets.token_hex(16)
        once = route is routes.HANDOVER  # a second one would move the lead on again
        problems: dict[str, Problem] = {}
        in_doubt, deadline_s = False, time.monotonic() + left_s
        for replica, patience_s in self._tries(deadline_s, once):
            answer = replica.ask(route.method, target, body, patience_s, key)
            if isinstance(answer, bytes):
                self._prefer(replica)
                return _decode(route, answer)
            # A try that the deadline cut short says less than that replica's earlier answer.
            if time.monotonic() < deadline_s or answer.code not in WORTH_ANOTHER_TRY:
                problems[replica.address] = answer
            problems.setdefault(replica.address, answer)
            in_doubt |= answer.code == "unknown" and route.method != "GET"
            if answer.code not in WORTH_ANOTHER_TRY and not in_doubt:
                raise Refused(answer.code, answer.message)
            if answer.code not in WORTH_ANOTHER_TRY or (once and in_doubt):
                break
        if in_doubt:
            raise OutcomeUnknown(f"it is not known whether this took effect ({_tell(problems)})")
        busy = any(problem.code == "retry_later" for problem in problems.values())
        raise Unavailable(
            "retry_later" if busy else "unavailable",
            f"no replica could serve this within {within_s:g} s, "
            f"and it changed nothing ({_tell(problems) or 'the time ran out'}){self.advice}",
        )

    def close(self) -> None:
        for replica in self._replicas:
            replica.close()

    def _tries(self, deadline_s: float, once: bool) -> Iterator[tuple[Endpoint, float]]:
        """Each replica in turn with how long to wait for it, round after round."""
        patience_s = LONGEST_TRY_S if once else FIRST_TRY_S
        pause_s = FIRST_PAUSE_S
        while replicas := self._replicas:
            for replica in replicas:
                left_s = deadline_s - time.monotonic()
                if left_s <= 0:
                    return
                yield replica, min(patience_s, left_s)
            time.sleep(self._random.uniform(pause_s / 2, pause_s))
            patience_s = min(2 * patience_s, LONGEST_TRY_S)
            pause_s = min(2 * pause_s, LONGEST_PAUSE_S)
            if moved := self.moved():
                self.close()
                self._replicas = moved

    def _prefer(self, replica: Endpoint) -> None:
        self._replicas = sorted(self._replicas, key=lambda other: other is not replica)


def _encode(
    route: Route[Takes, Gives], given: Takes, parts: dict[str, object]
) -> tuple[str, bytes | None]:
    """A name is for people, so it may be in the caller's encoding. All else keeps its bytes."""
    fields = msgspec.to_builtins(given)
    for named in fields, fields.get("spec", {}):
        if isinstance(name := named.get("name"), str) and NOT_TEXT.search(name):
            named["name"] = os.fsencode(name).decode(locale.getencoding(), "surrogateescape")
    try:
        path = route.path.format_map({name: quote(str(part), "") for name, part in parts.items()})
        if route.method == "GET":
            return f"{path}?{urlencode(fields)}", None
        # msgspec would write NaN as null, and null has a meaning.
        body = json.dumps(
            fields, allow_nan=False, ensure_ascii=False, separators=(",", ":")
        ).encode()
    except UnicodeEncodeError as error:
        text = ascii(error.object[: error.end].rpartition('"')[2][-40:]).replace(r"\udc", r"\x")
        why = f"{text} is not UTF-8; convert it with iconv"
        raise Refused("malformed", f"the request cannot be written, since {why}") from None
    except ValueError as error:
        raise Refused("malformed", f"the request cannot be written: {error}") from None
    script = fields.get("spec", {}).get("batch", {}).get("script", "")
    if len(body) - len(msgspec.json.encode(script)) * bool(script) > MAX_BODY_BYTES:
        raise Refused("too_large", f"the request is over the limit of {MAX_BODY_BYTES} bytes")
    return path, body


def _decode(route: Route[Takes, Gives], answer: bytes) -> Gives:
    try:
        return later_words.decode(answer, route.gives)
    except msgspec.DecodeError as error:
        raise FormatMismatch(
            f"the request succeeded, but its answer cannot be read ({error}); {API.advice}"
        ) from None


def _tell(problems: dict[str, Problem]) -> str:
    addresses: dict[str, list[str]] = {}
    for address, problem in sorted(problems.items()):
        addresses.setdefault(problem.message, []).append(address)
    return "; ".join(f"{', '.join(where)}: {what}" for what, where in addresses.items())
