"""The commands that show and change pools."""

from collections.abc import Sequence
from typing import Annotated, Any

import msgspec

from hocket.cli.options import SiteFolder, duration_s
from hocket.cli.output import AsJson, print_json, print_table, tell_of
from hocket.cli.signatures import Argument, Option
from hocket.client import Client
from hocket.model import routes, words
from hocket.model.api import PoolSettings
from hocket.model.errors import HocketError
from hocket.model.pool import PoolView
from hocket.model.spec import in_words

_LIMITS = "usual-limit", "longest-limit"


def pools(site: SiteFolder = None, as_json: AsJson = False) -> None:
    """List the kinds of server that a job can ask for with --pool. A * marks the default."""
    with Client.for_site(site) as client:
        found = client.pools()
    if as_json:
        print_json(found)
    else:
        print_pools(found)


def print_pools(found: Sequence[PoolView]) -> None:
    print_table(
        [
            "pool",
            "servers",
            "up",
            "accelerators",
            "busy",
            "free",
            "queued-jobs",
            *_LIMITS,
            "each-server",
        ],
        [
            [
                each.name + "*" * (each is found[0]),
                each.servers,
                each.servers_up,
                each.accelerators,
                each.busy_accelerators,
                each.free_accelerators,
                each.queued_jobs,
                *(
                    words.duration(s) if s else "none"
                    for s in (each.limit_if_none_s, each.longest_limit_s)
                ),
                each.description,
            ]
            for each in found
        ],
        dict.fromkeys(_LIMITS, "none"),
    )


def _limit(name: str, text: str) -> Any:
    def parse(given: str) -> float:
        return 0.0 if given in ("none", "0") else duration_s(given)

    return Option(name, parser=parse, metavar="DURATION", help=f"{text}, or none.")


def pool(
    name: Annotated[str, Argument(help="What jobs give as --pool.")],
    accelerators_per_server: Annotated[
        int | None, Option(help="A new pool needs this, and it cannot change.")
    ] = None,
    accelerator: Annotated[str | None, Option(help="Their type, such as H100.")] = None,
    cores_per_server: Annotated[int | None, Option(help="That jobs may use.")] = None,
    memory_gib: Annotated[float | None, Option(help="That jobs may use, on each server.")] = None,
    server_gbps: Annotated[
        float | None, Option(help="What a server can send. By default as in the default pool.")
    ] = None,
    usual_limit_s: Annotated[
        float | None, _limit("--usual-limit", "The time limit of a new job that gives none")
    ] = None,
    longest_limit_s: Annotated[
        float | None, _limit("--longest-limit", "The most that a new job may ask for")
    ] = None,
    site: SiteFolder = None,
    as_json: AsJson = False,
) -> None:
    """Add a pool, or change what its servers have. `hocket server add --pool` then fills it."""
    given = {
        field: value for field, value in locals().items() if field in PoolSettings.__struct_fields__
    }
    try:
        settings = msgspec.convert(given, PoolSettings)
    except msgspec.ValidationError as error:
        raise HocketError(in_words(error)) from None
    with Client.for_site(site) as client:
        done = client.call(routes.SET_POOL, settings, pool=name)
    tell_of(done, as_json)
