"""One checker for each promise. It takes a history, and yields a sentence for each violation."""

from collections.abc import Callable, Container, Iterator

from tests.faults.checkers import (
    answers,
    declines,
    fine_print,
    hangs,
    jobs,
    limits,
    loans,
    plans,
    power,
    progress,
    sets,
    settings,
    sharing,
    steps,
    stops,
    trainings,
    usage,
    waits,
)
from tests.faults.history import History

CHECKERS: dict[str, Callable[[History], Iterator[str]]] = {
    "P1": jobs.never_lost,
    "P2": jobs.never_twice,
    "P3": jobs.one_job_a_slot,
    "P4": plans.no_older_epoch,
    "P5": plans.one_plan_a_version,
    "P6": plans.versions_in_order,
    "P7": plans.cut_off_jobs_loop_on,
    "P8": answers.refused_never_runs,
    "P9": answers.linearizable,
    "P10": answers.caught_up_first,
    "P11": progress.work_proceeds,
    "P12": progress.others_undisturbed,
    "P13": stops.stops_lose_nothing,
    "P15": waits.waits_are_kept,
    "P16": sharing.jobs_keep_to_their_servers,
    "P20": sets.sets_start_whole,
    "announcements": jobs.every_end_is_heard_of,
    "reservations": settings.reservations_hold,
    "cores": sharing.cpu_jobs_keep_to_the_margin,
    "steps": steps.steps_belong_to_their_attempts,
    "sizes": sharing.sizes_are_of_the_range,
    "shares": usage.usage_is_charged_once,
    "saves": stops.saves_are_real,
    "declines": declines.declined_stops_harm_nothing,
    "sound saves": trainings.sound_saves_count,
    "kept saves": trainings.saves_are_kept,
    "successes": trainings.success_is_whole,
    "publishing": trainings.nothing_is_published_early,
    "limits": limits.limits_are_kept,
    "leftovers": trainings.leftovers_keep_their_slots,
    "holds": plans.holds_are_bounded,
    "permissions": fine_print.permissions_hold,
    "keys": fine_print.keys_stay_expired,
    "fences": fine_print.live_servers_are_not_fenced,
    "power": power.no_wrong_fence,
    "floods": fine_print.no_user_deposes_a_leader,
    "answers": fine_print.answers_come_in_time,
    "full store": fine_print.a_full_store_is_read,
    "restores": fine_print.only_the_latest_is_taken_back,
    "revocations": settings.the_revoked_stay_out,
    "settings": settings.confirmed_settings_stay,
    "drains": settings.drained_servers_take_nothing,
    "hangs": hangs.only_the_still_are_hung,
    "loans": loans.only_borrowers_are_evicted,
    "quotas": settings.quotas_hold,
}


def judge(history: History, waived: Container[str] = ()) -> list[str]:
    promises = (name for name in CHECKERS if name not in waived)
    return [f"{name}: {what}" for name in promises for what in CHECKERS[name](history)]
