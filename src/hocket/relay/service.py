"""A relay as a process: its sockets."""

import asyncio
import logging
import signal
from functools import partial

from hocket.model.relays import FIRST_RELAY
from hocket.relay.callers import Doorway
from hocket.relay.relay import Relay
from hocket.relay.uplink import keep_calling
from hocket.scheduler.memory import pace_collector
from hocket.scheduler.transport.listening import bind, listen
from hocket.site.config import Site
from hocket.site.identity import Identity
from hocket.site.tls import client_context, relay_context, to_relay_context

logger = logging.getLogger(__name__)


async def serve_until_signalled(site: Site, me: int) -> None:
    stop = asyncio.Event()
    for signal_number in signal.SIGINT, signal.SIGTERM:
        asyncio.get_running_loop().add_signal_handler(signal_number, stop.set)
    identity, address = Identity.relay(me), site.relays[me]
    relay = Relay(me, len(site.relays), len(site.replicas))
    to_replicas, to_relays = client_context(site, identity), to_relay_context(site, identity)
    calls = {n: (it.host, it.agent_port, to_replicas) for n, it in enumerate(site.replicas)}
    calls |= {n: (it.host, it.port, to_relays) for n, it in enumerate(site.relays, FIRST_RELAY)}
    del calls[FIRST_RELAY + me]
    tls, welcome = relay_context(site, me), Doorway(relay).welcome
    with bind(address.host, address.port) as listener:
        logger.info("Relay %d listens at %s:%d.", me, address.host, address.port)
        async with asyncio.TaskGroup() as tasks:
            calling = (keep_calling(*to, partial(relay.new_link, n)) for n, to in calls.items())
            work = relay.run(), listen(listener, tls, welcome), pace_collector(), *calling
            duties = [tasks.create_task(each) for each in work]
            await stop.wait()
            for duty in duties:
                duty.cancel()
