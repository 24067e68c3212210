"""`hocket trial`: what Hocket does on these machines, as a report."""

import os
import time
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import click

from hocket.cli.options import SiteFolder
from hocket.cli.output import note
from hocket.cli.signatures import Option
from hocket.client import Client
from hocket.model import words
from hocket.model.errors import HocketError
from hocket.model.pool import PoolView

if TYPE_CHECKING:
    from hocket.guest.report import Report

INCOMPLETE = 3  # as for `hocket doctor`


def trial(
    report: Annotated[Path, Option(help="Where the report goes.")] = Path("hocket-trial.md"),
    pool: Annotated[str | None, Option(help="By default the first with accelerators.")] = None,
    seconds: Annotated[float, Option(min=1, max=600, help="Of each of 16 rounds.")] = 8,
    wait: Annotated[float, Option(min=0, help="Seconds to wait for the site to be up.")] = 3600,
    site: SiteFolder = None,
) -> None:
    """Check NCCL, run a pair of jobs placed and timed against not, and write a report.

    It takes about six minutes on four idle servers. The `python3` of your PATH needs PyTorch.
    Without GPUs it uses gloo. It exits with 1 on a problem, and with 3 if it had to skip a part.
    """
    from hocket.guest.report import Report

    if report.is_dir() or not os.access(report if report.exists() else report.parent, os.W_OK):
        raise HocketError(f"cannot write {report}; name another file with --report")
    with _await_site(site, wait) as client:
        pools = [it for it in client.pools() if it.accelerators_per_server and it.servers]
        if not (chosen := next((it for it in pools if pool in (None, it.name)), None)):
            raise HocketError("a trial needs a pool with accelerators; see `hocket pools`")
        found = Report(f"The pool has {words.count(chosen.servers, 'server')}")
        found.site += f", each with {chosen.description}. That rate is a setting, not a finding."
        try:
            _run(client, chosen, seconds, found)
        except HocketError as error:
            found.problems.append(f"The trial ended early, because {error}.")
    report.write_text(text := found.text())
    click.echo(text)
    note(f"This is in {report}. Hocket sends it nowhere.")
    raise click.exceptions.Exit(1 if found.problems else INCOMPLETE * bool(found.skipped))


def _await_site(site: Path | None, wait_s: float) -> Client:
    """An allocation may still be in its queue, and its agents come one by one."""
    give_up_s, told = time.monotonic() + wait_s, ""
    while True:
        try:
            with Client.for_site(site, within_s=5) as client:
                if not client.whoami().operator:
                    raise click.UsageError("a trial needs an operator's credentials")
                states = {server.state for server in client.servers()}
            if "up" in states and "unregistered" not in states:
                return Client.for_site(site)
            why = "its servers are not all up"
        except HocketError as error:
            why = str(error)
        if time.monotonic() >= give_up_s:
            raise HocketError(f"no trial was run: {why}")
        if not told:
            note(told := f"Waiting for the site ({why}).")
        time.sleep(1)


def _run(client: Client, pool: PoolView, seconds: float, found: "Report") -> None:
    from hocket.guest.pair import Pair

    pair = Pair(client, pool, seconds, note)
    servers, racks = len(pair.servers), len({server.rack for server in pair.servers})
    found.site += f" The trial used {servers}, in {words.count(racks, 'rack')}."
    try:
        found.software = pair.probe()
    except HocketError as error:
        advice = "put a `python3` that has PyTorch first on your PATH"
        raise HocketError(f"no job could use PyTorch ({error}); {advice}") from None
    if servers < 2:
        found.skipped.append("The check of the tap, which needs two idle servers.")
    else:
        _try_tap(client, pool, found)
    if servers < 4:
        found.skipped.append("The pair of jobs, which needs four idle servers, best in two racks.")
    for arm in pair.measure(found.backend):
        found.arms.append(arm)


def _try_tap(client: Client, pool: PoolView, found: "Report") -> None:
    from hocket.cli.tap_trial import run_trial, trial_job
    from hocket.gate.tap_file import ANY_NCCL, GLOO
    from hocket.gate.trial.ranks import IN_THE_NOISE

    library = ANY_NCCL if found.backend == "nccl" else GLOO
    try:
        verdict, outcome = run_trial(client, trial_job(client, library, [], pool.name, None))
    except HocketError as error:
        found.problems.append(f"The check of the tap showed nothing: {error}.")
        return
    answer = "**Yes**, and its weights stay the same."
    if [fault.endswith(IN_THE_NOISE) for fault in verdict.faults] == [True]:
        found.skipped.append(f"A sure measure of the tap's cost: {verdict.faults[0]}.")
        answer = "**Not shown.** Try again on idle servers."
    elif verdict.faults:
        found.problems += [f"The check of the tap failed: {fault}." for fault in verdict.faults]
        answer = "**No.**"
    found.tap = [
        answer,
        f"A step took {verdict.plain_ms:.1f} ms plain, {verdict.watched_ms:.1f} watched, and "
        f"{verdict.held_ms:.1f} when held to a period of {verdict.period_ms:.1f}.",
        outcome,
    ]
