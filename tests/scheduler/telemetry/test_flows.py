from collections.abc import Iterator
from unittest.mock import Mock, patch

import pytest

from hocket.cli.doctor import _racks
from hocket.model.api import RackMismatch
from hocket.model.job import Outflows
from hocket.model.messages import Flows, RackChecked
from hocket.model.planning import FlowsMeasured
from hocket.model.spec import JobSpec
from hocket.scheduler.agents import rack_checks
from hocket.scheduler.replication.peers import Greeting, Peers
from hocket.scheduler.telemetry import flows
from hocket.scheduler.telemetry.flows import MeasuredFlows
from hocket.scheduler.timeouts import FLOWS_AWAITED_S
from tests.scheduler.core.driver import OK, Driver

THERE, BACK = Outflows(0, (2,), (1.0,), (0,)), Outflows(2, (0,), (1.0,), (0,))


@pytest.fixture(autouse=True)
def now_s() -> Iterator[Mock]:
    with patch.object(flows, "now_s", return_value=0.0) as clock:
        yield clock


def running_gang() -> tuple[Driver, str, MeasuredFlows, Mock]:
    site, peers = Driver(), Mock()
    job = site.run(JobSpec(("train",), 16), 0, 2)
    return site, job, MeasuredFlows(Mock(state=site.state), peers), peers


def test_the_planner_hears_of_flows_once_they_are_whole_and_then_only_news() -> None:
    site, job, measured, _ = running_gang()
    measured.from_agent(0, Flows(job, 1, THERE))
    assert not measured.take_news()
    measured.from_agent(2, Flows(job, 1, BACK))
    assert measured.take_news() == [FlowsMeasured(job, (THERE, BACK))]
    measured.from_agent(2, Flows(job, 1, BACK))
    assert not measured.take_news()
    moved = Outflows(2, (0,), (1.0,), (-1,))
    measured.from_agent(2, Flows(job, 1, moved))
    assert measured.take_news() == [FlowsMeasured(job, (moved,))]
    for server in 0, 2:
        site.report(server, job, OK)
    measured.changed(site.state.changes)
    assert not measured.of(job)


def test_a_silent_server_is_not_awaited_for_ever(now_s: Mock) -> None:
    _, job, measured, _ = running_gang()
    measured.from_agent(0, Flows(job, 1, THERE))
    now_s.return_value = FLOWS_AWAITED_S + 1
    assert measured.take_news() == [FlowsMeasured(job, (THERE,))]


def test_another_replica_can_brief_its_planner_from_what_was_shared() -> None:
    site, job, measured, peers = running_gang()
    measured.from_agent(0, Flows(job, 1, THERE))
    measured.from_agent(2, Flows(job, 1, BACK))
    measured.share()
    other = MeasuredFlows(Mock(state=site.state), Mock())
    other.from_peer(peers.broadcast.call_args.args[0].flows)
    assert other.take_news() == other.take_all() == [FlowsMeasured(job, (THERE, BACK))]


@patch("hocket.scheduler.replication.peers.now_s", lambda: 0.0)
@patch("hocket.scheduler.replication.stalls.now_s", lambda: 0.0)
def test_a_replica_is_sent_the_flows_once_each_time_that_it_begins_to_listen() -> None:
    site, job, _, _ = running_gang()
    send = Mock()
    peers = Peers(0, 2, send)
    measured = MeasuredFlows(Mock(state=site.state), peers)
    measured.from_agent(0, Flows(job, 1, THERE))
    measured.from_agent(2, Flows(job, 1, BACK))

    def sent_after_greeting(ready: bool) -> set[Outflows]:
        send.reset_mock()
        peers.greeted(1, Greeting(0, (0,), (0,), {}, ready=ready))
        measured.catch_up_peers()
        return {one.outflows for call in send.call_args_list for one in call.args[1].flows}

    sent = [sent_after_greeting(ready) for ready in (False, True, True, False, True)]
    assert sent == [set(), {THERE, BACK}, set(), set(), {THERE, BACK}]


@pytest.mark.parametrize(
    ("server", "outflows"),
    [
        (0, BACK),
        (1, Outflows(1, (0,), (1.0,), (0,))),
        (0, Outflows(0, (1,), (1.0,), (0,))),
        (0, Outflows(0, (0,), (1.0,), (0,))),
        (0, Outflows(0, (2,), (float("nan"),), (0,))),
        (0, Outflows(0, (2,), (9.0,), (0,))),
        (0, Outflows(0, (2,), (1.0,), (99,))),
        (0, Outflows(0, (2,), (1.0,), ())),
        (0, Outflows(0, (2, 2), (0.5, 0.5), (0, 0))),
        (0, Outflows(0, (2,), (1.0,), (0,), float("inf"))),
        (0, Outflows(0, (2,), (1.0,), (0,), -1.0)),
    ],
)
def test_flows_that_cannot_be_true_are_dropped(server: int, outflows: Outflows) -> None:
    _, job, measured, _ = running_gang()
    measured.from_agent(server, Flows(job, 1, outflows))
    assert not measured.of(job)


def test_a_destination_may_come_once_for_each_spine() -> None:
    _, job, measured, _ = running_gang()
    twice = Outflows(0, (2, 2), (0.75, 0.25), (0, -1), sent=3e9)
    measured.from_agent(0, Flows(job, 1, twice))
    assert measured.of(job) == (twice,)


def test_a_server_in_the_wrong_rack_is_named() -> None:
    state, chain = Driver().state, rack_checks.Chain()
    true_rack_of = list(state.ledger.cluster.rack_of)
    true_rack_of[1] = true_rack_of[2]
    answers = rack_checks.Answers()
    for server, rack in enumerate(true_rack_of):
        question = chain.question_for(state, server)
        assert question
        answers.note(server, RackChecked(question.server, true_rack_of[question.server] != rack))
    assert answers.findings(state.ledger.cluster).mismatches == ((0, 1, False), (1, 2, False))
    answers.forget(0)
    assert answers.findings(state.ledger.cluster).mismatches == ((1, 2, False),)
    (finding,) = _racks(Mock(rack_mismatches=[RackMismatch("gpu0", "gpu1", crosses_spine=True)]))
    assert finding.level == "warning"
    assert (
        "a spine between gpu0 and gpu1, but the cluster file has them in one rack" in finding.what
    )


def test_a_new_planner_is_told_the_flows_over_several_rounds(monkeypatch):
    monkeypatch.setattr(flows, "MEASURED_A_ROUND", 1)
    monkeypatch.setattr(flows, "now_s", lambda: 0.0)
    measured = MeasuredFlows(Mock(state=(site := Driver()).state), Mock())
    jobs = [site.run(JobSpec(("train",), 16), first, first + 1) for first in (0, 2)]
    for server in range(4):
        outflows = Outflows(server, (server ^ 1,), (1.0,), (-1,))
        measured.from_agent(server, Flows(jobs[server // 2], 1, outflows))
    rounds = measured.take_all(), measured.take_news(), measured.take_news()
    assert [[each.job for each in facts] for facts in rounds] == [jobs[:1], jobs[1:], []]
