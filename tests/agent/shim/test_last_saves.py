"""What a shim keeps of the saves of trainers that have gone."""

import pytest

from hocket.agent.shim.trainers import Trainers
from hocket.gate.shim_socket import ShimSocket
from tests.waiting import eventually


@pytest.mark.parametrize("left", ["open", "failed"])
def test_a_spoiled_save_stands_until_a_restarted_trainer_has_a_whole_one(tmp_path, left):
    trainers, path = Trainers(), tmp_path / "stops"
    trainers.listen(path, None)
    (first := ShimSocket(str(path))).send("ready", last_save=left)
    eventually(trainers.registered)
    first.close()
    eventually(lambda: not trainers.registered())
    (second := ShimSocket(str(path))).send("ready", last_save="")
    eventually(trainers.registered)
    assert trainers.last_saves() == {"failed", ""}
    second.send("ready", last_save="whole")
    eventually(lambda: trainers.last_saves() == {"whole"})
    second.close()
    trainers.close()
