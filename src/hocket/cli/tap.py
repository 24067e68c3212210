"""`hocket tap`: what the tap does at this site, and its two switches."""

from typing import Annotated, Literal

import click

from hocket.cli.options import SiteFolder
from hocket.cli.output import AsJson, print_json, print_table, tell_of
from hocket.cli.signatures import Argument
from hocket.client import Client
from hocket.model import dates
from hocket.model.tap import library_name
from hocket.model.tap_api import RecordedTrial


def tap(
    setting: Annotated[
        Literal["off", "watch", "hold"] | None,
        Argument(help="`hold` also watches. With none, show the setting and the trials."),
    ] = None,
    site: SiteFolder = None,
    as_json: AsJson = False,
) -> None:
    """Say whether unmodified jobs are watched, and held for their turns.

    It applies to jobs that start later, on the libraries that `hocket doctor --nccl` has proved.
    To stop the holding of running jobs at once, use `hocket timing off`.
    """
    with Client.for_site(site) as client:
        if setting:
            tell_of(client.switch_tap(setting != "off", setting == "hold"), as_json)
        elif as_json:
            print_json(client.tap())
        else:
            click.echo((found := client.tap()).in_words)
            if found.trials:
                print_table(["library", "tried", "by", "job", "result"], map(_row, found.trials))


def _row(record: RecordedTrial) -> tuple[str, ...]:
    trial = record.trial
    result = f"failed: {'; '.join(trial.faults)}" if trial.faults else "passed"
    return library_name(trial.library), dates.in_utc(record.at_s), record.by, trial.job, result
