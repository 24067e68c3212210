"""The audit log: what operators have changed, as the API gives it."""

from typing import Annotated

from msgspec import Meta, Struct

from hocket.model.api import Period
from hocket.model.spec import Name

MOST_LETTERS = 2000  # of a request, and of its answer


class Change(Struct, frozen=True, gc=False):
    at_s: float
    by: str  # empty for a remark of the scheduler's own, as of a restore
    request: str  # its method, path and body
    answer: str  # what changed, in words; empty for a cancellation


class AuditQuery(Period, frozen=True):
    by: Name | None = None
    before: Annotated[int, Meta(ge=1, le=2**62)] | None = None  # as the last page gave it


class AuditPage(Struct, frozen=True):
    changes: list[Change]  # the newest first; a page may be empty though more follow
    before: int | None  # for the next page, if there is one
    is_cut: bool = False  # older changes were in records that the history has given up
