"""A parked trainer is ended, and closes only the kinds of file that the library knows."""

import subprocess
import sys
import wave

from tests.known_bugs import known_bug, the_bug

RECORDER = """
import contextlib, signal, wave
from hocket.gate.stops import Stops
@contextlib.contextmanager
def listed(file):
    try: yield file.write("[")
    finally: file.write("]"), file.close()
stops = Stops()
with wave.open("samples.wav", "wb") as sound, listed(open("list.json", "w")):
    sound.setparams((1, 1, 8000, 0, "NONE", ""))
    sound.writeframesraw(b"a"), sound.writeframesraw(b"b")
    signal.raise_signal(signal.SIGTERM)
    stops.save_if_asked(list)
"""


def record(folder):
    ended = subprocess.run([sys.executable, "-c", RECORDER], cwd=folder, check=False)
    assert ended.returncode == 143


def test_a_wave_file_is_whole_after_a_stop(tmp_path):
    record(tmp_path)
    with wave.open(str(tmp_path / "samples.wav")) as sound:
        assert sound.readframes(2) == b"ab"


@known_bug("only a `finally` writes its ending, and another might publish half a model")
def test_a_file_of_an_unknown_kind_is_whole_after_a_stop(tmp_path):
    record(tmp_path)
    with the_bug():
        assert (tmp_path / "list.json").read_text() == "[]"
