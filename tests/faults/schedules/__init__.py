"""The schedules by name. Those with a number are the sixteen that tests/faults/README.md lists.

A schedule injects its faults and returns; whoever plays it heals them. It raises `Missed` if a
step does not bring about the situation that it is after, so that no run passes by missing.
"""

from collections.abc import Callable
from functools import partial

from tests.faults.schedules import (
    agents,
    bad_disks,
    calendar,
    declines,
    fencing,
    fine_print,
    fleet,
    hangs,
    histories,
    hooks,
    hostility,
    leaders,
    links,
    loans,
    mayhem,
    neighbours,
    operators,
    relays,
    revocations,
    rooms,
    servers,
    sets,
    settings,
    sharing,
    sizes,
    stops,
    stores,
    taps,
    trainings,
    vouching,
)
from tests.faults.schedules.scene import Scene

SCHEDULES: dict[str, Callable[[Scene], None]] = {
    "1": leaders.lost_reply,
    "2": leaders.late_commit,
    "3": leaders.stale_leader,
    "4": agents.crash_while_starting,
    "5": agents.lost_report,
    "6": agents.old_agent_disk,
    "7": agents.silent_host,
    "8": leaders.partial_plan,
    "9": agents.reordered_plans,
    "10": agents.cancel_before_start,
    "11": agents.paused_and_orphaned,
    "12": agents.half_a_gang,
    "13-empty": partial(stores.forgetful_voters, how="empty disk"),
    "13-old": partial(stores.forgetful_voters, how="old disk"),
    "14": partial(stores.blackout, full_disks=False),
    "lost-writes": stores.lost_writes,
    "14-full": partial(stores.blackout, full_disks=True),
    "15": stores.far_behind,
    "16": fleet.reconnection_storm,
    "lost-commit": leaders.lost_commit,
    "calm-failover": leaders.calm_failover,
    "slow-leader-clock": partial(leaders.wrong_leader_clock, by_s=-2 * 3600),
    "fast-leader-clock": partial(leaders.wrong_leader_clock, by_s=30 * 86_400),
    "history-empty": partial(histories.lost_copies, how="empty disk"),
    "history-old": partial(histories.lost_copies, how="old disk"),
    "history-from-backup": histories.from_a_backup,
    "cold-start": stores.cold_start,
    "gang-on-standby": agents.gang_on_standby,
    "gang-waits": agents.gang_waits,
    "outage-while-starting": agents.outage_while_starting,
    "full-store": stores.full_store,
    "rolling-restart": operators.rolling_restart,
    "agent-restarts": servers.agent_restarts,
    "changed-credentials": servers.changed_credentials,
    "changed-data-folder": servers.changed_data_folder,
    "forged-tags": servers.forged_tags,
    "full-shm": servers.full_shm,
    "false-hang": hangs.false_hang,
    "real-hang": hangs.real_hang,
    "kept-servers": rooms.kept_servers,
    "ranges": sizes.ranges,
    "unready-part": sets.unready_part,
    "lost-part": partial(sets.lost_part, fail_apart=False),
    "lost-part-apart": partial(sets.lost_part, fail_apart=True),
    "sets-and-random": sets.sets_and_random,
    "stop-and-failover": partial(stops.while_saving, strike=stops.lose_leader),
    "stop-and-lost-agent": partial(stops.while_saving, strike=stops.lose_agent),
    "stop-and-power-cut": partial(stops.while_saving, strike=stops.lose_power),
    "sick-server": stops.off_a_sick_server,
    "failing-hooks": hooks.failing_hooks,
    "stop-for-priority": stops.for_priority,
    "half-a-stop": stops.half_signalled,
    "ignored-stop": stops.ignored_signal,
    "failed-saves": stops.failed_saves,
    "stop-at-the-end": stops.at_the_end,
    "stops-and-random": stops.in_mayhem,
    "eviction": loans.in_time,
    "eviction-and-failover": partial(loans.while_evicting, strike=stops.lose_leader),
    "eviction-and-lost-agent": partial(loans.while_evicting, strike=stops.lose_agent),
    "eviction-and-power-cut": partial(loans.while_evicting, strike=stops.lose_power),
    "silent-borrower": loans.silent_borrower,
    "eviction-and-restore": loans.restored,
    "forgotten-borrower": loans.forgotten,
    "wrong-fence": operators.wrong_fence,
    "restore": operators.restore,
    "recover": partial(operators.recover, behind=False),
    "recover-behind": partial(operators.recover, behind=True),
    "restore-twice": operators.restore_twice,
    "twin": operators.twin,
    "snapshot-deaths": stores.snapshot_deaths,
    "half-join": stores.half_a_join,
    "broken-links": links.broken_links,
    "one-way-links": links.one_way_links,
    "vouch-blackout": partial(vouching.vouched, outage="blackout"),
    "vouch-reboot": partial(vouching.vouched, outage="reboot"),
    "trusted-blackout": partial(vouching.vouched, outage="blackout", by_site=True),
    "trusted-reboot": partial(vouching.vouched, outage="reboot", by_site=True),
    "damaged-database": partial(bad_disks.damaged_disk, where="database"),
    "damaged-log": partial(bad_disks.damaged_disk, where="log"),
    "read-only-disk": bad_disks.read_only_disk,
    "hung-disk": bad_disks.hung_disk,
    "false-word": vouching.false_word,
    "drains": settings.drains,
    "quotas": settings.quotas,
    "lingering-tasks": settings.lingering_tasks,
    "late-try": partial(settings.late_change, delay="replica"),
    "late-forward": partial(settings.late_change, delay="link"),
    "revoked-agent": settings.revoked_agent,
    "lost-proxy": fine_print.lost_proxy,
    "live-fence": fine_print.live_fence,
    "expired-keys": fine_print.expired_keys,
    "slow-read": fine_print.slow_read_lost_write,
    "reads-when-full": fine_print.reads_when_full,
    "lying-neighbour": neighbours.lying_neighbour,
    "flood": hostility.flood,
    "flood-of-whys": hostility.flood_of_whys,
    "worst-queue": hostility.worst_queue,
    "fence-behind-logs": hostility.fence_behind_logs,
    "flush-history": hostility.flush_history,
    "mistyped-tenant": hostility.mistyped_tenant,
    "power-rate": fencing.rate_limit,
    "dead-server": partial(fencing.dead_server, depose=False),
    "dead-server-and-leader": partial(fencing.dead_server, depose=True),
    "paused-agent": partial(fencing.unreachable_server, how="pause"),
    "dead-agent": partial(fencing.unreachable_server, how="kill"),
    "cut-off-server": partial(fencing.unreachable_server, how="partition"),
    "brief-silences": fencing.brief_silences,
    "cut-off-rack": fencing.cut_off_rack,
    "dead-rack-and-leader": partial(fencing.dead_rack, how="dead leader"),
    "late-rack-off": partial(fencing.dead_rack, how="late feed"),
    "dead-leaf": fencing.dead_leaf,
    "many-cut-off": partial(fencing.many_silent, how="partition"),
    "many-paused": partial(fencing.many_silent, how="pause"),
    "silent-in-outage": fencing.outage,
    "late-power-off": fencing.late_power_off,
    "back-before-fence": fencing.back_before_the_fence,
    "broken-power": fencing.broken_power_command,
    "array-and-failovers": sharing.array_and_failovers,
    "dependencies-in-outage": sharing.dependencies_in_outage,
    "racing-holds": sharing.racing_holds,
    "reservation": calendar.reservation,
    "extension": calendar.extension,
    "only-server-lost": sharing.only_server_lost,
    "fenced-and-back": sharing.fenced_and_back,
    "step-and-restarts": sharing.step_and_restarts,
    "step-and-lost-server": sharing.step_and_lost_server,
    "array-and-restore": sharing.array_and_restore,
    "shutdown-first": partial(trainings.shutdowns, rank=0),
    "shutdown-last": partial(trainings.shutdowns, rank=-1),
    "shutdown-at-the-end": partial(trainings.shutdowns, rank=-1, at_the_end=True),
    "shutdown-on-a-word": partial(trainings.on_a_peers_word, strike="shutdown"),
    "bare-shutdown": partial(trainings.on_a_peers_word, strike="bare shutdown", parks=True),
    "cancel-on-a-word": partial(trainings.on_a_peers_word, strike="cancellation"),
    "requeue-and-failover": partial(trainings.stops, strike="failover"),
    "requeue-and-late-agent": partial(trainings.stops, strike="late agent"),
    "requeue-and-shutdown": partial(trainings.stops, strike="shutdown"),
    "requeue-at-the-end": partial(trainings.stops, strike="finish"),
    "declined-stops": declines.under_faults,
    "parked-in-outage": declines.without_a_scheduler,
    "limits-in-outage": partial(trainings.limits, strike="outage"),
    "limits-and-shutdown": partial(trainings.limits, strike="shutdown"),
    "leftovers-and-agents": partial(trainings.leftovers, strike="agents"),
    "leftovers-and-shims": partial(trainings.leftovers, strike="shims"),
    "revoked-and-old-disks": revocations.old_disks,
    "revoked-and-restore": partial(revocations.restored, at_once=False),
    "revoked-and-disaster": partial(revocations.restored, at_once=True),
    "killed-relay": partial(relays.lost_relay, how="kill"),
    "paused-relay": partial(relays.lost_relay, how="pause"),
    "cut-off-relay": partial(relays.lost_relay, how="cut off"),
    "mute-relay": partial(relays.lost_relay, how="mute"),
    "all-relays-paused": partial(relays.lost_relay, how="pause", of_all=True),
    "all-relays-cut-off": partial(relays.lost_relay, how="cut off", of_all=True),
    "relays-in-an-outage": relays.outage,
    "relays-lost-in-an-outage": relays.outage_and_relay,
    "relays-and-home": relays.lost_relays_and_home,
    "lost-home": relays.lost_home,
    "dead-server-and-relay": relays.dead_server_and_relay,
    "samples-and-restarts": relays.samples_and_restarts,
    "relays-and-random": relays.relay_mayhem,
    **{
        f"held-{how}-{victim}": partial(taps.during_a_hold, victim=victim, how=how)
        for victim in ("shim", "agent", "scheduler")
        for how in ("kill", "pause")
    },
    "minority": mayhem.minority,
    "random": mayhem.mayhem,
}

# An operator's word can undo some promises, as docs/promises.md says. The others must still hold.
WAIVES = {
    "wrong-fence": {"P1", "P9"},
    **{
        name: {"P1", "P9", "P10"}
        for name in (
            "restore",
            "restore-twice",
            "recover",
            "recover-behind",
            "eviction-and-restore",
            "forgotten-borrower",
        )
    },
}

# It waives so much that it shares its cluster with no other.
FALSE_WORD = {"false-word": {"P1", "P2", "P4", "P5", "P6", "P9", "P10", "P11", "P12"}}

# They need a site that trusts its disks, where no other schedule may roll one back.
TRUSTING = ["trusted-blackout", "trusted-reboot"]
BAD_DISKS = ["damaged-database", "damaged-log", "read-only-disk", "hung-disk"]

# They share a cluster whose replicas have two proxies each, as a large site's do.
WITH_TWO_PROXIES = [
    *("lost-proxy", "revoked-agent", "drains", "quotas"),
    *("lingering-tasks", "late-try", "late-forward"),
]

# They share a cluster, since they leave a long queue and a full history behind.
HOSTILE = ["flood", "fence-behind-logs", "mistyped-tenant", "flush-history", "flood-of-whys"]

# It leaves the hostile user no room for any other attack.
FULL_QUEUE = ["worst-queue"]

# They need disks that lose what was not synced, which need root.
LOSING_WRITES = ["lost-writes"]

# Its promise holds only with cgroups, which need root.
WITH_CGROUPS = ["forged-tags"]

# They need a cluster with two pools, fair share, and the load that goes with those.
SHARING = [
    *("array-and-failovers", "dependencies-in-outage", "racing-holds", "reservation", "extension"),
    *("only-server-lost", "fenced-and-back", "step-and-restarts", "step-and-lost-server"),
]
SHARING_RESTORED = {"array-and-restore": {"P1", "P9", "P10", "P15", "shares"}}

# They bring jobs of their own, for which their cluster's load leaves room.
TRAINING = [
    name
    for name, play in SCHEDULES.items()
    if getattr(play, "func", play).__module__ in (trainings.__name__, declines.__name__)
]

# They switch the tap on, which the jobs of other schedules do not have.
TAPPED = [name for name in SCHEDULES if name.startswith("held-")]

# They leave their replicas with site folders of their own.
REVOKING = ["revoked-and-old-disks"]
REVOKING_RESTORED = {
    name: {"P1", "P9", "P10"}
    for name in ("revoked-and-restore", "revoked-and-disaster", "history-from-backup")
}

# They need a cluster with a power command.
FENCING = [
    name
    for name, play in SCHEDULES.items()
    if getattr(play, "func", play).__module__ == fencing.__name__
]

# They need a cluster with relays, and a power command.
RELAYED = [
    name
    for name, play in SCHEDULES.items()
    if getattr(play, "func", play).__module__ == relays.__name__
]

# It needs a cluster that forgets jobs within seconds, where P1 and P9 would miss them.
FORGETTING = {"expired-keys": {"P1", "P9"}}

# Known issues. Each has a test that is expected to fail, and `bench/run faults` leaves them out.
FAILING = {
    "bare-shutdown-of-handlers": partial(
        trainings.on_a_peers_word, strike="bare shutdown", shims_late_s=[10.0]
    )
}
