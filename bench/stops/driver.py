"""Python programs that run the toy trainer and then publish. It is copied into a job's folder."""

import signal
import subprocess
import sys
from multiprocessing import Pipe, Process
from pathlib import Path

from train import train

COMMAND = sys.executable, "train.py", "loud"


def plain() -> None:
    subprocess.run(COMMAND, stdout=subprocess.PIPE, check=False)


def relay() -> None:
    """It has a handler, which passes the signal on."""
    signal.signal(signal.SIGTERM, lambda *_: trainer.terminate())
    trainer = subprocess.Popen(COMMAND, stdout=subprocess.PIPE)
    trainer.communicate()


def listens() -> None:
    """It goes on as soon as the trainer has sent it the weights."""
    here, there = Pipe()

    def train_and_send() -> None:
        train([])
        there.send("weights")
        there.poll(0.5)

    Process(target=train_and_send).start()
    here.recv()


def answers() -> None:
    """The trainer has to ask it where to save."""
    here, there = Pipe()

    def ask() -> str:
        there.send("Where?")
        return there.recv()

    (trainer := Process(target=train, args=([], ask))).start()
    while trainer.is_alive():
        if here.poll(0.01):
            here.recv()
            here.send("run")


if __name__ == "__main__":
    globals()[sys.argv[1]]()
    Path("published").touch()
