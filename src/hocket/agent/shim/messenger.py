"""A program that gives a shim's word to the shims on its job's other servers. See `peers`.

It reads what to say, and to whom, from its input. It prints a line for each one that it is about
to tell, and another for each that has agreed, or whose port another job has by now. It tries the
rest again. It is a process of its own, since the network that jobs use may not be the shim's. It
imports nothing of ours, since it may outlive an upgrade.
"""

import json
import os
import select
import socket
import ssl
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

AT_ONCE = 16
MOST_REPLY_BYTES = 4096


def has_agreed(errand: dict[str, Any], tls: ssl.SSLContext, peer: list[Any], wait_s: float) -> bool:
    """A shim that does not know the request, being of an earlier release, will never agree."""
    try:
        with (
            socket.create_connection((peer[0], peer[1]), wait_s) as plain,
            tls.wrap_socket(plain, server_hostname=errand["name"]) as connection,
            connection.makefile("rb") as lines,
        ):
            os.write(1, b"reached %d\n" % peer[2])
            connection.sendall(json.dumps(errand["request"]).encode() + b"\n")
            reply = json.loads(lines.readline(MOST_REPLY_BYTES))
    except ConnectionRefusedError:
        return bool(errand["may_be_closed"])
    except (OSError, ValueError) as error:
        is_gone = isinstance(error, ssl.SSLCertVerificationError)
        return (is_gone or "UNRECOGNIZED_NAME" in str(error)) and errand["may_be_gone"]
    return "problem" in reply or reply["answer"]["agreed"]


def ask(errand: dict[str, Any], tls: ssl.SSLContext, peer: list[Any], wait_s: float) -> bool:
    if agrees := has_agreed(errand, tls, peer, wait_s):
        os.write(1, b"agreed %d\n" % peer[2])
    return agrees


def leave_with_the_shim() -> None:
    """The shim holds the other end of its output. It need not be its parent, as under sudo."""
    (poll := select.poll()).register(sys.stdout, 0)
    poll.poll()
    os._exit(1)


def main() -> None:
    threading.Thread(target=leave_with_the_shim, daemon=True).start()
    errand = json.load(sys.stdin)
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    tls.check_hostname = False
    os.write(key := os.memfd_create("hocket-step-key"), errand["key"].encode())
    tls.load_cert_chain(f"/proc/self/fd/{key}")
    tls.load_verify_locations(f"/proc/self/fd/{key}")
    left, wait_s = errand["peers"], errand["wait_s"]
    with ThreadPoolExecutor(AT_ONCE) as threads:
        while left:
            tries = [threads.submit(ask, errand, tls, peer, wait_s) for peer in left]
            left = [peer for peer, it in zip(left, tries, strict=True) if not it.result()]
            if left:
                time.sleep(errand["again_s"])
                wait_s = min(wait_s + 1, errand["most_wait_s"])


if __name__ == "__main__":
    main()
