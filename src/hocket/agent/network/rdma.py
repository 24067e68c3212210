"""Where each RDMA driver counts the bytes of a port. See journal/rdma-counters.md."""

from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

RDMA_DEVICES = Path("/sys/class/infiniband")

SENT, RECEIVED = 0, 1

# The files to add up for each way, and their unit in bytes. The first that can be read is used.
# InfiniBand's standard counter is last, since a driver that has its own may leave that one at 0.
_COUNTERS = [
    ("hw_counters/tx_bytes", "hw_counters/rx_bytes", 1),  # Amazon's efa, Broadcom's bnxt_re
    ("hw_counters/ip[46]OutOctets", "hw_counters/ip[46]InOctets", 1),  # Intel's irdma, i40iw
    ("hw_counters/tx_rdma_ucast_bytes", "hw_counters/rx_rdma_ucast_bytes", 1),  # AMD's ionic
    ("hw_counters/hw_tx_bytes_cnt", "hw_counters/hw_rx_bytes_cnt", 1),  # Alibaba's erdma
    ("counters/port_xmit_data", "counters/port_rcv_data", 4),  # mlx4, mlx5, hfi1 and others
]
_SATURATED_BYTES = 4 * 0xFFFF_FFFF  # a standard counter of 32 bits stops here


class PortCounter(NamedTuple):
    files: tuple[Path, ...]
    unit_bytes: int

    def counted_bytes(self) -> int:
        count = self.unit_bytes * sum(int(file.read_bytes()) for file in self.files)
        if count == _SATURATED_BYTES:
            raise ValueError("the counter has stopped at its highest value")
        return count


def find_counters(devices: Path = RDMA_DEVICES, way: int = SENT) -> dict[str, PortCounter | None]:
    """Every port, by a name such as mlx5_0/1, with its counter if any can be read."""
    ports = sorted(devices.glob("*/ports/*"))
    return {f"{port.parents[1].name}/{port.name}": _counter_of(port, way) for port in ports}


def uncounted_ports(devices: Path = RDMA_DEVICES) -> list[str]:
    return [port for port, counter in find_counters(devices).items() if not counter]


def _counter_of(port: Path, way: int) -> PortCounter | None:
    """Some drivers count by card. That is taken for its first port's, so that it counts once."""
    for folder in [port, port.parents[1]] if port.name == "1" else [port]:
        for *patterns, unit_bytes in _COUNTERS:
            with suppress(OSError, ValueError):
                if files := tuple(sorted(folder.glob(patterns[way]))):
                    (counter := PortCounter(files, unit_bytes)).counted_bytes()
                    return counter
    return None
