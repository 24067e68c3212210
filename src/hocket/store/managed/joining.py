"""The changes to etcd's list of members by which a replica rejoins. `membership` makes them.

A replica adds a learner for itself, removes its old voter, catches up, and has the learner
promoted. A write must be on most replicas' disks, so **only one replica may be without a voter: the
one that has the learner.** etcd allows one learner, which makes it a lock.

A replica may die while it holds that lock. So any other may *undo* its join: remove its old voter
if that is still there, add a *placeholder* instead, and remove the learner. A placeholder is a
voter that never runs. It counts as the replica's old voter did, and is replaced in the same way.

etcd cannot make one change depend on another, and a request may arrive any time later. So each
change must stay safe once it has been decided. An old voter is gone before the lock passes on, so a
late removal finds nothing. A learner may be promoted just before it is removed, but its placeholder
was added first. A placeholder that comes late is one voter too many, so while all is well, each
replica clears up its own.

A learner names the voter that it replaces. If its replica has another, it *came late*, after that
replica had joined by a later request. Nobody ever removes that voter on its account, so it is no
lock, and anybody may remove it. But a voter that has a placeholder may be about to be removed
anyway, so then the late learner is undone like any other, with its placeholder added first.
"""

from collections.abc import Sequence

from msgspec import Struct

from hocket.store.timeouts import ANSWERING_TURN_S, SILENT_TURN_S

MOST_FACTOR = 64


class Member(Struct, frozen=True):
    id: int
    replica: int
    learner: bool = False
    stands_in_for: int | None = None  # if it is a placeholder, the id of that learner
    replaces: int | None = None  # a learner's old voter, or 0; an earlier release did not say


class AddLearner(Struct, frozen=True):
    pass


class AddPlaceholder(Struct, frozen=True):
    learner: Member


class Remove(Struct, frozen=True):
    member: Member


class Ready(Struct, frozen=True):
    """The learner has been added, and may start."""


class Blocked(Struct, frozen=True):
    by: int  # the replica that is joining


Step = AddLearner | AddPlaceholder | Remove | Ready | Blocked


class Patience:
    """How long a replica waits for another's join before it undoes it. It costs only time.

    The wait doubles each time, so two that are slow to catch up do not undo each other for ever.
    """

    def __init__(self) -> None:
        self._factor = 1
        self._since_s: float | None = None

    def has_run_out(self, now_s: float, other_answers: bool) -> bool:
        self._since_s = now_s if self._since_s is None else self._since_s
        turn_s = self._factor * (ANSWERING_TURN_S if other_answers else SILENT_TURN_S)
        if now_s - self._since_s < turn_s:
            return False
        self._factor, self._since_s = min(2 * self._factor, MOST_FACTOR), None
        return True


def next_step(members: Sequence[Member], me: int, added: int | None, may_undo: bool) -> Step:
    """`added` is the learner that this try has added. One from an earlier try is undone."""
    learner = next((member for member in members if member.learner), None)
    if learner is None:
        surplus = _surplus(members)
        return Remove(surplus) if surplus else AddLearner()
    voters = [m for m in members if m.replica == learner.replica and not m.learner]
    real = next((voter for voter in voters if voter.stands_in_for is None), None)
    came_late = real and learner.replaces not in (None, real.id)
    stood_in_for = {voter.stands_in_for for voter in voters}
    if real and came_late and real.id not in stood_in_for:
        return Remove(learner)
    if learner.replica != me and not may_undo:
        return Blocked(learner.replica)
    if came_late and learner.id not in stood_in_for:
        return AddPlaceholder(learner)
    for voter in voters:
        if voter.stands_in_for != learner.id:
            return Remove(voter)
    if voters:
        return Remove(learner)
    return Ready() if learner.id == added else AddPlaceholder(learner)


def old_voter(members: Sequence[Member], me: int) -> int:
    """The voter that a new learner replaces; 0 if there is none, or only a placeholder."""
    real = (m for m in members if not m.learner and m.stands_in_for is None)
    return next((member.id for member in real if member.replica == me), 0)


def tidying(members: Sequence[Member], me: int) -> AddPlaceholder | Remove | None:
    """What a replica that votes does after a late request. If it removes its voter, it rejoins."""
    match step := next_step(members, me, None, may_undo=False):
        case AddPlaceholder(member) | Remove(member) if member.replica == me:
            return step
    return None


def _surplus(members: Sequence[Member]) -> Member | None:
    """One of a replica's two voters, if its join was both undone and finished."""
    real = {member.replica: member for member in members if member.stands_in_for is None}
    for member in members:
        if member.stands_in_for is not None and (voter := real.get(member.replica)):
            return voter if voter.id == member.stands_in_for else member
    return None
