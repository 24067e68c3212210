import random
from unittest.mock import Mock

from hocket.client.caller import Caller


def test_a_client_draws_nothing_from_the_program_s_generator():
    before = random.getstate()
    Caller([Mock(), Mock(), Mock()])
    assert random.getstate() == before
