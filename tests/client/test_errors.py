import pickle

import pytest

from hocket.client import OutcomeUnknown, Refused, Unavailable
from hocket.scheduler.history.records import DamagedRecord

ERRORS = [
    Refused("impossible", "too large"),
    Unavailable("retry_later", "not now"),
    OutcomeUnknown("no answer", "its-key"),
    DamagedRecord(7),
]


@pytest.mark.parametrize("error", ERRORS, ids=lambda error: type(error).__name__)
def test_an_error_can_be_sent_to_another_process(error):
    copy = pickle.loads(pickle.dumps(error))
    assert (type(copy), str(copy), vars(copy)) == (type(error), str(error), vars(error))
