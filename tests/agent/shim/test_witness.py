"""Which of a shim's probes make a gap."""

import socket

import pytest

from hocket.agent.shim.probes import Address, Prober, addresses_of
from hocket.agent.shim.witness import Neighbour

THERE = Address(socket.AF_INET, ("127.0.0.1", 1))
ROUNDS = {"o": ["open"], "c": ["closed"], "s": ["silent"], "u": ["unsent"], "h": ["silent", "open"]}


@pytest.mark.parametrize(
    ("rounds", "gaps"),
    [
        ("osssso", [(1, 5)]),
        ("osssosss", [(1, 4), (5, 8)]),
        ("osso", []),
        ("occcc", []),  # its shim has left
        ("oshshsh", []),  # one path is dead
        ("ouuuu", []),
    ],
)
def test_only_a_kernel_that_keeps_silent_on_every_path_does(rounds, gaps):
    neighbour = Neighbour([THERE])
    for at_s, letter in enumerate(rounds, 1):
        neighbour.note(at_s, [(THERE, answer) for answer in ROUNDS[letter]])
    assert list(neighbour.gaps) == gaps


@pytest.mark.parametrize("enter_network", [[], ["env"]])
def test_a_port_answers_for_good_though_nobody_accepts(enter_network):
    prober = Prober(enter_network)
    with socket.create_server(("127.0.0.1", 0), backlog=4) as listener:
        listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_DEFER_ACCEPT, 60)
        addresses = addresses_of(*listener.getsockname())
        assert {answer for _ in range(50) for answer in prober.probe(addresses)} == {"open"}
    assert prober.probe(addresses * 2) == ["closed"] * 2
    prober.close()
