"""Whatever a job writes in its gate file, the agent can read it and tell a replica."""

import asyncio
import math
import ssl
import struct
import sys
import zlib
from typing import Any
from unittest.mock import Mock

from hypothesis import given, settings
from hypothesis import strategies as st

from hocket.agent.agent import Agent
from hocket.agent.core.events import TaskId
from hocket.agent.network.outflows import Window, is_news, outflows
from hocket.agent.network.reports import TrafficReports
from hocket.agent.telemetry.loops import LoopReader, gate_progress, summarise
from hocket.gate.channel import (
    CHANNEL_BYTES,
    LOOP_BYTES,
    RING_BYTES,
    RING_LOOPS,
    RING_OFFSET,
    RINGS,
    SENT_RECORDS,
    TIMING_BYTES,
    Loop,
    Sent,
    pack_sent,
    sent_place,
    unpack_timing,
)
from hocket.model.formats import AGENT_PROTOCOL
from hocket.model.frames import FrameReader, frame
from hocket.model.job import Outflows, Report
from hocket.model.messages import (
    FROM_AGENT,
    MAX_FROM_AGENT_BYTES,
    Desired,
    Flows,
    FromAgent,
    Measurement,
    Peer,
    Ping,
    Telemetry,
)
from tests.agent.launches import launch

TASK = TaskId("1", 1)
PEERS = tuple(Peer(server, "", 1) for server in range(3))

# Each bound that a reader, the protocol or a machine word may have, and its neighbours.
BOUNDS = [0.0, 1.0, 1e12, 1e13, 1e15, 2.0**53, 2.0**62, 2.0**63, 2.0**64, 1e20, 1e24, 1e154]
EDGES = [edge for at in BOUNDS for edge in (math.nextafter(at, 0), at, math.nextafter(at, 9e300))]
EXTREMES = st.sampled_from([*EDGES, sys.float_info.max, math.inf, math.nan, -1.0, -math.inf])
NUMBERS = EXTREMES | st.floats()
# Most are valid, or hardly any record would get past its first check.
LOOP_FIELDS = st.sampled_from([edge for edge in EDGES if edge < 1e15])
COUNTS = st.sampled_from([edge for edge in EDGES if edge < 1e20])


@st.composite
def loop_records(draw: st.DrawFn) -> tuple[int, bytes]:
    words = [draw(LOOP_FIELDS) for _ in Loop._fields]
    if draw(st.booleans()):
        words[draw(st.integers(0, len(words) - 1))] = draw(NUMBERS)
    total = 1.0
    for word in words:
        total += word
    ring, place = draw(st.integers(0, RINGS - 1)), draw(st.integers(0, RING_LOOPS - 1))
    at = RING_OFFSET + ring * RING_BYTES + place * LOOP_BYTES
    return at, struct.pack(f"{len(words) + 1}d", *words, total)


@st.composite
def sent_records(draw: st.DrawFn) -> tuple[int, bytes]:
    is_wild = draw(st.booleans())
    counts = NUMBERS if is_wild else COUNTS
    node_ranks = st.sampled_from([0, 1, 2, 3, 2**32 - 1] if is_wild else [1, 2])
    listed = draw(st.dictionaries(node_ranks, counts))
    sent = Sent(draw(counts), draw(NUMBERS if is_wild else st.just(1.0)), listed)
    return sent_place(draw(st.sampled_from([0, SENT_RECORDS - 1]))).start, pack_sent(sent)


PLAN_BYTES = TIMING_BYTES - 4
PLAN_RECORDS = st.binary(min_size=PLAN_BYTES, max_size=PLAN_BYTES).map(
    lambda body: (0, body + zlib.crc32(body).to_bytes(4, "little"))
)
JUNK = st.tuples(st.integers(0, CHANNEL_BYTES - 64), st.binary(max_size=64))
LENGTHS = st.just(CHANNEL_BYTES) | st.integers(0, CHANNEL_BYTES)


def as_heard(*messages: FromAgent) -> list[FromAgent]:
    data = b"".join(frame(message, AGENT_PROTOCOL) for message in messages)
    return list(FrameReader(FROM_AGENT, MAX_FROM_AGENT_BYTES).feed(data))


@settings(max_examples=300, derandomize=True)
@given(st.lists(st.tuples(loop_records() | PLAN_RECORDS | JUNK, LENGTHS), min_size=4, max_size=12))
def test_any_loops_can_be_reported(writes: list[tuple[tuple[int, bytes], int]]) -> None:
    file, reader = bytearray(CHANNEL_BYTES), LoopReader()
    for (at, record), length in writes:
        file[at : at + len(record)] = record
        contents = bytes(file[:length])
        unpack_timing(contents[:TIMING_BYTES])
        gate_progress(contents)
        if loops := reader.new_loops(contents):
            assert as_heard(message := Telemetry((summarise(TASK, loops),))) == [message]


@settings(max_examples=300, derandomize=True)
@given(st.lists(st.tuples(sent_records(), LENGTHS), min_size=4, max_size=12))
def test_any_traffic_can_be_reported(writes: list[tuple[tuple[int, bytes], int]]) -> None:
    file, length, window = bytearray(CHANNEL_BYTES), 0, Window[int](0.0, {})
    reports, told = TrafficReports(launch(peers=PEERS), lambda: bytes(file[:length])), None
    for now_s, write in enumerate(writes, 1):
        (at, record), length = write
        file[at : at + len(record)] = record
        assert math.isfinite(reports.loop_bytes())
        if rates := window.rates(now_s, reports.survey()):
            seen = outflows(0, {(to, -1): rate for to, rate in rates.items()})
            is_news(seen, told or seen, closely=True)
            message, told = Flows(*TASK, seen), seen
            assert as_heard(message) == [message]


def test_a_fault_in_one_job_s_telemetry_costs_only_that_report() -> None:
    report = Report(1, 1.0, 0.0, 1.0, 1.0, 0.0)
    measured = {job: Measurement(job, 1, 1, report, 1.0) for job in "1234"}
    measured["2"] = Measurement("2", 1, 2**64, report, 1.0)  # which cannot be encoded
    measured["3"] = Measurement("3", 1, 1, report, -1.0)  # for which a replica would hang up
    del measured["4"]
    flows = [Flows(job, 1, Outflows(0, (), (), (), 2**64 * int(job))) for job in "01"]
    heard: list[FromAgent] = []

    async def converse() -> None:
        def send(*messages: FromAgent) -> None:
            heard.extend(as_heard(*messages))
            connection.closed.set_result("that is enough")

        connection = Mock(closed=asyncio.get_running_loop().create_future(), send=send)
        parts: dict[str, Any] = {
            "runner": Mock(measure=lambda name: measured[name.job]),
            "network": Mock(flows=lambda: flows, take_link_checks=list),
            "stalls": Mock(look=Mock(side_effect=ValueError)),
        }
        agent = Agent([], ssl.create_default_context(), "here", 1, audit=Mock(), **parts)
        launches = tuple(launch(job, slots=(int(job),), peers=PEERS) for job in "1234")
        agent.state.handle(Desired(1, 1, 0, agent.state.incarnation, launches))
        await agent._converse(connection)

    asyncio.run(converse())
    assert isinstance(heard[0], Ping)
    assert heard[1:] == [Telemetry((measured["1"],)), flows[0]]
