"""`srun` exits with 1 if it could not write its output."""

from hocket.slurm.streams import Streams
from tests.known_bugs import known_bug, the_bug


@known_bug("only a loss on its own standard output counts")
def test_output_that_its_file_did_not_take_counts_as_lost(monkeypatch, capfd):
    monkeypatch.setenv("HOCKET_ATTEMPT", "1")
    monkeypatch.setattr("resource.setrlimit", lambda *_: None)
    streams = Streams({"output": "/dev/full"})
    streams.open(0, {})
    streams.write(0, "stdout", b"a prediction\n")
    streams.finish(0)
    streams.sync()
    assert "output is being lost: No space left" in capfd.readouterr().err
    with the_bug():
        assert streams.has_lost_stdout  # which gives the exit code
