"""A site's power command, which switches servers off, and the file `fencing.toml` that names it.

The command follows the interface of the ClusterLabs fence agents, such as `fence_ipmilan`. It reads
`name=value` lines. For `action=off` it exits with 0 once the server is off. For `action=status` it
exits with 0 if the server is on, and with 2 if it is off.
"""

from typing import Annotated

from msgspec import Meta, Struct
from msgspec.structs import replace

from hocket.model import hostlist
from hocket.site.config import Site
from hocket.site.files import bad_field, read_toml
from hocket.site.programs import ProgramResult, run_program

TIMEOUT_S = 60.0
UNANSWERED = "the power command has yet to say"  # begins the refusal of a fence that must wait
_OFF = 2

_Command = Annotated[tuple[str, ...], Meta(min_length=1)]
_Limit = Annotated[int, Meta(ge=1)] | None  # none: see `limits_of`
_Options = dict[Annotated[str, Meta(pattern=r"^[\w-]+\Z")], Annotated[str, Meta(pattern=r"^.*\Z")]]


class PowerFailed(Exception):
    pass


class Feeds(Struct, frozen=True, forbid_unknown_fields=True):
    """A second command, for all the power of a rack, since servers' controllers die with it."""

    command: _Command
    options: _Options = {}  # `{name}` in a value stands for the rack's name, such as rack7
    racks: dict[Annotated[str, Meta(pattern=r"^rack(0|[1-9][0-9]*)\Z")], _Options] = {}


class Power(Struct, frozen=True, forbid_unknown_fields=True):
    command: _Command
    options: _Options = {}  # `{name}` in a value stands for the server's name
    servers: dict[str, _Options] = {}  # by name or host list, options that differ
    silent_s: Annotated[float, Meta(ge=12, le=86_400)] = 30.0
    timeout_s: Annotated[float, Meta(ge=1, le=3600)] = TIMEOUT_S  # for one run of the command
    most_at_once: _Limit = None  # if more fall silent together, none is touched
    most_an_hour: _Limit = None
    feeds: Feeds | None = None
    # Whether servers that show as on are also switched off by the rack, or when drained, once their
    # jobs have stalled elsewhere. A job whose rack's switch has died then trains again after 76 s,
    # with no person. It is off because a rack that is only cut off looks the same, and somebody
    # must then switch it on again. Turn it on where a wide job's wait costs more than that. See
    # journal/fencing-a-rack.md.
    when_stalled: bool = False

    @property
    def of_racks(self) -> "Power | None":
        """The command for racks' feeds, which takes their names in place of servers'."""
        if not (feeds := self.feeds):
            return None
        return Power(feeds.command, feeds.options, feeds.racks, self.silent_s, self.timeout_s)

    async def is_off(self, server: str) -> bool:
        finished = await self._run("status", server)
        if finished.code not in (0, _OFF):
            raise PowerFailed(f"the power command gave no status: {finished.output}")
        return finished.code == _OFF

    async def switch_off(self, server: str) -> None:
        """Switches a server off, and then checks its status.

        The status alone proves nothing, since a broken command may well exit with 2 every time.
        """
        if (finished := await self._run("off", server)).code != 0:
            raise PowerFailed(f"the power command failed: {finished.output}")
        if not await self.is_off(server):
            raise PowerFailed("the power command says that it is still on")

    async def _run(self, action: str, server: str) -> ProgramResult:
        options = {"nodename": server, **self.options, **self.servers.get(server, {})}
        lines = (f"{key}={value.replace('{name}', server)}\n" for key, value in options.items())
        return await run_program(self.command, self.timeout_s, f"{''.join(lines)}action={action}\n")


def limits_of(power: Power, servers: int) -> tuple[int, int]:
    """At once, and in an hour. By default well above what a site's unrelated faults reach."""
    return (
        power.most_at_once or max(2, servers // 10_000),
        power.most_an_hour or max(6, servers // 2_000),
    )


# Automatic fencing is off until `fencing.toml` exists. With it a dead server held its jobs for
# about 40 s, or 50 s if the leader died too; without, it holds them until an operator fences it. It
# is off because only the site has a power command, and a wrong one kills real jobs. Turn it on once
# yours is seen to switch off the right server. See journal/fencing-without-a-person.md.
def load_power(site: Site) -> Power | None:
    if not site.fencing_file.exists():
        return None
    power = read_toml(site.fencing_file, Power)
    for each in filter(None, (power, power.of_racks)):
        if any("action" in options for options in (each.options, *each.servers.values())):
            raise bad_field(site.fencing_file, ["action"], "Hocket chooses the action")
    try:
        return replace(power, servers=_by_server(power.servers))
    except ValueError as error:
        raise bad_field(site.fencing_file, ["servers"], str(error)) from None


def _by_server(tables: dict[str, _Options]) -> dict[str, _Options]:
    """Where two tables name a server, that for fewer prevails."""
    by_server: dict[str, _Options] = {}
    expanded = [(hostlist.expand(hosts), options) for hosts, options in tables.items()]
    for names, options in sorted(expanded, key=lambda table: -len(table[0])):
        by_server |= {name: by_server.get(name, {}) | options for name in names}
    return by_server
