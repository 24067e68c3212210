from tests.faults.history import read_power_offs
from tests.faults.records import RecordFile, SwitchedOff


def test_a_record_that_a_kill_cut_short_costs_no_other(tmp_path):
    first, cut, last = (SwitchedOff(server, 1.0, 12.0) for server in range(3))
    records = RecordFile(file := tmp_path / "power.jsonl")
    records.append(first)
    records.append(cut)
    file.write_bytes(file.read_bytes()[:-9])
    records.append(last)
    assert read_power_offs(tmp_path) == [first, last]
