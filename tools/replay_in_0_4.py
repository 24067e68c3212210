"""The `__main__` of the packed release, so its imports are those of 0.4.

It reads a snapshot's chunks and the entries that follow it, of format 1, 5, 6 or 7. It writes a
snapshot of format 7, as of the last entry.
"""

import gc
import sys

from hocket.scheduler.upgrade.attempts import OldAttempt, without_notes
from hocket.scheduler.upgrade.entries import decode_entry
from hocket.scheduler.upgrade.snapshots import snapshot_loader
from msgspec import msgpack

from hocket.scheduler.core.machine import apply
from hocket.scheduler.core.state import snapshot


def main() -> None:
    gc.set_threshold(100_000, 50, 1000)  # nearly all that it makes is kept
    chunks, entries = msgpack.decode(sys.stdin.buffer.read())
    loader = snapshot_loader()
    for chunk in chunks:
        loader.feed(chunk)
    state = loader.finish()
    for data in entries:
        position = state.ledger.position + 1
        try:
            apply(state, decode_entry(data))
        except Exception as error:
            sys.exit(f"entry {position} could not be applied ({error!r:.200})")
    for job in list(state.jobs.values()):
        if isinstance(job.latest, OldAttempt):  # only the rules of formats 1 and 5 read those notes
            state.jobs[job.id] = without_notes(job)
    sys.stdout.buffer.writelines(snapshot.encode(state))


if __name__ == "__main__":
    main()
