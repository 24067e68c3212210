"""Who is at the other end of a connection. Only credentials decide that, never a message."""

import functools
import re
import ssl
from collections.abc import Mapping
from contextlib import suppress
from typing import Any, Literal, Self, get_args

from msgspec import Struct

Role = Literal["replica", "relay", "server", "user", "operator"]

SERIAL_RANDOM_BITS = 64  # the rest of a certificate's serial number is its time of issue


class Identity(Struct, frozen=True):
    role: Role
    name: str  # a person's login name, or the number of a replica, relay or server

    def __post_init__(self) -> None:
        pattern = r"\w[\w.-]{0,31}" if self.is_person else r"0|[1-9]\d{0,8}"
        if self.role not in get_args(Role) or not re.fullmatch(pattern, self.name, re.ASCII):
            raise ValueError(f"{self.name!r} is not a valid name for a {self.role}")

    def __str__(self) -> str:
        return f"{self.role}-{self.name}"

    @classmethod
    def parse(cls, text: str) -> Self:
        role, _, name = text.partition("-")
        for known in get_args(Role):
            if role == known:
                return cls(known, name)
        raise ValueError(f"{text!r} is not an identity such as user-alice")

    @classmethod
    def is_valid(cls, text: str) -> bool:
        with suppress(ValueError):
            return bool(cls.parse(text))
        return False

    @classmethod
    def replica(cls, number: int) -> Self:
        return cls("replica", str(number))

    @classmethod
    def relay(cls, number: int) -> Self:
        return cls("relay", str(number))

    @classmethod
    def server(cls, number: int) -> Self:
        return cls("server", str(number))

    @property
    def number(self) -> int:
        return int(self.name)

    @property
    def is_person(self) -> bool:
        return self.role in ("user", "operator")


class Credential(Struct, frozen=True):
    """What a certificate or a token proves."""

    identity: Identity
    issued_ms: int
    expires_s: int


def credential_of(certificate: Mapping[str, Any] | None) -> Credential | None:
    """From a verified peer certificate: `transport.get_extra_info("peercert")`."""
    if not certificate:
        return None
    name = dict(pair for part in certificate["subject"] for pair in part)["commonName"]
    issued_ms = int(certificate["serialNumber"], 16) >> SERIAL_RANDOM_BITS
    return Credential(Identity.parse(name), issued_ms, _seconds(certificate["notAfter"]))


def identity_of(certificate: Mapping[str, Any] | None) -> Identity | None:
    credential = credential_of(certificate)
    return credential.identity if credential else None


_seconds = functools.lru_cache(maxsize=1024)(ssl.cert_time_to_seconds)
