"""`--after-save` has the script's latest variables, whichever way they came."""

from hocket.agent.shim.exports import Exports


def test_the_latest_word_of_the_first_process_counts(tmp_path):
    exports = Exports({"processes": [{"RANK": "0"}], "account": None, "private_shm": False})
    exports.make_file(file := tmp_path / "exports")
    file.write_bytes(b"TO=setup\0\0")
    exports.note_step({"TO": "step"})
    assert exports.all() == {"RANK": "0", "TO": "step"}
    with file.open("ab") as reports:
        reports.write(b"TO=a\nb\0\0TO=other\0SLURM_LOCALID=1\0\0TO=unfinished\0")
    assert exports.all() == {"RANK": "0", "TO": "a\nb"}
