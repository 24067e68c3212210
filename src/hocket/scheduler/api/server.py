"""The HTTP server: authentication, rate limits, decoding, and the call of a route's handler."""

import asyncio
import logging
import re
import time
from collections.abc import Callable
from contextlib import nullcontext
from functools import partial
from typing import Any

import msgspec
from aiohttp import web
from aiohttp.http import HttpProcessingError, RawRequestMessage
from aiohttp.typedefs import Handler
from msgspec.structs import replace
from prometheus_client import CONTENT_TYPE_LATEST

from hocket.model import routes
from hocket.model.api import MAX_BODY_BYTES, Problem, ProblemCode, Submission
from hocket.model.formats import API, FormatMismatch
from hocket.model.routes import HTTP_STATUS, Route, Takes
from hocket.model.spec import Name, in_words
from hocket.scheduler.api import (
    audit,
    calendar,
    cancelling,
    candidates,
    history_pages,
    job_lists,
    job_signals,
    jobs,
    openapi,
    overview,
    server_lists,
    sharing,
    site,
    steps,
    tap,
    wait_phrases,
)
from hocket.scheduler.api.calls import Call, Services
from hocket.scheduler.api.metrics import Metrics
from hocket.scheduler.api.shares import Kind, Shares
from hocket.scheduler.core.state.commands import Refused
from hocket.scheduler.history import copying
from hocket.scheduler.replication.proposals import UNKNOWN, RefusedByTheLog
from hocket.scheduler.timeouts import LAST_WORD_S, REQUEST_S, SENDING_S, STORE_SILENT_S, now_s
from hocket.site.identity import Credential

STRANGERS = "a caller without valid credentials"  # they all share one limit
PROBERS, PROBES = "a probe without valid credentials", ("/healthz", "/readyz")  # and these another
HANDLERS = (
    jobs.handlers
    | job_lists.handlers
    | job_signals.handlers
    | overview.handlers
    | server_lists.handlers
    | sharing.handlers
    | site.handlers
    | steps.handlers
    | tap.handlers
    | wait_phrases.handlers
)
HANDLERS |= calendar.handlers | audit.handlers | cancelling.handlers | candidates.handlers
TIMED = {f"{route.method} {route.path}" for route in HANDLERS}
SURVEYS = {
    f"GET {it.path}"
    for it in (
        routes.AUDIT,
        routes.CANDIDATES,
        routes.FLOWS,
        routes.JOBS,
        routes.ROWS,
        routes.QUEUE,
        routes.SERVERS,
        routes.LINKS,
        routes.CIRCLE,
        routes.USAGE,
        routes.SHARES,
    )
} | {"GET /metrics"}
SUBMITS = f"{routes.SUBMIT.method} {routes.SUBMIT.path}"
BULKY_BYTES = 4096  # of a submission
UNBLOCKED_BYTES = 32 * 1024  # unsent; half of what pauses a writer, which leaves room for headers

_BEGAN_S = web.RequestKey("began_s", float)
_WAITS_TO_SEND = web.RequestKey("waits_to_send", bool)
_CREDENTIAL = web.RequestKey[Credential | None]("credential")

_encoder = msgspec.json.Encoder()


def make_runner(services: Services, mount: Callable[[web.Application], None]) -> web.AppRunner:
    server = _Server(services)
    app = web.Application(client_max_size=MAX_BODY_BYTES, middlewares=[server.limit])
    for route in HANDLERS:
        app.router.add_route(route.method, route.path, partial(server.serve, route))
    app.router.add_get("/healthz", server.health)
    app.router.add_get("/readyz", server.readiness)
    app.router.add_get("/metrics", server.metrics)
    app.router.add_get("/openapi.json", server.description)
    for path in copying.READ_PATH, copying.WRITE_PATH:
        app.router.add_post(path, server.history)
    mount(app)
    return _Runner(
        app, logger=_logger, access_log=None, shutdown_timeout=1.0, auto_decompress=False
    )


class _Runner(web.AppRunner):
    """Hides `Expect` from aiohttp, which would answer it ahead of the rate limit."""

    async def setup(self) -> None:
        await super().setup()
        assert self.server
        make_request = self.server.request_factory

        def without_expect(message: RawRequestMessage, *rest: Any) -> web.BaseRequest:
            if "Expect" not in message.headers:
                return make_request(message, *rest)
            headers = message.headers.copy()
            expected = [value.lower() for value in headers.popall("Expect")]
            request = make_request(message._replace(headers=type(message.headers)(headers)), *rest)
            request[_WAITS_TO_SEND] = "100-continue" in expected and message.version >= (1, 1)
            return request

        self.server.request_factory = without_expect


def _waited_s(request: web.Request) -> float:
    """Since the proxy passed it on, as when this replica was stalled. It still gets a moment."""
    sent_s: float | None = request.get_extra_info("sent_s")
    return min(max(0.0, time.monotonic() - sent_s), REQUEST_S - LAST_WORD_S) if sent_s else 0.0


def _kind(label: str, request: web.Request) -> Kind:
    if label == SUBMITS:
        size_bytes = request.content_length
        if size_bytes is None or size_bytes > BULKY_BYTES:
            return "bulky"
        return "brief" if request.content.is_eof() else "plain"
    if label == f"{routes.CANCEL_SEVERAL.method} {routes.CANCEL_SEVERAL.path}":
        return "bulky"
    return "survey" if label in SURVEYS else "plain"


def _is_our_fault(record: logging.LogRecord) -> bool:
    """Keeps malformed requests out of the log, or anyone could fill it with tracebacks."""
    return not (record.exc_info and isinstance(record.exc_info[1], HttpProcessingError))


_logger = logging.getLogger(__name__)
_logger.addFilter(_is_our_fault)


class _Server:
    def __init__(self, services: Services) -> None:
        self._services = services
        self._metrics = Metrics(services)
        self._shares = Shares(self._check_store)
        self._description = msgspec.Raw(_encoder.encode(openapi.document(HANDLERS)))

    @web.middleware
    async def limit(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        """Applies the caller's rate limit. Every request passes here, even one with no route."""
        request[_BEGAN_S] = now_s() - _waited_s(request)
        credential = request[_CREDENTIAL] = self._credential_shown(request)
        resource = request.match_info.route.resource
        nobody = PROBERS if resource and resource.canonical in PROBES else STRANGERS
        caller = credential.identity.name if credential and self._admits(credential) else nobody
        label = f"{request.method} {resource.canonical}" if resource else "no route"
        try:
            answer = partial(_answer, request, handler)
            response = await self._shares.serve(caller, _kind(label, request), answer)
        except Refused as refusal:
            # A probe has waited like any request, and its answer costs no more than a refusal.
            is_probe = caller == PROBERS
            response = await _handle(request, handler) if is_probe else _problem(refusal.problem)
        if label in TIMED:
            took_s = now_s() - request[_BEGAN_S]
            self._metrics.request_s.labels(label, response.status).observe(took_s)
        return response

    async def serve(self, route: Route[Any, Any], request: web.Request) -> web.Response:
        """Handles a request within one overall time limit, besides those of its several steps."""
        credential = self._authenticate(request, route)
        self._check_not_halted("unavailable")
        self._services.replica.check_caught_up()
        is_sure = False
        try:
            async with asyncio.timeout_at(request[_BEGAN_S] + REQUEST_S + LAST_WORD_S):
                return _json(await self._call(route, request, credential))
        except RefusedByTheLog:
            is_sure = True
            raise
        except TimeoutError:
            if route.method == "GET":
                raise Refused("unavailable", "this replica could not answer in time") from None
            raise Refused(UNKNOWN.code, UNKNOWN.message) from None
        finally:  # no answer that was made from half an entry may leave
            if not is_sure:
                self._check_not_halted("unavailable" if route.method == "GET" else "unknown")

    def _check_store(self) -> None:
        if now_s() - self._services.replica.log_follower.unanswered_s > STORE_SILENT_S:
            raise Refused("unavailable", "this replica cannot reach the store's quorum")

    def _check_not_halted(self, code: ProblemCode) -> None:
        if failure := self._services.replica.failure:
            raise Refused(code, failure)

    async def health(self, request: web.Request) -> web.Response:
        return web.Response(text="ok\n")

    async def readiness(self, request: web.Request) -> web.Response:
        self._check_not_halted("unavailable")
        self._services.replica.check_ready()
        return web.Response(text="ok\n")

    async def metrics(self, request: web.Request) -> web.Response:
        self._authenticate(request)
        body = await self._metrics.render()
        self._authenticate(request)  # again, since it may have read the log meanwhile
        return web.Response(body=body, headers={"Content-Type": CONTENT_TYPE_LATEST})

    async def description(self, request: web.Request) -> web.Response:
        self._authenticate(request)
        self._services.replica.check_caught_up()
        return _json(self._description)

    async def history(self, request: web.Request) -> web.Response:
        credential = request[_CREDENTIAL]
        if not (credential and credential.identity.role == "replica" and self._admits(credential)):
            raise Refused("forbidden", "only a replica's credentials may copy the history")
        self._services.replica.check_caught_up()
        return await history_pages.serve(self._services.replica, request)

    async def _call(
        self, route: Route[Any, Any], request: web.Request, credential: Credential
    ) -> object:
        if route.operator and credential.identity.role != "operator":
            raise Refused("forbidden", "only an operator may do that")
        given = await _decode(route, request)
        return await HANDLERS[route](Call(self._services, credential, request, given))

    def _credential_shown(self, request: web.Request) -> Credential | None:
        if (header := request.headers.get("Authorization")) is not None:
            return self._services.authenticator.credential_in(header.removeprefix("Bearer "))
        # A browser that holds a certificate would show it on behalf of any site's page.
        return None if "Origin" in request.headers else request.get_extra_info("credential")

    def _admits(self, credential: Credential) -> bool:
        return self._services.authenticator.admits(credential, self._services.replica.clock())

    def _authenticate(
        self, request: web.Request, route: Route[Any, Any] | None = None
    ) -> Credential:
        credential = request[_CREDENTIAL]
        if credential is None and "Origin" in request.headers:
            raise Refused("unauthenticated", "a web page must show a token")
        if credential is None:
            raise Refused("unauthenticated", "show a certificate or a token")
        if not self._admits(credential):
            raise Refused("unauthenticated", "these credentials have expired or been revoked")
        if not (
            credential.identity.is_person
            or (credential.identity.role == "server" and route in routes.FOR_HOOKS)
        ):
            raise Refused("forbidden", f"the API is for people, not for {credential.identity}")
        return credential


async def _decode(route: Route[Takes, Any], request: web.Request) -> Takes:
    try:
        if name := request.match_info.get("tenant") or request.match_info.get("pool"):
            msgspec.convert(name, Name)
        if len(query := dict(request.query)) < len(request.query):
            raise Refused("malformed", "a query may give each field only once")
        if route.method == "GET":
            return msgspec.convert(query, route.takes, strict=False)
        if query:
            raise Refused("malformed", f"a {route.method} takes its fields in its body, as JSON")
        if request.get(_WAITS_TO_SEND) and request.transport:
            request.transport.write(b"HTTP/1.1 100 Continue\r\n\r\n")
        if request.content.is_eof() and 0 < (request.content_length or 0) <= route.most_bytes:
            return _from_json(request.content.read_nowait(), route.takes)
        async with asyncio.timeout(REQUEST_S):
            body = await request.clone(client_max_size=route.most_bytes).read()
        return _from_json(body, route.takes)
    except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
        raise Refused("malformed", in_words(error)[:500]) from None
    except web.HTTPRequestEntityTooLarge:
        raise _too_large() from None
    except OSError:  # as when a cut delays it, which is no fault of the request's
        raise Refused("unavailable", "the request did not arrive in time") from None
    except (web.RequestPayloadError, HttpProcessingError):
        raise Refused("malformed", "the body did not arrive whole") from None


def _from_json(body: bytes, takes: type[Takes]) -> Takes:
    if len(body) > MAX_BODY_BYTES and b'"script"' not in body:
        raise _too_large()
    given = msgspec.json.decode(body or b"{}", type=takes)
    if isinstance(given, Submission) and len(body) > MAX_BODY_BYTES:
        rest = replace(given, spec=given.spec.with_script(""))
        if len(_encoder.encode(rest)) > MAX_BODY_BYTES:
            raise _too_large()
    return given


def _too_large() -> Refused:
    return Refused("too_large", f"a request may have {MAX_BODY_BYTES} bytes, beside a batch script")


async def _handle(request: web.Request, handler: Handler) -> web.StreamResponse:
    try:
        response = await handler(request)
    except Refused as refusal:
        response = _problem(refusal.problem)
    except web.HTTPNotFound:
        response = _problem(Problem("not_found", _no_route(request)))
    except web.HTTPMethodNotAllowed as error:
        allowed = ", ".join(sorted(error.allowed_methods))
        message = f"{_no_route(request)}; that path takes {allowed}"
        response = _problem(Problem("wrong_method", message))
        response.headers["Allow"] = allowed
    return response


async def _answer(request: web.Request, handler: Handler) -> web.StreamResponse:
    """Sends the answer within the caller's limit, so that unread answers cannot pile up."""
    response = await _handle(request, handler)
    try:
        async with (
            nullcontext() if _goes_at_once(request, response) else asyncio.timeout(SENDING_S)
        ):
            await response.prepare(request)
            await response.write_eof()
    except OSError:
        if request.transport:
            request.transport.abort()
    return response


def _goes_at_once(request: web.Request, response: web.StreamResponse) -> bool:
    """If so it needs no timer."""
    body = response.body if isinstance(response, web.Response) else None
    if not (isinstance(body, bytes) and request.transport):
        return False
    unsent_bytes = request.transport.get_write_buffer_size() + len(body)
    return unsent_bytes < UNBLOCKED_BYTES


def _no_route(request: web.Request) -> str:
    try:
        if asked := re.match(r"/v(\d{1,9})/", request.path, re.ASCII):
            API.check("the request", int(asked[1]))
    except FormatMismatch as mismatch:
        return str(mismatch)
    return f"there is no route for {request.method} {request.raw_path}"


def _json(body: object, status: int = 200) -> web.Response:
    return web.Response(body=_encoder.encode(body), status=status, content_type="application/json")


def _problem(problem: Problem) -> web.Response:
    response = _json(problem, HTTP_STATUS[problem.code])
    if problem.code in ("retry_later", "unavailable"):
        response.headers["Retry-After"] = "1"
    elif problem.code == "unauthenticated":
        response.headers["WWW-Authenticate"] = "Bearer"
    return response
