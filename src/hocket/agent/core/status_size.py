"""Makes a status fit its frame. A replica hangs up on a longer one, which would only be repeated.

Its texts come from jobs, and are bounded in letters. They are cut, as are the lists in exits, and
every task is still listed.
"""

from msgspec.structs import replace

from hocket.model.formats import AGENT_PROTOCOL
from hocket.model.messages import MAX_FROM_AGENT_BYTES, Exit, Status, TaskStatus

_LETTERS_KEPT = 256, 64, 16, 1  # never none, since an empty text means that all is well


def fitted(status: Status) -> Status:
    for letters in _LETTERS_KEPT:
        if len(AGENT_PROTOCOL.encode(status)) <= MAX_FROM_AGENT_BYTES:
            return status
        tasks = tuple(_cut(task, letters) for task in status.tasks)
        ended = tuple(_cut(task, letters) for task in status.ended)
        status = replace(status, tasks=tasks, ended=ended)
    if len(AGENT_PROTOCOL.encode(status)) > MAX_FROM_AGENT_BYTES:
        status = replace(status, submissions=())
    if len(AGENT_PROTOCOL.encode(status)) > MAX_FROM_AGENT_BYTES:  # they are spared, not adopted
        status = replace(status, tasks=tuple(replace(it, ticket=b"") for it in status.tasks))
    return status


def _cut(task: TaskStatus, letters: int) -> TaskStatus:
    end, success = (it and _cut_exit(it, letters) for it in (task.exit, task.success))
    task = replace(task, exit=end, success=success)
    objection = task.objection and task.objection[:letters]
    warning = task.warning and task.warning[:letters]
    return replace(task, declined=task.declined[:letters], objection=objection, warning=warning)


def _cut_exit(end: Exit, letters: int) -> Exit:
    end = replace(end, detail=end.detail[:letters], lost_output=end.lost_output[:letters])
    end = replace(end, warning=end.warning[:letters], traps=end.traps[:letters])
    end = replace(end, signalled=end.signalled[:letters], also_failed=end.also_failed[:letters])
    end = replace(end, gaps=end.gaps[-letters:], last_seen=end.last_seen[:letters])
    return replace(end, fault=end.fault[:letters], output=end.output[-letters:])
