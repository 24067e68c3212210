"""Where to listen, so as to be reached at a name of this machine."""

import socket
from ipaddress import ip_address


def listening_host(host: str) -> str:
    """That host, or all addresses if this machine alone takes the name for loopback.

    Debian's and Ubuntu's /etc/hosts give a machine's own name as 127.0.1.1.
    """
    address = str(min(socket.getaddrinfo(host, None))[4][0])
    is_meant = address == host or "localhost" in host.split(".") or host == "ip6-localhost"
    if is_meant or not ip_address(address).is_loopback:
        return host
    return "::" if ":" in address else "0.0.0.0"
