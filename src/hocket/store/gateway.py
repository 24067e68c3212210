"""Calls to one etcd member, through its JSON gateway."""

import ssl
from typing import TypeVar

import aiohttp
import msgspec
from msgspec import Struct

from hocket.model.errors import HocketError
from hocket.store.patience import own_timeout

T = TypeVar("T")


class OutcomeUnknown(HocketError):
    """The request may have been carried out, may still be, or may never be."""


class StoreFull(OutcomeUnknown):
    """The store is out of space. etcd may say so of a write that it has just carried out."""


class NotTaken(OutcomeUnknown):
    """This member did nothing with the request, so another may be asked at once."""


class NoAnswer(OutcomeUnknown):
    """The deadline passed."""


class Nothing(Struct):
    """An answer whose content is of no interest."""


class _Failure(Struct):
    message: str = ""


class Gateway:
    def __init__(self, context: ssl.SSLContext) -> None:
        self.session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(ssl=context),
            timeout=aiohttp.ClientTimeout(),  # its `total` can lose a cancellation: never set that
            skip_auto_headers=["Accept"],  # etcd logs a warning for each request that has it
        )

    async def call(
        self, endpoint: str, path: str, request: object, answer: type[T], deadline_s: float
    ) -> T:
        """Makes one call. It asks a member with no leader to refuse at once, instead of waiting."""
        try:
            async with (
                own_timeout(deadline_s),
                self.session.post(
                    f"{endpoint}/v3/{path}",
                    data=msgspec.json.encode(request),
                    headers={"Grpc-Metadata-Hasleader": "true"},
                ) as response,
            ):
                body = await response.read()
            if response.status != 200:
                raise _error(endpoint, msgspec.json.decode(body, type=_Failure).message)
            return msgspec.json.decode(body, type=answer, strict=False)
        except aiohttp.ClientConnectorError as error:
            raise NotTaken(f"the store at {endpoint} is not there: {error.os_error}") from None
        except TimeoutError:
            raise NoAnswer(f"the store at {endpoint} was silent for {deadline_s:.1f} s") from None
        except (aiohttp.ClientError, OSError, msgspec.DecodeError) as error:
            raise OutcomeUnknown(f"the store at {endpoint} broke off: {error}") from None


def _error(endpoint: str, message: str) -> OutcomeUnknown:
    sentence = f"the store at {endpoint} says: {message.removeprefix('etcdserver: ')}"
    if "database space exceeded" in message:
        return StoreFull(sentence)
    if message.endswith(("not supported for learner", "etcdserver: no leader")):
        return NotTaken(sentence)
    return OutcomeUnknown(sentence)
