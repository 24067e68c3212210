import random
import socket
from ipaddress import IPv4Address, ip_address

import pytest

from hocket.model.rendezvous import local_address


def spelled(hosts):
    return [local_address(hosts, place) for place in range(len(hosts))]


def meant(text):
    return str(getattr(ip_address(text), "ipv4_mapped", text))


@pytest.mark.parametrize("servers", [2, 17, 18, 5457, 5458, 16_384, 41_872])
def test_addresses_sort_in_the_planned_order_and_name_their_own_servers(servers):
    numbers = random.Random(servers).sample(range(1 << 24, 224 << 24), servers)
    hosts = [str(IPv4Address(number)) for number in numbers]
    addresses = spelled(hosts)
    assert addresses == sorted(addresses)
    assert list(map(meant, addresses)) == hosts
    assert (addresses[0] == hosts[0]) == (servers <= 5457)


def test_names_are_looked_up(monkeypatch):
    known = {"gpu9": "192.0.2.9", "gpu10": "192.0.2.10", "gpu1": "192.0.2.1"}
    monkeypatch.setattr(socket, "gethostbyname", known.get)
    addresses = spelled(list(known))
    assert addresses == sorted(addresses)
    assert list(map(meant, addresses)) == list(known.values())


def test_a_server_whose_own_name_is_loopback_gives_the_address_that_its_neighbour_sees(monkeypatch):
    monkeypatch.setattr(socket, "gethostbyname", {"gpu1": "127.0.1.1"}.get)
    assert local_address(["gpu1", "127.0.0.1"], 0) == "127.0.0.1"


def test_servers_without_ipv4_keep_their_addresses():
    hosts = ["2001:db8::2", "2001:db8::1"]
    assert spelled(hosts) == hosts
