"""The views that a test tells a planner, in place of a log."""

from msgspec.structs import replace

from hocket.model.plan import Plan
from hocket.model.planning import Ended, JobView, Keeping, Placed, ServerView, SiteView


def queued(request, **fields):
    return JobView(request.name, request, **fields)


def adopted(request, placement, started_s, plan=Plan(), profile=None):  # noqa: B008 (it is frozen)
    return JobView(request.name, request, Placed(placement, started_s, plan, profile))


def gone(name, at_s, finished=True):
    return JobView(name, ended=Ended("finished", at_s) if finished else None)


def server_is(server, usable):
    return ServerView((server,), usable)


def link_at(link, gbps):
    return SiteView(link_gbps={link: gbps})


def quota_of(tenant, accelerators):
    return SiteView(quotas={tenant: accelerators})


def view_of(planner, name, **changes):
    """A job as the planner believes it to be, with these fields of its request changed."""
    rooms, job = getattr(planner, "_rooms", None), planner.running.get(name)
    request = job.request if job else planner.queue.get(name)
    view = JobView(name, request and replace(request, **changes))
    if job:
        view = replace(view, placed=Placed(job.placement, job.started_s, job.plan, job.profile))
    else:
        view = replace(view, standing=planner._promises._standings.get(name))
    if rooms is None:
        return view
    if leaving := rooms.leaving.get(name):
        view = stopping(view, leaving.since_s, leaving.saving)
    if kept := rooms.kept.get(name):
        view = replace(view, keeping=Keeping(kept.request.accelerators, kept.until_s))
    return replace(view, room=rooms.servers_of(name))


def stopping(view, since_s, saving=True):
    """With none, it runs on."""
    saving = saving and since_s is not None
    return replace(view, placed=replace(view.placed, stopping_s=since_s, saving=saving))


def saved(view, request, at_s):
    """A stopping job is queued again as this request, and keeps any room."""
    return queued(request, room=view.room, ended=Ended("saved", at_s, view.placed.stopping_s))
