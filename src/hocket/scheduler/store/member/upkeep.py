"""A running member's settings, its health, and keeping it within its quota."""

import logging
import socket

from msgspec import Struct, field

from hocket.scheduler.store.gateway import Gateway, Nothing
from hocket.site.config import Site

QUOTA_BYTES = 2**31
NEARLY_FULL = 0.9
DEADLINE_S = 1.0
DEFRAGMENT_DEADLINE_S = 60.0

log = logging.getLogger(__name__)


class Health(Struct, rename="camel"):
    leader: int = 0
    raft_index: int = 0  # the last that it knows to be committed
    db_size: int = 0
    db_size_in_use: int = 0
    errors: list[str] = []


class _Alarm(Struct):
    member: int = field(name="memberID", default=0)
    alarm: str = ""


class _Alarms(Struct):
    alarms: list[_Alarm] = []


def settings(site: Site, me: int, quota_bytes: int) -> dict[str, object]:
    replica = site.replicas[me]
    address = socket.gethostbyname(replica.host)
    tls = {
        "cert-file": site.store_credentials_file(me),
        "key-file": site.store_credentials_file(me),
        "trusted-ca-file": site.store_ca_file,
        "client-cert-auth": True,
    }
    return {
        **tls,
        **{f"peer-{name}": value for name, value in tls.items()},
        "experimental-peer-skip-client-san-verification": True,  # a host may have several addresses
        "listen-client-urls": f"https://{address}:{replica.store_port}",
        "listen-peer-urls": f"https://{address}:{replica.store_peer_port}",
        "advertise-client-urls": replica.store_url,
        "heartbeat-interval": 70,
        "election-timeout": 700,
        "pre-vote": True,
        "strict-reconfig-check": False,  # it would hold each join for 5 s; see Membership.replace
        "quota-backend-bytes": quota_bytes,
        "auto-compaction-retention": "10s",
        "snapshot-count": 5000,  # entries are large, and etcd holds this many in memory
        "max-wals": 2,
        "max-snapshots": 2,
    }


async def ask_health(gateway: Gateway, endpoint: str) -> Health:
    return await gateway.call(endpoint, "maintenance/status", {}, Health, DEADLINE_S)


async def free_space(gateway: Gateway, endpoint: str, health: Health, quota_bytes: int) -> None:
    """etcd's file never shrinks by itself, and its alarm never goes off again by itself."""
    if health.db_size > NEARLY_FULL * quota_bytes:
        if health.db_size_in_use < 0.8 * health.db_size:
            log.info("Defragmenting the store member, because its file is nearly at its quota")
            path = "maintenance/defragment"
            await gateway.call(endpoint, path, {}, Nothing, DEFRAGMENT_DEADLINE_S)
    elif any("NOSPACE" in error for error in health.errors):
        log.info("Letting the store take writes again, because there is space")
        path = "maintenance/alarm"
        for alarm in (await gateway.call(endpoint, path, {}, _Alarms, DEADLINE_S)).alarms:
            if alarm.alarm == "NOSPACE":
                request = {"action": "DEACTIVATE", "memberID": alarm.member, "alarm": alarm.alarm}
                await gateway.call(endpoint, path, request, Nothing, DEADLINE_S)
