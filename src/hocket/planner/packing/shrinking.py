"""When a job with a range of sizes does with the servers that are idle, and waits for no more.

While the queue is deep that costs nothing: any servers that it goes without, others will use. With
a short queue they would stand idle later, so it shrinks only if it is then expected to end sooner.
A resizable job counts on growing, once the servers that it lacks are free.
journal/ranges-of-sizes-in-the-planner.md has the other rules that were tried.
"""

import math

from hocket.model.job import Request
from hocket.planner.packing.holding import Loans
from hocket.planner.packing.lane import Lane
from hocket.planner.packing.window import Entry, Window
from hocket.planner.queueing.promise import Promise


def shrunk(entry: Entry, window: Window, loans: Loans, promise: Promise, lane: Lane) -> Entry:
    """The job at the size with which it competes now."""
    request, slots = entry.request, promise.slots
    if not 0 < request.min_accelerators <= slots.room * slots.width:
        return entry
    room = slots.most_for(request, window.offered(entry))
    fitted = slots.fitted(request).up_to(room * slots.width or request.accelerators)
    if fitted is request or not slots.has_wanted_room(fitted):
        return entry
    is_overdue = promise.is_overdue and promise.first.name == request.name
    if is_overdue or not slots.may_come_free_for(request):
        return window.up_to(entry, slots.servers_for(fitted.accelerators))
    if left := lane.left_by(entry):
        fitted = fitted.up_to(most := (slots.room - left) * slots.width)
        if fitted.accelerators > most:
            return entry
    if window.is_deep_without(request) or ends_sooner(entry, fitted, room, window, loans):
        return window.up_to(entry, slots.servers_for(fitted.accelerators))
    return entry


def ends_sooner(entry: Entry, smaller: Request, room: int, window: Window, loans: Loans) -> bool:
    """Whether a job would, by starting at this size now. It has `room` servers for its own."""
    wait_s = loans.until_room_s(entry, room)
    scale = smaller.accelerators / entry.request.accelerators
    by_staying_small_s = window.run_s(entry) * (1 / scale - 1)
    by_growing_s = (1 - scale) * max(wait_s, loans.min_run_s) + window.growing_s(entry)
    return wait_s == math.inf or min(by_staying_small_s, by_growing_s) < wait_s
