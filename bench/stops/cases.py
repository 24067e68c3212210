"""Scripts that people write around a trainer, each with the ways in which it is ended."""

from bench.stops.trial import COPY, Case, Event

_BOTH: tuple[Event, ...] = "stop", "cancel"
_WATCHES_THE_CHECKPOINT = "train & (until [ -e run/0 ]; do sleep 0.01; done; publish) & wait"


def _ended(script: str, *events: Event, **more: object) -> list[Case]:
    return [Case(script, event, **more) for event in events or ["stop"]]


CASES = [
    *_ended("train && publish", *_BOTH),
    *_ended("timeout 1h train && publish"),
    *_ended("train full && publish"),
    *_ended("train itself"),
    # Something reads the trainer's output, or watches it.
    *_ended("train loud | tee log; publish", *_BOTH),
    *_ended("train loud > >(tee log) && publish"),
    *_ended("train | (cat; publish)", *_BOTH),
    *_ended("out=$(train loud); publish", *_BOTH),
    *_ended(_WATCHES_THE_CHECKPOINT),
    *_ended("train & (while kill -0 $!; do sleep 0.01; done; publish) & wait"),
    # Traps.
    *_ended("trap '[ $? = 0 ] && publish' EXIT; train; echo done", *_BOTH),
    *_ended("trap '[ -v out ] && publish' EXIT; trap exit TERM; out=$(train); echo done", *_BOTH),
    *_ended("trap '[ -v stopped ] || publish' EXIT; trap stopped=1 TERM; train; echo done", *_BOTH),
    *_ended('trap exit TERM; echo "$(train)" >published', *_BOTH),
    *_ended("trap exit TERM; publish $(exec train >log)"),
    *_ended(f"trap '{COPY}' EXIT; trap 'echo told' TERM; train; publish", *_BOTH),
    *_ended(
        f"set -euo pipefail; exec > >(tee log); trap '{COPY}; exit' TERM; train; publish", *_BOTH
    ),
    *_ended("trap 'kill $!; wait; exit' TERM; train & wait; publish", *_BOTH),
    *_ended(f"dash -c \"trap '{COPY} && exit' TERM; train; publish\"", *_BOTH),
    *_ended("trap 'wait || exit' TERM; sleep 600 & train; publish"),
    # Python above or below the trainer.
    *_ended("python driver.py plain"),
    *_ended("python driver.py relay", *_BOTH),
    *_ended("python driver.py relay", trainer="train.py"),
    *_ended("python driver.py listens"),
    *_ended("python driver.py answers"),
    *_ended("train pool && publish", *_BOTH),
    *_ended("train pool && publish", *_BOTH, trainer="train.py"),
    # Two servers.
    *_ended("torchrun train.py gloo | tee log; publish", *_BOTH, servers=2),
    *_ended("train && publish", "stop", "late cancel", "silent stop", "silent cancel", servers=2),
    *_ended("train && publish", "crash", "shutdown", "bare shutdown", servers=2),
    *_ended("train | (cat; publish)", "stop", "late cancel", "silent cancel", servers=2),
    *_ended("train | (cat; publish)", "shutdown", "bare shutdown", servers=2),
    *_ended("trap : TERM; train && publish", "bare shutdown", servers=2),
    *_ended("[ $NODE_RANK = 0 ] || exec train; train && publish", "silent cancel", servers=2),
]


def why_it_may_publish(case: Case, library: bool, in_next_attempt: bool) -> str:
    """Empty unless no scheduler could prevent it. docs/stops.md has the reasons."""
    if case.event == "bare shutdown":
        return "the system ends the trainer before Hocket knows"
    if (library or in_next_attempt) and case.script == _WATCHES_THE_CHECKPOINT:
        return "it publishes any checkpoint that appears"
    if not library and case.script == "train itself":
        return "a trainer with a handler of its own publishes by itself"
    if not library and case.event == "silent cancel" and "; publish" in case.script:
        return "it publishes after any crash, and so after the death of a peer"
    return ""
