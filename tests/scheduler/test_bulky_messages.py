"""No number of jobs with large environments takes their server off the air."""

from unittest.mock import Mock, patch

from msgspec.structs import replace

from hocket.model.formats import AGENT_PROTOCOL
from hocket.model.frames import frame
from hocket.model.messages import Desired
from hocket.scheduler.transport import framed
from hocket.scheduler.transport.connections import _DirectAgent
from tests.agent.launches import launch
from tests.scheduler.test_wide_messages import hear


def bulky(job, **fields):
    one = launch(job)
    return replace(one, spec=replace(one.spec, login_env={"TABLE": "x" * 80_000}, **fields))


def sent_for(told):
    agent = _DirectAgent(Mock(), Mock(), connection := Mock())
    for each in told:
        agent.send(each)
    return [call.args[0] for call in connection.send.call_args_list]


def test_an_array_s_environment_is_sent_once():
    elements = tuple(bulky(f"7_{index}") for index in range(128))
    told = [Desired(1, gone, 0, "boot", elements[gone:]) for gone in range(3)]
    sent = sent_for(told)
    assert sum(len(frame(each)) for each in sent) < 500_000
    assert hear(sent) == (told, "")


def test_a_spec_is_sent_again_if_it_differs_or_was_forgotten():
    one, extended = bulky("7_1"), bulky("7_2", time_limit_s=60)
    states = (one,), (one, extended, launch()), (), (extended, one)
    told = [Desired(1, 1, 0, "boot", launches) for launches in states]
    assert hear(sent := sent_for(told)) == (told, "")
    assert "without its spec" in hear(sent[1:])[1]


def test_a_reader_is_slow_only_if_it_makes_no_progress():
    link = framed.Framed(AGENT_PROTOCOL, None, 1000)
    link._transport = Mock(is_closing=lambda: False)

    def write(at_s, unsent_bytes):
        link._transport.get_write_buffer_size.return_value = unsent_bytes
        with patch.object(framed, "now_s", return_value=at_s):
            link.write(b"pong")

    for turn in range(5):
        write(60 * turn, 9000 - 1000 * turn)
    assert not link.closed
    write(300, 5004)
    assert link.closed
