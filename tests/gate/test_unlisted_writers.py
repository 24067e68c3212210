"""A parked trainer is ended, and closes only the kinds of file that the library knows."""

import subprocess
import sys
import wave

from tests.known_bugs import known_bug, the_bug

RECORDER = """
import signal, wave
from hocket.gate.stops import Stops
stops = Stops()
with wave.open("samples.wav", "wb") as sound:
    sound.setparams((1, 1, 8000, 0, "NONE", ""))
    sound.writeframesraw(b"a"), sound.writeframesraw(b"b")
    signal.raise_signal(signal.SIGTERM)
    stops.save_if_asked(list)
"""


@known_bug("only its `close` writes its length")
def test_a_file_of_an_unknown_kind_is_whole_after_a_stop(tmp_path):
    ended = subprocess.run([sys.executable, "-c", RECORDER], cwd=tmp_path, check=False)
    assert ended.returncode == 143
    with wave.open(str(tmp_path / "samples.wav")) as sound, the_bug():
        assert sound.readframes(2) == b"ab"
