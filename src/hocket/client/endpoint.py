"""One try of one request at one replica, and what can be known about how it went."""

import select
import ssl
from http.client import HTTPException, HTTPSConnection
from urllib.parse import urlsplit

import msgspec

from hocket.client import later_words
from hocket.client.idle import Idle
from hocket.client.timeouts import CONNECT_WITHIN_S
from hocket.model.api import Problem
from hocket.model.routes import KEY_HEADER


class Endpoint:
    """The HTTP connections to one replica, kept open between requests. It is thread-safe."""

    def __init__(self, url: str, tls: ssl.SSLContext) -> None:
        self.address = urlsplit(url).netloc
        self._tls = tls
        self._idle = Idle[HTTPSConnection]()

    def ask(
        self, method: str, target: str, body: bytes | None, within_s: float, key: str = ""
    ) -> bytes | Problem:
        """Makes one request.

        A failure before it is sent is known to have done nothing; after, not.
        """
        try:
            connection = self._reuse() or self._connect(min(within_s, CONNECT_WITHIN_S))
        except ssl.SSLCertVerificationError as error:
            return Problem("unavailable", f"not trusted by this site ({error.verify_message})")
        except OSError as error:
            return Problem("unavailable", _describe(error))
        try:
            connection.sock.settimeout(within_s)
            headers = {"Content-Type": "application/json", KEY_HEADER: key}
            connection.request(method, target, body, headers)
            response = connection.getresponse()
            content = response.read()
        except (OSError, HTTPException) as error:
            connection.close()
            return Problem("unknown", _describe(error))
        if not response.will_close:
            self._idle.put(connection)
        return content if response.status < 300 else _problem(response.status, content)

    def close(self) -> None:
        self._idle.close()

    def _reuse(self) -> HTTPSConnection | None:
        if (connection := self._idle.take()) is None:
            return None
        hung_up = select.poll()
        hung_up.register(connection.sock, select.POLLIN)
        if hung_up.poll(0):
            connection.close()
            return None
        return connection

    def _connect(self, within_s: float) -> HTTPSConnection:
        connection = HTTPSConnection(self.address, timeout=within_s, context=self._tls)
        connection.connect()
        return connection


def _problem(status: int, content: bytes) -> Problem:
    try:
        return later_words.decode(content, Problem)
    except msgspec.DecodeError:
        return Problem("malformed" if status < 500 else "unknown", f"HTTP status {status}")


def _describe(error: Exception) -> str:
    if isinstance(error, TimeoutError):
        return "no answer in time"
    if isinstance(error, ConnectionRefusedError):
        return "nothing is listening"
    if isinstance(error, ssl.SSLError) and "ALERT" in str(error.reason):
        return "it does not accept these credentials"
    if isinstance(error, ssl.SSLError | ConnectionError | HTTPException):
        return "the connection was dropped"
    return str(error)
