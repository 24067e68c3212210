import random
import socket
from ipaddress import AddressValueError, IPv4Address
from urllib.parse import urlsplit

import pytest

from hocket.model.rendezvous import Rendezvous
from tests.known_bugs import known_bug, the_bug


def spelled(hosts):
    return list(map(Rendezvous(hosts).local_address, range(len(hosts))))


def meant(text):
    return socket.getaddrinfo(text, 0, socket.AF_INET, flags=socket.AI_NUMERICHOST)[0][4][0]


@pytest.mark.parametrize("servers", [3, 17, 120, 121, 16_384, 19_800])
def test_addresses_sort_in_the_planned_order_and_name_their_own_servers(servers):
    first, last = (1, 224) if servers <= 120 else (172, 173)
    numbers = random.Random(servers).sample(range((first << 24) + 1, last << 24), servers)
    hosts = [str(IPv4Address(number)) for number in numbers]
    addresses = spelled(hosts)
    assert addresses == sorted(addresses)
    assert list(map(meant, addresses)) == hosts
    assert {urlsplit(f"tcp://{it}:29500").port for it in addresses} == {29500}


def test_servers_that_sort_as_planned_keep_their_names():
    assert spelled(["gpu1", "gpu10", "gpu9"]) == ["gpu1", "gpu10", "gpu9"]


def test_grpc_is_told_to_use_the_c_library_only_if_addresses_are_spelled():
    assert Rendezvous(["192.0.2.2", "192.0.2.1"]).variables(1)["GRPC_DNS_RESOLVER"] == "native"
    assert "GRPC_DNS_RESOLVER" not in Rendezvous(["192.0.2.1", "192.0.2.2"]).variables(1)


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


@known_bug("it must sort first, and the other spellings sort before a plain one")
def test_the_address_that_becomes_master_addr_is_one_that_any_resolver_reads():
    first = min(spelled(["192.0.2.2", "192.0.2.1"]))
    assert meant(first) == "192.0.2.2"
    with the_bug(AddressValueError):
        IPv4Address(first)
