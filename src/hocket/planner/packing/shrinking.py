"""When a job with a range of sizes does with the servers that are idle, and waits for no more.

While the queue is deep that costs nothing: any servers that it goes without, others will use. With
a short queue they would stand idle later, so it shrinks only if it is then expected to end sooner.
journal/ranges-of-sizes-in-the-planner.md has the other rules that were tried.
"""

from hocket.planner.packing.holding import Loans
from hocket.planner.packing.window import Entry, Window
from hocket.planner.queueing.promise import Promise


def shrunk(entry: Entry, window: Window, loans: Loans, promise: Promise) -> Entry:
    """The job at the size with which it competes now."""
    request, slots = entry.request, promise.slots
    if not 0 < request.min_accelerators <= slots.room * slots.width:
        return entry
    offered = slots.most_for(request, window.offered(entry)) * slots.width
    fitted = slots.fitted(request).up_to(offered or request.accelerators)
    if fitted is request or not slots.has_wanted_room(fitted):
        return entry
    barred = slots.barred(request)
    if (slots.usable_counts_but(barred) == slots.idle_counts_but(barred)).all():  # no end can help
        return window.up_to(entry, slots.servers_for(fitted.accelerators))
    is_overdue = promise.is_overdue and promise.first.name == request.name
    longer_s = window.run_s(entry) * (request.accelerators / fitted.accelerators - 1)
    if is_overdue or window.is_deep_without(request) or longer_s < loans.until_room_s(entry):
        return window.up_to(entry, slots.servers_for(fitted.accelerators))
    return entry
