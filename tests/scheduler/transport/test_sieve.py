"""A proxy keeps an agent's telemetry from its replica, and passes on all else as it came."""

from unittest.mock import Mock

import pytest

from hocket.model.formats import AGENT_PROTOCOL
from hocket.model.frames import frame
from hocket.model.messages import MAX_FROM_AGENT_BYTES, OtherTraffic, Ping, Telemetry, Uses
from hocket.scheduler.transport.sieve import Sieve
from hocket.site.identity import Identity

MEASURES = [Telemetry(()), Uses(()), OtherTraffic(1.0, 2.0)]
OLD_FORMAT = frame(Uses(()), AGENT_PROTOCOL).replace(bytes([AGENT_PROTOCOL.version]), b"\1", 1)


def sifted(*pieces):
    stream, inlet = Mock(is_closing=lambda: False), Mock()
    sieve = Sieve(Identity.server(0), stream, inlet)
    for piece in pieces:
        sieve.write(piece)
    passed = b"".join(call.args[0] for call in stream.write.call_args_list)
    return passed, [call.args[0] for call in inlet.hear.call_args_list], stream.abort.called


@pytest.mark.parametrize("size", [1, 7, 1000])
def test_it_does_so_however_the_bytes_are_cut(size):
    rest = frame(Ping(1.0), AGENT_PROTOCOL) + OLD_FORMAT
    data = b"".join(frame(each, AGENT_PROTOCOL) + rest for each in MEASURES)
    pieces = (data[at : at + size] for at in range(0, len(data), size))
    assert sifted(*pieces) == (rest * 3, MEASURES, False)


@pytest.mark.parametrize(
    "data", [frame(OtherTraffic(-1.0, 0.0), AGENT_PROTOCOL), (MAX_FROM_AGENT_BYTES + 1).to_bytes(4)]
)
def test_a_malformed_or_oversized_report_closes_the_connection(data):
    assert sifted(data) == (b"", [], True)
