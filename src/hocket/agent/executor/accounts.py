"""Whose account a job runs under."""

import os
import pwd
from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path

from hocket.agent.shim.orders import UnixAccount
from hocket.model.errors import HocketError

FIRST_PERSON_UID = 1000  # below it are root and the system's own accounts


class MissingAccount(HocketError):
    """A prolog may yet make it."""


@dataclass(frozen=True)
class Accounts:
    """A user gets the account that the operator has mapped, or else the one of the same name."""

    credentials: Path  # the agent's, which no job may read
    mapped: Mapping[str, str]

    def __post_init__(self) -> None:
        if self.credentials.stat().st_mode & 0o077:
            raise HocketError(f"jobs could read {self.credentials}; run `chmod 600` on it")

    def name_of(self, user: str) -> str:
        return self.mapped.get(user, user)

    def find(self, user: str) -> tuple[UnixAccount, dict[str, str]]:
        """The account, and the variables that a login would set."""
        name = self.name_of(user)
        try:
            entry = pwd.getpwnam(name)
        except KeyError:
            advice = "an operator can make one, or name another with the agent's --accounts"
            lack = f"this server has no account {name!r} for user {user}"
            is_an_id = name.isdecimal()  # to a hook's `chown` or `find`, and so another's
            raise (HocketError if is_an_id else MissingAccount)(f"{lack}; {advice}") from None
        if entry.pw_uid in (0, self.credentials.stat().st_uid):
            raise HocketError(f"account {name!r} could read the agent's credentials")
        if entry.pw_uid < FIRST_PERSON_UID and user not in self.mapped:
            raise HocketError(f"{name!r} is a system account, and no operator has mapped it")
        groups = os.getgrouplist(name, entry.pw_gid)
        account = UnixAccount(uid=entry.pw_uid, gid=entry.pw_gid, groups=groups)
        return account, {"HOME": entry.pw_dir, "USER": name, "LOGNAME": name}
