"""What docs/promises.md promises beside P1 to P13, judged mostly from the challenges."""

from collections.abc import Iterator

from hocket.model.routes import ANSWER_WITHIN_S
from tests.faults.checkers.deadlines import SLOW_REPLICA_S
from tests.faults.history import History, grouped
from tests.faults.records import Challenge, ChallengeKind, Fault

_UNSERVED = ("unavailable", "unknown", "retry_later", "store_full")


def permissions_hold(history: History) -> Iterator[str]:
    """No fault lets a user do what is another's or an operator's to do."""
    for challenge in not_refused(history, "trespass", "forbidden", "not_found"):
        yield f"{tell(challenge)} from a user who had no right to it"


def keys_stay_expired(history: History) -> Iterator[str]:
    """The key of a forgotten job is refused, whoever leads and whatever its clock says."""
    for challenge in not_refused(history, "expired key", "key_expired"):
        yield f"{tell(challenge)} under the key of a forgotten job"


def live_servers_are_not_fenced(history: History) -> Iterator[str]:
    for challenge in not_refused(history, "fence", "conflict"):
        yield f"{tell(challenge)}, though the server's agent was up"


def no_user_deposes_a_leader(history: History) -> Iterator[str]:
    for window in history.windows("one leader"):
        inside = (
            c for c in history.calls if window.began_s < c.sent_s < c.answered_s < window.ended_s
        )
        if len(epochs := {call.epoch for call in inside if call.epoch}) > 1:
            yield f"a hostile user brought about the epochs {sorted(epochs)}"


def answers_come_in_time(history: History) -> Iterator[str]:
    """A replica that runs answers in time, whatever has become of the store and the others."""
    halts = [fault for fault in history.faults if _halts_a_scheduler(fault)]
    for challenge in history.challenges:
        took_s = challenge.answered_s - challenge.sent_s
        if took_s > ANSWER_WITHIN_S + SLOW_REPLICA_S and not any(
            challenge.replica in halt.replicas
            and halt.began_s < challenge.answered_s
            and halt.ended_s > challenge.sent_s
            for halt in halts
        ):
            yield f"{tell(challenge)} only after {took_s:.1f} s"


def a_full_store_is_read(history: History) -> Iterator[str]:
    """Every replica goes on answering reads, and comes to say that the store is full."""
    for window in history.windows("full store"):
        inside = (
            one
            for one in history.challenges
            if window.began_s < one.sent_s and one.answered_s < window.ended_s
        )
        by_replica = grouped(inside, lambda challenge: challenge.replica)
        for replica in sorted({challenge.replica for challenge in history.challenges}):
            reads = {one.code for one in by_replica[replica] if one.kind == "read"}
            if reads != {"done"}:
                yield f"replica {replica} answered reads with {sorted(reads)} in a full store"
            if not any(one.code == "store_full" for one in by_replica[replica]):
                yield f"replica {replica} never said that the store was full"


def only_the_latest_is_taken_back(history: History) -> Iterator[str]:
    """A restore or a recovery keeps every job that its backup or its disk held, and all later."""
    if not (windows := history.windows("forgettable")):
        return
    for key, made in history.acknowledged.items():
        later = (call for call in history.calls_of[key] if call.sent_s > made.answered_s)
        if any(call.code == "not_found" for call in later) and not any(
            window.began_s < made.answered_s and made.sent_s < window.ended_s for window in windows
        ):
            yield f"job {made.job} was lost, though no restore or recovery went back that far"


def not_refused(history: History, kind: ChallengeKind, *refusals: str) -> list[Challenge]:
    allowed = (*refusals, *_UNSERVED)
    return [one for one in history.challenges if one.kind == kind and one.code not in allowed]


def _halts_a_scheduler(fault: Fault) -> bool:
    halts = fault.kind in ("pause", "stutter", "power cut")
    return halts and not fault.detail.startswith(("member", "planner"))


def tell(challenge: Challenge) -> str:
    return f"replica {challenge.replica} answered `{challenge.code}` to {challenge.request}"
