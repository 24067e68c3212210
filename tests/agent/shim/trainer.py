"""A trainer that does nothing until it must save. Its arguments are code to run before the save.

It uses the library if PARKS is set, and otherwise has only a handler. It finishes once there is a
file `finish`.
"""

import os
import signal
import sys
import time
from pathlib import Path


def save():
    exec(" ".join(sys.argv[1:]))
    Path("saves").mkdir(exist_ok=True)
    Path("saves/weights").touch()


def main():
    told = []
    if parks := os.environ.get("PARKS"):
        from hocket.gate.stops import Stops

        stops = Stops(bool)
    else:
        signal.signal(signal.Signals[os.environ["HOCKET_SIGNAL"]], lambda *_: told.append(1))
    Path(f"ready-{os.getpid()}").touch()
    while not (told or Path("finish").exists()):
        time.sleep(0.01)
        if parks:
            stops.save_if_asked(save)
    if told:
        save()


if __name__ == "__main__":
    main()
