"""`sacctmgr` and `sshare`, as far as programs use them: to list the caller's accounts.

A site that has described no tenant takes any name, and then both list none.
"""

import getpass
from collections.abc import Sequence

from hocket.client import Client
from hocket.slurm.options import Options, Syntax, cannot_honour

_SYNTAX = Syntax("n,noheader P,parsable2 o,format= s,associations U,Users u,users=")


def sacctmgr(arguments: Sequence[str]) -> int:
    options, words = _SYNTAX.parse(arguments, mixed=True)
    named = {name.lower(): it for name, is_pair, it in (w.partition("=") for w in words) if is_pair}
    match [
        word for word in words if "=" not in word and word.lower() not in ("withassoc", "where")
    ]:
        case ["list" | "show", "user" | "users" | "assoc" | "associations", *users] if (
            named.keys() <= {"format", "user"}
        ):
            _print(options | named, [*users, *filter(None, [named.get("user")])])
            return 0
    raise cannot_honour(f"`{' '.join(words)}`", "see `hocket quota` and `hocket members`")


def sshare(arguments: Sequence[str]) -> int:
    options, words = _SYNTAX.parse(arguments, mixed=True)
    _print(options, [*words, *filter(None, [options.get("users")])])
    return 0


def _print(options: Options, users: list[str]) -> None:
    fields = [
        it.partition("%")[0].title() for it in options.get("format", "Account,User").split(",")
    ]
    if others := set(fields) - {"Account", "User"}:
        raise cannot_honour(f"the field {min(others)}", "see `hocket shares` and `hocket usage`")
    with Client.for_site() as client:
        caller, tenants = client.whoami().name, client.usage().own_tenants
    if others := set(users) - {caller, getpass.getuser()}:
        raise cannot_honour(f"the user {min(others)}", "it lists only your own accounts")
    rows = [[caller if field == "User" else tenant for field in fields] for tenant in tenants]
    for row in [fields] * ("noheader" not in options) + rows:
        print(*row, sep="|" if "parsable2" in options else " ")
