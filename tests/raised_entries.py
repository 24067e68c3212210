"""Notices any entry of the log that raises, in this process or on a lab's replicas."""

from hocket.lab.lab import Lab

WORDS = "could not apply entry"
SEEN: list[str] = []


def note(record):
    """A filter for the log follower's logger."""
    if WORDS in record.getMessage():
        SEEN.append(record.getMessage())
    return True


def in_logs_of(lab):
    replicas = getattr(lab, "replicas", ())  # one that could not be built has none
    logs = (node.log.read_text(errors="replace") for node in replicas if node.log.exists())
    return [line for log in logs for line in log.splitlines() if WORDS in line]


def watch_labs():
    stop = Lab.stop

    def stop_and_look(lab):
        stop(lab)
        SEEN.extend(in_logs_of(lab))

    Lab.stop = stop_and_look
