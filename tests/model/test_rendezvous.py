import random
import socket
from ipaddress import IPv4Address, ip_address

import pytest

from hocket.model.rendezvous import Rendezvous
from tests.known_bugs import known_bug, the_bug


def spelled(hosts):
    return list(map(Rendezvous(hosts).local_address, range(len(hosts))))


def meant(text):
    """By a strict parser, with which the C library must agree."""
    address = ip_address(text)
    assert ip_address(socket.getaddrinfo(text, 0, flags=socket.AI_NUMERICHOST)[0][4][0]) == address
    return str(getattr(address, "ipv4_mapped", address))


@pytest.mark.parametrize(
    ("servers", "first_bytes"),
    [
        (3, (1, 224)),
        (5_457, (1, 224)),
        (5_458, (100, 101)),
        (16_384, (10, 11)),
        (27_281, (172, 173)),
    ],
)
def test_addresses_sort_in_the_planned_order_and_name_their_own_servers(servers, first_bytes):
    numbers = random.Random(servers).sample(range(*(it << 24 for it in first_bytes)), servers)
    hosts = [str(IPv4Address(number)) for number in numbers]
    addresses = spelled(hosts)
    assert addresses == sorted(addresses)
    assert list(map(meant, addresses)) == hosts
    assert addresses[0] == hosts[0]  # which becomes MASTER_ADDR


def test_servers_that_sort_as_planned_keep_their_names():
    assert spelled(["gpu1", "gpu10", "gpu9"]) == ["gpu1", "gpu10", "gpu9"]


def test_plain_addresses_stay_plain_in_any_order():
    assert Rendezvous(["192.0.2.2", "192.0.2.1"], is_plain=True).local_address(1) == "192.0.2.1"


@known_bug("nothing shows which servers a script will bring together")
def test_a_rendezvous_of_the_later_servers_alone_has_a_plain_master():
    _, *later = spelled(["192.0.2.3", "192.0.2.2", "192.0.2.1"])
    with the_bug():
        assert ":" not in min(later)


def test_names_are_looked_up(monkeypatch):
    known = {"gpu9": "192.0.2.9", "gpu10": "192.0.2.10", "gpu1": "192.0.2.1"}
    monkeypatch.setattr(socket, "gethostbyname", known.get)
    addresses = spelled(list(known))
    assert addresses == sorted(addresses)
    assert list(map(meant, addresses)) == list(known.values())


def test_a_server_whose_own_name_is_loopback_gives_the_address_that_its_neighbour_sees(monkeypatch):
    monkeypatch.setattr(socket, "gethostbyname", {"gpu1": "127.0.1.1"}.get)
    assert meant(Rendezvous(["gpu1", "127.0.0.1"]).local_address(0)) == "127.0.0.1"


def test_servers_without_ipv4_keep_their_addresses():
    hosts = ["2001:db8::2", "2001:db8::1"]
    assert spelled(hosts) == hosts


@known_bug("only IPv4 addresses have enough spellings")
def test_servers_without_ipv4_sort_in_the_planned_order():
    addresses = spelled(["2001:db8::2", "2001:db8::1"])
    with the_bug():
        assert addresses == sorted(addresses)
