"""The layout of a site folder. Each machine has a copy that holds only its own secrets.

site.toml                      where replicas, relays and the store are; the container runtime
cluster.toml                   racks, servers and links
person                         whom commands act as, where there are several people's credentials
revoked.toml                   credentials that replicas refuse, if there are any
fencing.toml                   the command by which replicas switch servers off, if there is one
stays.toml                     which replicas have joined later; `hocket issue` keeps it
unissued.toml                  the servers for which `hocket issue` has yet to run, in a new site
ca.pem                         the certificate that vouches for the replicas
browser-ca.pem                 the same, but good only for the replicas' hosts
callers-ca.pem, store-ca.pem   those that vouch for people, agents and relays, and for the store
credentials/user-alice.pem     a key with its certificate; also operator-, server-, replica-
credentials/store-0.pem        what replica 0 and its store member show to the store
credentials/tokens.key         what the replicas sign browsers' tokens with, and seal environments
credentials/*.key              any former ones of those, which still open what they sealed
authority/                     the keys that issue credentials; no running part needs them
"""

import os
from pathlib import Path
from typing import Annotated, Literal

from msgspec import Meta, Struct, structs

from hocket.model.relays import RelayAddress
from hocket.site.files import BadFile, bad_field, read_text, read_toml
from hocket.site.identity import Identity

Port = Annotated[int, Meta(ge=1, le=65535)]

MACHINE_SITE = Path("/etc/hocket")  # of a replica or a server, as the units in deploy/ have it
GUEST_FOLDER = "guest"  # only a guest's site has it; see `guest.records`
SITE_FILES = (
    *("site.toml", "cluster.toml", "person", "revoked.toml", "fencing.toml", "new-store"),
    *("ca.pem", "callers-ca.pem", "store-ca.pem", "browser-ca.pem", "credentials", "authority"),
    *("stays.toml", "unissued.toml"),
)


class ReplicaAddress(Struct, frozen=True, forbid_unknown_fields=True):
    host: Annotated[str, Meta(pattern=r"^[\w.-]+$")]
    api_port: Port = 7460  # people
    agent_port: Port = 7461
    peer_port: Port = 7462  # other replicas
    store_port: Port = 7463
    store_peer_port: Port = 7464
    supervisor_port: Port = 7465

    @property
    def api_url(self) -> str:
        return f"https://{self.host}:{self.api_port}"

    @property
    def store_url(self) -> str:
        return f"https://{self.host}:{self.store_port}"

    @property
    def store_peer_url(self) -> str:
        return f"https://{self.host}:{self.store_peer_port}"


class _File(Struct, forbid_unknown_fields=True):
    replicas: Annotated[tuple[ReplicaAddress, ...], Meta(min_length=1)]
    # With these, the site's own etcd is the store, and replicas run none. No gain was measured. It
    # is off because plain etcd, started from old disks, silently served 1 or 2 of 101 keys. Set
    # them only if you will do the supervisor's work, as docs/deploying.md lists it. See
    # journal/never-restart-from-a-disk.md.
    store_endpoints: tuple[Annotated[str, Meta(pattern="^https://")], ...] = ()
    # With this, a store that lost its quorum goes on with a majority of its disks after 4 s, where
    # it would wait for every replica or an operator. The downtime saved was not measured. It is off
    # because a rolled-back disk could then lose acknowledged jobs. Turn it on if no replica's disk
    # is ever put back from a copy. See journal/vouching-for-disks.md.
    trust_disks: bool = False
    # With a runtime, jobs may have an image. No gain was measured; an image of 1 GB delays a start
    # by 3 to 14 s. It is off because only the site knows its runtime and mounts. Name one if users
    # need images, and agents run as root. See journal/entering-a-container.md.
    container_runtime: str = ""
    # With a command, the leader runs it for each finished job. No gain was measured. It is off
    # because only the site knows who should hear. Name one for mail, chat or billing. See
    # journal/hearing-of-finished-jobs.md.
    finished_job_command: tuple[Annotated[str, Meta(pattern=r"^[^\x00]*$")], ...] = ()
    # Relays take the agents' pings and telemetry off the replicas' threads, and keep the agents
    # connected when a replica dies. There are none by default, because each is one more process to
    # run. List some above about 30,000 servers. See journal/relays.md.
    relays: tuple[RelayAddress, ...] = ()


class Site(Struct, frozen=True):
    folder: Path
    replicas: tuple[ReplicaAddress, ...]
    store_endpoints: tuple[
        str, ...
    ] = ()  # the site's own etcd; without, each replica runs a member
    trust_disks: bool = False  # as if `hocket store vouch` were run whenever it is needed
    container_runtime: str = ""  # for jobs with an image: a program, and any options
    finished_job_command: tuple[str, ...] = ()
    relays: tuple[RelayAddress, ...] = ()

    @property
    def store_urls(self) -> tuple[str, ...]:
        return self.store_endpoints or tuple(replica.store_url for replica in self.replicas)

    @property
    def site_file(self) -> Path:
        return self.folder / "site.toml"

    @property
    def cluster_file(self) -> Path:
        return self.folder / "cluster.toml"

    @property
    def person_file(self) -> Path:
        return self.folder / "person"

    @property
    def authority_folder(self) -> Path:
        return self.folder / "authority"

    @property
    def revoked_file(self) -> Path:
        return self.folder / "revoked.toml"

    @property
    def fencing_file(self) -> Path:
        return self.folder / "fencing.toml"

    @property
    def stays_file(self) -> Path:
        return self.folder / "stays.toml"

    @property
    def unissued_file(self) -> Path:
        return self.folder / "unissued.toml"

    @property
    def ca_file(self) -> Path:
        return self.folder / "ca.pem"

    @property
    def browser_ca_file(self) -> Path:
        return self.folder / "browser-ca.pem"

    @property
    def callers_ca_file(self) -> Path:
        return self.folder / "callers-ca.pem"

    @property
    def store_ca_file(self) -> Path:
        return self.folder / "store-ca.pem"

    @property
    def credentials_folder(self) -> Path:
        return self.folder / "credentials"

    @property
    def token_key_file(self) -> Path:
        return self.credentials_folder / "tokens.key"

    @property
    def key_files(self) -> list[Path]:
        """The present one comes first."""
        former = set(self.credentials_folder.glob("*.key")) - {self.token_key_file}
        return [self.token_key_file, *sorted(former)]

    def read_keys(self) -> list[bytes]:
        try:
            return [file.read_bytes() for file in self.key_files]
        except OSError as error:
            raise BadFile(f"{error.filename}: {error.strerror}") from None

    @property
    def new_store_file(self) -> Path:
        """A file whose presence allows an empty store to be created, once.

        Without it, an operator must run `hocket store create`.
        """
        return self.folder / "new-store"

    def credentials_file(self, identity: Identity) -> Path:
        return self.credentials_folder / f"{identity}.pem"

    def store_credentials_file(self, replica: int) -> Path:
        return self.credentials_folder / f"store-{replica}.pem"

    def only(self, role: Literal["replica", "relay", "server"]) -> int:
        """The number of the one replica, relay or server whose credentials are here."""
        files = list(self.credentials_folder.glob(f"{role}-*.pem"))
        if len(files) != 1:
            raise BadFile(
                f"{self.credentials_folder} has credentials for {len(files)} {role}s; "
                f"say which this is with --{role}"
            )
        return Identity.parse(files[0].stem).number

    def person(self, name: str | None = None) -> Identity:
        """Whom a client speaks as: the person named, else $HOCKET_USER, else the folder's own.

        In a hook on a server that has no person's credentials, it is that server.
        """
        people = [
            Identity.parse(file.stem)
            for role in ("operator", "user")
            for file in self.credentials_folder.glob(f"{role}-*.pem")
            if Identity.is_valid(file.stem)
        ]
        name = name or os.environ.get("HOCKET_USER")
        if not name and self.person_file.exists():
            name = read_text(self.person_file).strip()
        if not name and len({each.name for each in people}) > 1:
            raise BadFile(
                f"{self.credentials_folder} has several people's credentials; "
                f"put your name in $HOCKET_USER, or in {self.person_file}"
            )
        if found := [each for each in people if not name or each.name == name]:
            return found[0]
        if not name and "SLURM_SCRIPT_CONTEXT" in os.environ:
            server = f"server-{os.environ.get('HOCKET_SERVER')}"
            if Identity.is_valid(server) and self.credentials_file(Identity.parse(server)).exists():
                return Identity.parse(server)
        raise BadFile(
            f"{self.credentials_folder}: no credentials for {name or 'any user'}; "
            "an operator makes them with `hocket issue user NAME`"
        )


def load_site(folder: Path) -> Site:
    path = folder / "site.toml"
    file = read_toml(path, _File)
    if not file.store_endpoints and len(file.replicas) not in (1, 3, 5):
        raise bad_field(path, ["replicas"], "a store needs 3 or 5 replicas (or 1, for a trial)")
    if len({(relay.host, relay.port) for relay in file.relays}) < len(file.relays):
        raise bad_field(path, ["relays"], "two relays have the same host and port")
    return Site(folder.absolute(), **structs.asdict(file))


def site_folder(given: Path | None = None) -> Path:
    return given or Path(os.environ.get("HOCKET_SITE") or Path.home() / ".hocket")


def find_site(given: Path | None = None) -> Site:
    """The site folder: the one given, else the caller's own, else the machine's if readable."""
    folder = site_folder(given)
    is_named = given or os.environ.get("HOCKET_SITE")
    if not (is_named or folder.exists()) and os.access(MACHINE_SITE / "site.toml", os.R_OK):
        folder = MACHINE_SITE
    if not (folder / "site.toml").exists():
        raise BadFile(
            f"{folder}: no site is here; name one with --site or HOCKET_SITE, "
            "or make one with `hocket init`, or a lab with `hocket up`; "
            "a guest's appears by itself, once its allocation has begun"
        )
    return load_site(folder)
