"""What an epoch's steps have filled is made again in the next attempt."""

import pytest


class Row:
    def __new__(cls, loss: float) -> "Row":
        return super().__new__(cls)

    def __init__(self, loss: float) -> None:
        self.loss = loss


def test_an_object_is_made_again_without_its_own_new() -> None:
    pytest.importorskip("torch")
    from hocket.gate.filled import Describer, rebuilt

    described = Describer(set(), {}, None).describe([Row(0.5)])
    assert [row.loss for row in rebuilt(described, None, {}, None)] == [0.5]
