"""The route that reads the audit log. See `core.state.audit`."""

from hocket.model import routes
from hocket.model.audit import AuditPage, AuditQuery, Change
from hocket.scheduler.api.calls import Call, Handlers
from hocket.scheduler.core.state.audit import CHANGES_A_READING
from hocket.scheduler.core.state.history_marks import Reading
from hocket.scheduler.history import recall

READINGS_A_PAGE = 50

handlers = Handlers()


@handlers.of(routes.AUDIT)
async def audit(call: Call[AuditQuery]) -> AuditPage:
    """It searches on past `since_s`, since a wrong clock may have dated any change."""
    query, marks = call.input, (await call.replica.read()).ledger.history
    found = [] if query.before else _wanted(query, marks.changes)
    serial = query.before or marks.changed_in
    for _ in range(READINGS_A_PAGE):
        if serial <= marks.expired.link.serial or len(found) >= CHANGES_A_READING:
            break
        reading = await recall.record(call.replica.history, serial)
        if not isinstance(reading, Reading):
            return AuditPage(found, None, is_cut=True)
        found += _wanted(query, reading.changes)
        serial = reading.changed_in
    return AuditPage(found, serial if serial > marks.expired.link.serial else None)


def _wanted(query: AuditQuery, changes: tuple[Change, ...]) -> list[Change]:
    return [
        it
        for it in reversed(changes)
        if query.by in (None, it.by)
        and (query.since_s is None or query.since_s <= it.at_s)
        and (query.until_s is None or it.at_s < query.until_s)
    ]
