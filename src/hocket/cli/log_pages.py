"""A job's log, from the pages in which it comes to the terminal."""

import codecs
import sys
from collections.abc import Iterable
from contextlib import suppress

from msgspec.structs import replace

from hocket.cli.output import note
from hocket.client import Client, Refused
from hocket.model.api import JobDetail, LogPage
from hocket.model.messages import MAX_LOG_CHUNK_BYTES
from hocket.model.printed_json import printed_json

FAILURE_LINES = 20
FAILURE_BYTES = 8192


def print_log(pages: Iterable[LogPage], as_json: bool, offset: int = 0) -> None:
    """Prints a log, with a note for each part that is missing. As JSON, each page is one line."""
    decoder = codecs.getincrementaldecoder("utf-8")("replace")
    attempt: int | None = None

    def show(data: bytes, at: int, is_last: bool = False) -> None:
        if as_json and ((text := decoder.decode(data, is_last)) or data):
            data = printed_json({"attempt": attempt, "offset": at, "text": text}).encode() + b"\n"
        sys.stdout.buffer.write(data)
        sys.stdout.buffer.flush()

    for page in pages:
        if attempt not in (None, page.attempt):
            show(b"", offset, is_last=True)
            note(f"The job was restarted. This is attempt {page.attempt}.")
            offset = 0
        if page.offset > offset:
            note(f"The server has dropped {page.offset - offset:,} bytes of output here.")
        if page.missing:
            note(f"Whatever else attempt {page.attempt} printed is missing, or out of reach.")
        elif page.may_be_short:
            note(f"The log of attempt {page.attempt} was never closed, so its end may be missing.")
        attempt, offset = page.attempt, page.next_offset
        show(page.data, page.offset)
    show(b"", offset, is_last=True)


def print_failure(client: Client, job: JobDetail, was_followed: bool) -> None:
    """Prints the last lines of the process that failed first, if one did, on standard error."""
    if job.state == "failed" and job.first_failed:
        with suppress(Refused):  # the element may have been forgotten
            job = client.status(job.first_failed)
    if job.state != "failed" or (rank := job.failed_rank) is None:
        return
    is_alone = rank == 0 and job.spec.processes_on_a_server(job.spec.accelerators) == 1
    if is_alone and was_followed:  # the first server's log has just ended with them
        return
    try:
        pages = client.read_log(job.job, attempt=job.attempt, offset=-FAILURE_BYTES, rank=rank)
        text = b"".join(page.data for page in pages).decode(errors="replace")
    except Refused as refusal:
        note(f"The last lines of rank {rank} cannot be shown: {refusal}.")
        return
    if lines := text.rstrip().splitlines()[-FAILURE_LINES:]:
        note(f"This is the end of `hocket logs {job.job}{f' --rank {rank}' * (not is_alone)}`:")
        note("\n".join(lines).expandtabs())


def read_tail(
    client: Client, job: str, node_rank: int, attempt: int | None, lines: int, rank: int | None
) -> tuple[int, list[LogPage]]:
    """Where the last lines begin, and their pages. If too few are kept, 0 and all that are."""
    back_bytes = MAX_LOG_CHUNK_BYTES
    while True:
        pages = list(client.read_log(job, node_rank, attempt, -back_bytes, rank))
        text = b"".join(page.data for page in pages).removesuffix(b"\n")
        if text.count(b"\n") >= lines:
            pages = _without_first(len(text.rsplit(b"\n", lines)[0]) + 1, pages)
            return pages[0].offset, pages
        if pages[0].size_bytes - pages[0].offset < back_bytes:
            return 0, pages
        back_bytes *= 2


def _without_first(size_bytes: int, pages: list[LogPage]) -> list[LogPage]:
    first, *rest = pages
    while size_bytes >= len(first.data):
        size_bytes -= len(first.data)
        first, *rest = rest
    return [replace(first, data=first.data[size_bytes:], offset=first.offset + size_bytes), *rest]
