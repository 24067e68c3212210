"""Each RDMA driver's counter is read in its own unit, and a port without one is named."""

import asyncio
from types import SimpleNamespace

import pytest

from hocket.agent.network.counters import PortCounters
from hocket.agent.network.rdma import RECEIVED, uncounted_ports
from hocket.cli.doctor import _rdma_counters
from hocket.model.resources import Machine

STANDARD, OWN = "ports/1/counters/port_xmit_data", "ports/1/hw_counters/"
CARDS = {
    "mlx5": {STANDARD: 250, OWN + "rx_write_requests": 9},
    "two ports": {STANDARD: 200, "ports/2/counters/port_xmit_data": 50},
    "efa": {OWN + "tx_bytes": 1000, OWN + "send_bytes": 400, OWN + "rdma_write_bytes": 600},
    "bnxt_re": {OWN + "tx_bytes": 1000, STANDARD: 0},
    "bnxt_re with both": {OWN + "tx_bytes": 1000, STANDARD: 250},
    "irdma": {OWN + "ip4OutOctets": 700, OWN + "ip6OutOctets": 300, OWN + "ip4OutMcastOctets": 5},
    "i40iw": {OWN + "ip4OutOctets": 1000, STANDARD: "N/A (no PMA)"},
    "ionic": {OWN + "tx_rdma_ucast_bytes": 1000},
    "erdma": {OWN + "hw_tx_bytes_cnt": 1000},
    "by card": {"hw_counters/tx_bytes": 1000, "ports/1/state": 4, "ports/2/state": 4},
}


def make_card(folder, files):
    for name, value in files.items():
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).write_text(f"{value}\n")


def sent_bytes(counters):
    return sum(asyncio.run(counters.survey()).values())


@pytest.mark.parametrize("driver", CARDS)
def test_a_thousand_bytes_count_as_a_thousand(tmp_path, driver):
    make_card(tmp_path / "card", CARDS[driver])
    assert sent_bytes(PortCounters(tmp_path)) == 1000


@pytest.mark.parametrize(
    "files",
    [
        {"ports/1/counters/port_rcv_data": 250, STANDARD: 9},
        {OWN + "rx_bytes": 1000, OWN + "tx_bytes": 9},
        {OWN + "ip4InOctets": 700, OWN + "ip6InOctets": 300, OWN + "ip4OutOctets": 9},
        {OWN + "rx_rdma_ucast_bytes": 1000},
        {OWN + "hw_rx_bytes_cnt": 1000},
    ],
)
def test_so_do_a_thousand_that_are_received(tmp_path, files):
    make_card(tmp_path / "card", files)
    assert sent_bytes(PortCounters(tmp_path, RECEIVED)) == 1000


@pytest.mark.parametrize(
    "files", [{OWN + "tx_pkts": 1}, {STANDARD: "N/A (no PMA)"}, {STANDARD: 2**32 - 1}]
)
def test_a_port_that_cannot_be_read_is_named_once(tmp_path, caplog, files):
    make_card(tmp_path / "mlx5_0", CARDS["mlx5"])
    make_card(tmp_path / "odd0", files)
    counters = PortCounters(tmp_path)
    assert sent_bytes(counters) == sent_bytes(counters) == 1000
    assert len(caplog.messages) == 1 and "odd0/1" in caplog.text
    assert uncounted_ports(tmp_path) == ["odd0/1"]


def test_a_port_that_fails_under_a_job_is_named(tmp_path, caplog):
    make_card(tmp_path / "mlx5_0", CARDS["mlx5"])
    counters = PortCounters(tmp_path)
    (tmp_path / "mlx5_0" / STANDARD).unlink()
    assert sent_bytes(counters) == 0 and "mlx5_0/1" in caplog.text


def test_the_doctor_names_the_server_and_the_port():
    sound = SimpleNamespace(name="gpu1", machine=Machine(8))
    odd = SimpleNamespace(name="gpu2", machine=Machine(8, uncounted_ports="odd0/1"))
    assert not list(_rdma_counters([sound]))
    assert "gpu2 (odd0/1)" in str(next(_rdma_counters([sound, odd])))
