"""Makes a status fit its frame. A replica hangs up on a longer one, which would only be repeated.

Its texts come from jobs, and are bounded in letters. They are cut, and every task is still listed.
"""

from msgspec.structs import replace

from hocket.model.formats import AGENT_PROTOCOL
from hocket.model.messages import MAX_FROM_AGENT_BYTES, Status, TaskStatus

_LETTERS_KEPT = 256, 64, 16, 1  # never none, since an empty text means that all is well


def fitted(status: Status) -> Status:
    for letters in _LETTERS_KEPT:
        if len(AGENT_PROTOCOL.encode(status)) <= MAX_FROM_AGENT_BYTES:
            break
        tasks = tuple(_cut(task, letters) for task in status.tasks)
        finished = tuple(_cut(task, letters) for task in status.finished)
        status = replace(status, tasks=tasks, finished=finished)
    return status


def _cut(task: TaskStatus, letters: int) -> TaskStatus:
    if end := task.exit:
        end = replace(end, detail=end.detail[:letters], lost_output=end.lost_output[:letters])
        end = replace(end, fault=end.fault[:letters], output=end.output[-letters:])
    objection = task.objection and task.objection[:letters]
    return replace(task, exit=end, declined=task.declined[:letters], objection=objection)
