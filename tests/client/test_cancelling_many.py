"""What a command says of many cancellations when the scheduler goes away in the middle."""

from unittest.mock import Mock

import pytest

from hocket.client.errors import OutcomeUnknown, Unavailable
from hocket.client.several import cancel_each
from hocket.model.job_control import Cancelled

JOBS = [str(number) for number in range(1, 67)]


@pytest.fixture(autouse=True)
def small_requests(monkeypatch):
    monkeypatch.setattr("hocket.client.several.MOST_CANCELLATIONS", 64)


def test_those_that_are_cancelled_already_are_not_called_untried():
    client, answers = Mock(), []
    client.call.return_value = Cancelled({job: f"summary {job}" for job in JOBS[1:64]})
    client.cancel.side_effect = Unavailable("unavailable", "away")
    with pytest.raises(OutcomeUnknown, match="job 1: away; not tried: 65 and 66; done for 2, "):
        answers.extend(cancel_each(client, JOBS))
    assert answers == [f"summary {job}" for job in JOBS[1:64]]


def test_nor_are_those_of_a_request_that_got_no_answer():
    client = Mock()
    client.call.side_effect = OutcomeUnknown("no answer")
    with pytest.raises(OutcomeUnknown, match=r"up to 64; not tried: 65 and 66$"):
        list(cancel_each(client, JOBS))


def test_an_outage_is_waited_out_only_once():
    client = Mock()
    client.call.side_effect = client.cancel.side_effect = Unavailable("unavailable", "away")
    with pytest.raises(Unavailable):
        list(cancel_each(client, JOBS))
    assert not client.cancel.called


def test_no_set_is_split_between_two_requests():
    client, jobs = Mock(), [*JOBS[:62], "70+2", "70+1", "70+0", "80"]
    client.call.side_effect = lambda _, some: Cancelled({}, list(some.jobs))
    assert list(cancel_each(client, jobs)) == jobs
    assert [list(it.args[1].jobs) for it in client.call.call_args_list] == [jobs[:62], jobs[62:]]
