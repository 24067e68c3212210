"""`hocket doctor`: checks of this machine and, as far as its credentials reach, of the cluster."""

import asyncio
import random
import resource
import ssl
import time
from collections import Counter
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import closing
from http import HTTPStatus
from http.client import HTTPException, HTTPSConnection
from pathlib import Path
from typing import Annotated, Literal

import click
from msgspec import Struct, json

from hocket.cli.options import SiteFolder
from hocket.cli.output import AsJson, note, print_json, print_table
from hocket.cli.signatures import Argument, Option
from hocket.model import words
from hocket.model.api import ClusterView, FinishedJobCommand, Problem, ServerState, ServerView
from hocket.model.errors import HocketError
from hocket.model.messages import ENDS_KEPT_S
from hocket.model.pool import PoolView
from hocket.model.resources import UNMEASURED
from hocket.model.tap import library_name
from hocket.model.tap_api import SiteTap
from hocket.site.cluster_file import load_cluster
from hocket.site.config import Site, find_site
from hocket.site.identity import Identity

RENEW_WITHIN_DAYS = 30
MOST_CLOCK_ERROR_MS = 5.0
SPARE_FILES = 1024
POWER_SAMPLES = 8
PROBE_S = 5.0
INCOMPLETE = 3  # the exit code that monitoring plugins use for "unknown"


class Finding(Struct):
    level: Literal["ok", "skipped", "warning", "problem"]
    what: str  # for anything but "ok", with what to do about it
    check: str = ""


def doctor(
    command: Annotated[
        list[str] | None,
        Argument(metavar="[-- COMMAND...]", help="A trial's job, in place of PyTorch's DDP."),
    ] = None,
    nccl: Annotated[
        bool, Option("--nccl", help="Try the tap on two servers, and record the result.")
    ] = False,
    gloo: Annotated[bool, Option("--gloo", help="Likewise for PyTorch's gloo.")] = False,
    pool: Annotated[str | None, Option(help="In which a trial runs.")] = None,
    image: Annotated[str | None, Option(help="In which a trial runs.")] = None,
    site: SiteFolder = None,
    as_json: AsJson = False,
) -> None:
    """Check clocks, etcd, certificates, limits, racks, pods and namespaces; say what to do.

    It exits with 1 if it finds a problem, and otherwise with 3 if it had to skip a check.

    With --nccl it runs one job plain, watched and held instead, with the `python3` of your PATH or
    of the image. If that passes, all jobs with that version of NCCL are watched from then on.
    """
    if nccl and gloo:
        raise HocketError("give --nccl or --gloo, but not both")
    if nccl or gloo:
        _report([*_run("tap", lambda: _trial(site, gloo, command or [], pool, image))], as_json)
    elif command or pool or image:
        raise HocketError("a command, --pool and --image are for a trial; add --nccl")
    else:
        _report(_all_checks(site), as_json)


def _all_checks(site: Path | None) -> list[Finding]:
    findings = [*_run("etcd", _etcd, "warning"), *_run("namespaces", _namespaces, "warning")]
    try:
        found = find_site(site)
    except HocketError as error:
        findings.append(Finding("problem", f"no cluster was checked, because {error}", "site"))
    else:
        findings += _run("credentials", lambda: _credentials(found))
        findings += _run("key", lambda: _key(found))
        findings += _run("limits", lambda: _limits(found))
        findings += _run("fencing", lambda: _fencing(found))
        findings += _run("store", lambda: _store(found))
        findings += _run("replica", lambda: _replicas(found))
        findings += _run("cluster", lambda: _cluster(found))
    return findings


def _report(findings: list[Finding], as_json: bool) -> None:
    if as_json:
        print_json(findings)
    else:
        print_table(["check", "result", "finding"], ((f.check, f.level, f.what) for f in findings))
    if any(finding.level == "problem" for finding in findings):
        raise click.exceptions.Exit(1)
    if skipped := [finding.check for finding in findings if finding.level == "skipped"]:
        advice = "the site folder that `hocket init` made has the credentials for all of it"
        note(f"This is not the whole check, without the {words.listing(skipped)}: {advice}.")
        raise click.exceptions.Exit(INCOMPLETE)


def _run(
    name: str,
    check: Callable[[], Iterator[Finding]],
    failure: Literal["warning", "problem"] = "problem",
) -> Iterator[Finding]:
    try:
        for finding in check():
            yield Finding(finding.level, finding.what, finding.check or name)
    except (HocketError, OSError) as error:
        yield Finding(failure, str(error), name)
    except ModuleNotFoundError as error:
        what = f"not checked, since this install has no {error.name}; the `all` extra has it"
        yield Finding("warning", what, name)


def _etcd() -> Iterator[Finding]:
    from hocket.store.programs import find_programs

    programs = find_programs()
    yield Finding("ok", f"{programs.etcd} is {'.'.join(map(str, programs.version))}")


def _namespaces() -> Iterator[Finding]:
    try:
        from hocket.lab.fabric import check_namespaces
    except ModuleNotFoundError:  # this install is not for `hocket up`
        return
    check_namespaces()
    yield Finding("ok", "`hocket up` can build its network here")


def _credentials(site: Site) -> Iterator[Finding]:
    from hocket.site.authenticator import read_revoked
    from hocket.site.authority import expires_s, issued_ms

    revoked_ms = {}
    try:
        revoked_ms = read_revoked(site)
    except (HocketError, OSError) as error:
        yield Finding("problem", f"a replica cannot obey its revocations, because of {error}")
    secrets = [*site.credentials_folder.glob("*"), *site.folder.glob("authority/*")]
    if exposed := [file for file in secrets if file.stat().st_mode & 0o077]:
        what = f"other accounts can read {len(exposed)} secrets, such as {exposed[0]}"
        yield Finding("problem", f"{what}; run `chmod 600` on them")
    certificates = [site.ca_file, *site.credentials_folder.glob("*.pem")]
    left = sorted(
        ((expires_s(file) - time.time()) / 86_400, file)
        for file in certificates
        if file.stem not in revoked_ms or issued_ms(file) > revoked_ms[file.stem]
    )
    renew = "renew it with `hocket issue`"
    if expired := [file for days, file in left if days <= 0]:
        yield Finding("problem", f"{expired[0]} has expired; {renew}")
    for days, file in left[len(expired) :][:1]:
        if days < RENEW_WITHIN_DAYS:
            yield Finding("warning", f"{file} expires in {days:.0f} days; {renew}")
        elif not expired:
            yield Finding("ok", f"all are valid for another {days:.0f} days")


def _key(site: Site) -> Iterator[Finding]:
    if any(site.credentials_folder.glob("replica-*.pem")):
        from hocket.scheduler.core.state.sealing import Keys

        name, *former = Keys(site.read_keys()).names
        others = f" (former keys here: {', '.join(former)})" if former else ""
        yield Finding(
            "ok",
            f"{site.token_key_file} is the key {name} to jobs' environments{others}; it is in no "
            "backup, so keep a copy in another safe place",
        )


def _limits(site: Site) -> Iterator[Finding]:
    """Checks the limit on open files, since one replica may have to take every agent at once."""
    if not any(site.credentials_folder.glob("replica-*.pem")):
        return
    servers = load_cluster(site.cluster_file).servers
    files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    if files < servers + SPARE_FILES:
        advice = f"raise it to {servers + SPARE_FILES} (LimitNOFILE, in a systemd unit)"
        yield Finding("problem", f"a replica could open only {files} files; {advice}")
    else:
        yield Finding("ok", f"a replica can open {files} files, for {servers} agents")
    backlog = int(Path("/proc/sys/net/core/somaxconn").read_text())
    if backlog < servers / len(site.replicas):
        advice = f"run `sysctl net.core.somaxconn={servers}`"
        yield Finding("warning", f"only {backlog} agents can queue to connect; {advice}")


def _fencing(site: Site) -> Iterator[Finding]:
    """Tries the power command. It asks only for the status, of a few servers."""
    from hocket.client import Client
    from hocket.site.power import PowerFailed, load_power

    if (power := load_power(site)) is None:
        return
    advice = f"look at {site.fencing_file}"
    try:
        with Client.for_site(site.folder, within_s=PROBE_S) as client:
            racks = {server.name: server.rack for server in client.servers()}
    except HocketError:
        cluster = load_cluster(site.cluster_file)
        racks = {cluster.server_name(n): rack for n, rack in enumerate(cluster.rack_of)}
        advice += ", unless that server has been removed since the cluster file was read"
    strays = power.servers.keys() - racks.keys()
    if power.feeds:
        strays |= power.feeds.racks.keys() - {f"rack{rack}" for rack in racks.values()}
    if strays:
        unknown = words.listing(sorted(strays))
        yield Finding("problem", f"power options name {unknown}, which the site lacks; {advice}")
    names = random.sample(list(racks), min(POWER_SAMPLES, len(racks)))
    try:
        for name in names:
            asyncio.run(power.is_off(name))
        if feeds := power.of_racks:
            for name in {f"rack{racks[server]}" for server in names}:
                asyncio.run(feeds.is_off(name))
    except PowerFailed as failure:
        yield Finding("problem", f"for {name}, {failure}; {advice}")
    else:
        yield Finding("ok", f"the power command answers for the {len(names)} servers tried")


def _store(site: Site) -> Iterator[Finding]:
    from hocket.store.operator import MemberView, local_replica, operate

    async def look() -> list[MemberView]:
        async with operate(site) as operator:
            return await operator.members()

    if local_replica(site) is None:
        yield Finding("skipped", "this folder has no credentials for it; a replica's has")
        return
    members = asyncio.run(look())
    unwell = [member for member in members if member.note or member.state != "voter"]
    for member in unwell:
        yield Finding("problem", f"member {member.replica} ({member.state}): {member.note}")
    if not unwell:
        yield Finding("ok", f"all {len(members)} members vote")
    for member in members:
        if abs(member.clock_error_ms) > MOST_CLOCK_ERROR_MS:
            yield _bad_clock(f"replica {member.replica}", member.clock_error_ms)


def _replicas(site: Site) -> Iterator[Finding]:
    """Those whose credentials are here. A member votes even while its replica serves nothing."""
    for number, address in enumerate(site.replicas):
        if not site.credentials_file(identity := Identity.replica(number)).exists():
            continue
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.load_verify_locations(site.ca_file)
        context.check_hostname = False
        probe = HTTPSConnection(address.host, address.api_port, timeout=PROBE_S, context=context)
        try:
            with closing(probe):
                probe.request("GET", "/readyz")
                answer = probe.getresponse()
                why = "" if answer.status == HTTPStatus.OK else _reason(answer.read())
        except (OSError, HTTPException) as error:
            why = f"{address.api_url} does not answer ({error})"
        if why:
            yield Finding("problem", f"{identity} does not serve: {why}; see its log")
        else:
            yield Finding("ok", f"{identity} serves")


def _reason(body: bytes) -> str:
    try:
        return json.decode(body, type=Problem).message
    except ValueError:
        return "it is not ready"


def _cluster(site: Site) -> Iterator[Finding]:
    from hocket.client import Client

    if not any(site.credentials_folder.glob("[ou]*.pem")):
        yield Finding("skipped", "it needs a person's credentials; run `hocket doctor` as one too")
        return
    with Client.for_site(site.folder, within_s=5.0) as client:
        view, servers, tap = client.cluster(), client.servers(), client.tap()
    yield Finding("ok", f"{view.leader} leads, in epoch {view.epoch}")
    for replica in view.replicas:
        if not replica.reachable:
            yield Finding("problem", f"{replica.name} is out of reach; start `hocket scheduler`")
        elif replica.history_trouble:
            what = f"{replica.name} is no copy of the history, because {replica.history_trouble}"
            yield Finding("problem", what)
    for relay in view.relays:
        if trouble := view.trouble_of(relay):
            yield Finding("problem", f"{relay.name} {trouble}", "relays")
    if view.relays and not any(map(view.trouble_of, view.relays)):
        held, direct = (sum(it.agents for it in some) for some in (view.relays, view.replicas))
        yield Finding("ok", f"they hold {held:,} of {held + direct:,} agents", "relays")
    if lacking := [replica.name for replica in view.replicas if replica.lacks_power_command]:
        what = f"no server is switched off under {words.listing(lacking)} as leader"
        yield Finding("problem", f"{what}; copy fencing.toml there, and restart it", "fencing")
    report = "please report this bug, with the replicas' logs"
    yield from (Finding("warning", f"{void}; {report}", "log") for void in view.voids)
    yield from _finished_jobs(view)
    yield from _lacking_keys(view)
    yield from _uncopied_keys(site, view)
    if view.unheard_server:
        yield Finding(
            "problem" if view.jobs.get("held") else "warning",
            f"after the restore, any release waits for {view.unheard_server}",
        )
    yield from _servers(view.servers)
    yield from _silent(servers)
    yield from _fenced_witnesses(view, servers)
    yield from _credentials_in_use(servers)
    yield from _pools(site, view.pools, servers)
    bad = {name: ms for name, ms in view.clock_errors_ms.items() if abs(ms) > MOST_CLOCK_ERROR_MS}
    yield from map(_bad_clock, bad, bad.values())
    if view.clock_errors_ms and not bad:
        yield Finding("ok", f"servers agree to within {MOST_CLOCK_ERROR_MS:.0f} ms", "clocks")
    yield from _racks(view)
    yield from _tap(tap, view, servers)
    yield from _job_limits([server for server in servers if server.machine != UNMEASURED])
    yield from _rdma_counters([server for server in servers if server.machine != UNMEASURED])


def _lacking_keys(view: ClusterView) -> Iterator[Finding]:
    advice = "copy the former site's credentials/tokens.key to each, as credentials/former.key"
    if view.lacking_keys:
        what = f"jobs are held, since the replicas lack the key {words.listing(view.lacking_keys)}"
        yield Finding("problem", f"{what}; {advice}, and restart it", "key")
    if view.lacking_ticket_keys and time.time() < view.restored_s + ENDS_KEPT_S:
        names = words.listing(view.lacking_ticket_keys)
        what = f"jobs since the backup have not come back, since the replicas lack the key {names}"
        yield Finding("problem", f"{what}; {advice}, and restart it", "key")


def _uncopied_keys(site: Site, view: ClusterView) -> Iterator[Finding]:
    if site.authority_folder.exists():
        from hocket.scheduler.core.state.sealing import Keys

        if lacking := sorted(set(view.keys) - set(Keys(site.read_keys()).names)):
            what = f"the replicas have the key {words.listing(lacking)}, which this folder lacks"
            yield Finding("problem", f"{what}; copy their credentials/*.key here", "key")


def _finished_jobs(view: ClusterView) -> Iterator[Finding]:
    if users := words.listing(view.over_history_quota):
        why = "their history has nearly filled the replicas' disks; enlarge those"
        yield Finding("problem", f"{users} cannot submit, since {why}")
    if view.finished_job_command:
        yield from _finished_job_command(view.finished_job_command)


def _finished_job_command(it: FinishedJobCommand) -> Iterator[Finding]:
    if it.trouble:
        advice = (
            "the leader's log has its output, and it will hear of every job once that is mended"
        )
        yield Finding("problem", f"the finished_job_command is in trouble: {it.trouble}; {advice}")
    else:
        yield Finding("ok", "the finished_job_command keeps up")
    if it.lost:
        lost = words.count(it.lost, "record")
        yield Finding("warning", f"the history lost {lost} before that command could hear of them")


def _servers(counts: Mapping[ServerState, int]) -> Iterator[Finding]:
    if not counts.get("up"):
        yield Finding("problem", "no server can take a job; `hocket servers` says why")
    if unready := counts.get("unready"):
        yield Finding("warning", f"{unready} servers cannot start jobs; `hocket servers` says why")
    if unregistered := counts.get("unregistered"):
        servers = words.count(unregistered, "server")
        yield Finding("warning", f"no agent has ever connected for {servers}; start one on each")


def _silent(servers: list[ServerView]) -> Iterator[Finding]:
    unreported = [it.unreported for it in servers if it.state == "silent"]
    if silent := unreported.count(False):
        advice = "start their agents, or switch them off and `hocket fence` them"
        yield Finding("warning", f"{silent} servers are silent; {advice}")
    if waiting := unreported.count(True):
        what = f"the restore still awaits the reports of {words.count(waiting, 'server')}"
        advice = "agents report in turns, so wait while that falls; fence only what is off"
        yield Finding("warning", f"{what}; {advice}")


def _fenced_witnesses(view: ClusterView, servers: list[ServerView]) -> Iterator[Finding]:
    if names := [it.name for it in servers if it.state == "fenced" and it.unreported]:
        what = f"jobs may be held for the fenced {words.listing(names)}, unheard since the restore"
        advice = "start each again, or `hocket server remove` it if it will not return"
        yield Finding("problem" if view.jobs.get("held") else "warning", f"{what}; {advice}")


def _credentials_in_use(servers: list[ServerView]) -> Iterator[Finding]:
    soon_s = time.time() + RENEW_WITHIN_DAYS * 86_400
    if ending := [it.name for it in servers if 0 < it.machine.credentials_end_s < soon_s]:
        what = f"those in use on {words.listing(ending)} have under {RENEW_WITHIN_DAYS} days left"
        yield Finding("warning", f"{what}; copy new ones there, and restart", "credentials")


def _pools(site: Site, pools: list[PoolView], servers: list[ServerView]) -> Iterator[Finding]:
    listed = load_cluster(site.cluster_file).named_pools if site.cluster_file.exists() else ()
    for name in sorted({pool.name for pool in listed} - {pool.name for pool in pools}):
        advice = "the file is read only at the first start, so add it with `hocket pool`"
        yield Finding("warning", f"{name} is only in {site.cluster_file}; {advice}", "pools")
    for pool in pools if len(pools) > 1 else ():
        if pool.servers_up:
            up = f"{pool.servers_up:,} of {words.count(pool.servers, 'server')} up"
            yield Finding("ok", f"{pool.name} has {up}, each with {pool.description}", "pools")
        else:
            advice = f"see `hocket servers --pool {pool.name}`"
            yield Finding("warning", f"no server of {pool.name} takes jobs; {advice}", "pools")
    for pool in (pool for pool in pools if not pool.accelerators_per_server):
        unmeasured = (it for it in servers if it.pool == pool.name and not it.machine.cores)
        if not (pool.cores_per_server and pool.memory_gib) and any(it.address for it in unmeasured):
            what = f"the cores or memory of {pool.name} are not known, so they are not counted"
            yield Finding("warning", f"{what}; declare them with `hocket pool`", "pools")
    trains = {pool.name for pool in pools if pool.accelerators_per_server}
    kinds = Counter(rack for rack, _ in {(it.rack, it.pool) for it in servers if it.pool in trains})
    if mixed := [f"rack{rack}" for rack, count in sorted(kinds.items()) if count > 1]:
        what = f"pools share the links of {words.listing(mixed)}, and take no turns with each other"
        yield Finding("ok", what, "pools")


def _job_limits(servers: Sequence[ServerView]) -> Iterator[Finding]:
    """Says which limits the agents cannot enforce, with one line for each reason."""
    gaps: dict[tuple[str, str], list[str]] = {}
    for server in servers:
        unenforced = server.machine.unenforced
        for why in dict.fromkeys(unenforced.values()):
            limits = words.listing([limit for limit in unenforced if unenforced[limit] == why])
            gaps.setdefault((limits, why), []).append(server.name)
    for (limits, why), names in gaps.items():
        what = f"on {words.listing(names, 3)}, jobs are not kept to their own {limits}: {why}"
        yield Finding("warning", what, "job limits")
    if servers and not gaps:
        yield Finding("ok", "jobs are kept to their own cores, memory and devices", "job limits")
    with_images = {server.pool for server in servers if server.machine.container_runtime}
    of_those = (server for server in servers if server.pool in with_images)
    if without := [server.name for server in of_those if not server.machine.container_runtime]:
        advice = "set `container_runtime` in site.toml there, and restart the agent"
        what = f"jobs with an image fail on {words.listing(without, 3)}; {advice}"
        yield Finding("warning", what, "containers")


def _rdma_counters(servers: Sequence[ServerView]) -> Iterator[Finding]:
    uncounted = [
        f"{server.name} ({ports})"
        for server in servers
        if (ports := server.machine.uncounted_ports)
    ]
    if uncounted:
        what = f"no counter of bytes sent can be read on {words.listing(uncounted, 3)}"
        effect = "jobs that use those ports are measured only if they have a gate"
        yield Finding("warning", f"{what}; {effect}", "RDMA")


def _tap(tap: SiteTap, view: ClusterView, servers: Sequence[ServerView]) -> Iterator[Finding]:
    trains = {pool.name for pool in view.pools if pool.accelerators_per_server and pool.servers > 1}
    if not trains:
        return
    if tap.proved and tap.watching:
        yield Finding("ok", tap.in_words, "tap")
    else:
        loss = (
            "on RDMA, a job that adds no line to its code is not placed by its traffic, takes no "
            "turns, and has no late or hung rank named; on simulated sites whose network matters, "
            "that costs 1.5 points of goodput"
        )
        cure = "`hocket tap watch`" if tap.proved else "`hocket doctor --nccl`, for five minutes"
        yield Finding("warning", f"no job is tapped, so {loss}; run {cure}", "tap")
    for trial in (record.trial for record in tap.trials if record.trial.faults):
        what = f"jobs on {library_name(trial.library)} are not tapped: {trial.faults[0]}"
        yield Finding("warning", f"{what}; `hocket tap` has the trial", "tap")
    if lacking := [it.name for it in servers if it.pool in trains and it.machine.lacks_tap]:
        what = f"Hocket on {words.listing(lacking, 3)} was installed with no C compiler"
        advice = "install one, run `python -m hocket.gate.nccl.library`, and restart the agent"
        yield Finding("warning", f"{what}, so it has no tap for NCCL; {advice}", "tap")


def _trial(
    site: Path | None, is_gloo: bool, command: list[str], pool: str | None, image: str | None
) -> Iterator[Finding]:
    from hocket.cli.tap_trial import run_trial, trial_job
    from hocket.client import Client
    from hocket.gate.tap_file import ANY_NCCL, GLOO

    with Client.for_site(site) as client:
        spec = trial_job(client, GLOO if is_gloo else ANY_NCCL, command, pool, image)
        verdict, outcome = run_trial(client, spec)
    yield from (Finding("problem", fault) for fault in verdict.faults)
    if not verdict.faults:
        steps = f"a step took {verdict.plain_ms:.1f} ms plain, and {verdict.watched_ms:.1f} watched"
        held = f"{verdict.held_ms:.1f} when held to a period of {verdict.period_ms:.1f}"
        yield Finding("ok", f"the weights are the same; {steps}, and {held}")
    yield Finding("problem" if verdict.faults else "ok", outcome)


def _racks(view: ClusterView) -> Iterator[Finding]:
    for pair in view.rack_mismatches:
        if pair.crosses_core is None:
            crosses, switch, place = pair.crosses_spine, "spine", "rack"
        else:
            crosses, switch, place = pair.crosses_core, "core", "pod"
        seen, listed = ("a", f"one {place}") if crosses else ("no", f"different {place}s")
        what = f"probes find {seen} {switch} between {pair.server} and {pair.other}"
        advice = f"the cluster file has them in {listed}; check it against the cabling"
        if place == "pod":
            advice += ", and see `hocket pods --help`"
        yield Finding("warning", f"{what}, but {advice}", f"{place}s")
    if view.racks_confirmed and not view.rack_mismatches:
        pairs = words.count(view.racks_confirmed, "pair")
        yield Finding("ok", f"probes agree with the cluster file on {pairs} of servers", "racks")
    elif not view.rack_mismatches:
        yield Finding("ok", "not checked, since no probe has been answered", "racks")


def _bad_clock(name: str, error_ms: float) -> Finding:
    what = f"{name} is {error_ms:+.0f} ms off, which makes bursts overlap; run chrony or PTP there"
    return Finding("warning", what, "clocks")
