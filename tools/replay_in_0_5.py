"""The `__main__` of the packed release, so its imports are those of 0.5.

It reads a snapshot's chunks, of format 7 or 8, and the entries of format 8 that follow it. It
writes a snapshot of format 8, as of the last entry.

An entry that raises has halted every replica of 0.5, so nothing in it was acknowledged. A replica
that halted halfway through it may have appended one more, which nobody applied. Such a tail is
passed over. If the log goes on any further, some replica did apply that entry, and this fails.
"""

import gc
import sys

from msgspec import msgpack

from hocket.model.formats import STATE, Decoder
from hocket.model.frames import HEADER_BYTES
from hocket.scheduler.core.machine import apply
from hocket.scheduler.core.state import snapshot
from hocket.scheduler.core.state.commands import Entry
from hocket.scheduler.upgrade import migration

LONGEST_TAIL = 2

decode_entry = Decoder[Entry](STATE, "the store's log", Entry).decode


class Halt(Exception):
    """With the index of the entry, and the error's words."""


def loaded(chunks):
    loader = snapshot.Loader()
    is_of_0_4 = chunks and chunks[0][HEADER_BYTES] != STATE.version
    for chunk in migration.snapshot(b"".join(chunks)) if is_of_0_4 else chunks:
        loader.feed(chunk)
    return loader.finish()


def replay(state, entries):
    for index, data in enumerate(entries):
        position = state.ledger.position + 1
        try:
            apply(state, decode_entry(data))
        except MemoryError:  # which says nothing of the entry
            raise
        except Exception as error:
            raise Halt(index, f"entry {position} could not be applied ({error!r:.200})") from None
    return state


def without_tail(chunks, entries, index, words):
    if len(entries) - index > LONGEST_TAIL:
        sys.exit(words)
    state, last = replay(loaded(chunks), entries[:index]), decode_entry(entries[-1])
    ledger = state.ledger
    if last.epoch != ledger.epoch:
        ledger.epoch, ledger.leader, ledger.successor = last.epoch, last.leader, None
        ledger.generation += 1
    ledger.position = last.position
    print(f"It had halted, since {words}. Nothing in that was acknowledged.", file=sys.stderr)
    return state


def main():
    gc.set_threshold(100_000, 50, 1000)  # nearly all that it makes is kept
    chunks, entries = msgpack.decode(sys.stdin.buffer.read())
    try:
        state, halt = replay(loaded(chunks), entries), None
    except Halt as error:
        halt = error.args  # so that the spoilt state is freed first
    if halt:
        state = without_tail(chunks, entries, *halt)
    sys.stdout.buffer.writelines(snapshot.encode(state))


if __name__ == "__main__":
    main()
