"""The command that makes a workload from a site's own job log."""

from pathlib import Path
from typing import Annotated

import click

from hocket.cli.output import note, print_fields
from hocket.cli.signatures import Argument, Option
from hocket.model.cluster import Routing
from hocket.sim.importing import LogFormat
from hocket.sim.importing.assumptions import Assumptions

_USUAL = Assumptions()
_LOG, _FABRIC, _TEAMS, _JOBS = "The log", "The fabric", "The teams", "The jobs"


def _option(panel: str, text: str, least: float | None = None, most: float | None = None) -> object:
    return Option(help=text, min=least, max=most, panel=panel)


def import_(
    log: Annotated[Path, Argument(help="sacct output, an SWF file or a CSV; may be gzipped.")],
    out: Annotated[Path, Option(help="A folder for cluster.toml and jobs.jsonl.")],
    log_format: Annotated[
        LogFormat | None,
        Option("--format", help="Guessed if left out.", panel=_LOG),
    ] = None,
    column: Annotated[
        list[str] | None, _option(_LOG, "FIELD=HEADER: a table's own name for a column. Repeat it.")
    ] = None,
    from_day: Annotated[
        float | None,
        _option(_LOG, "Counted from its first job. Left out, its last days are taken.", 0),
    ] = None,
    days: Annotated[float, _option(_LOG, "How many to take.", 0, 3650)] = _USUAL.days,
    scale: Annotated[
        float, _option(_LOG, "Accelerators for each one, or each processor, in it.", 1e-6, 1e6)
    ] = _USUAL.scale,
    time_limits: Annotated[bool, _option(_LOG, "Whether to keep its time limits.")] = True,
    pool: Annotated[
        str | None,
        _option(_LOG, "A pool of --cluster, or else a partition or a type of GPU in the log."),
    ] = None,
    cluster: Annotated[
        Path | None, _option(_FABRIC, "Your cluster file, in place of the options below.")
    ] = None,
    load: Annotated[
        float, _option(_FABRIC, "Work offered over capacity, which sets the racks.", 0.01, 100)
    ] = _USUAL.load,
    servers_per_rack: Annotated[
        int, _option(_FABRIC, "Or per pod: those under one set of thin links.", 1, 10_000)
    ] = _USUAL.servers_per_rack,
    spines: Annotated[int, _option(_FABRIC, "Links up from each rack.", 1, 256)] = _USUAL.spines,
    oversubscription: Annotated[
        float, _option(_FABRIC, "A rack's servers' speed over its links'.", 0.01, 1e6)
    ] = _USUAL.oversubscription,
    server_gbps: Annotated[
        float, _option(_FABRIC, "Each server's speed.", 1, 1e6)
    ] = _USUAL.server_gbps,
    routing: Annotated[Routing, _option(_FABRIC, "How flows find a spine.")] = _USUAL.routing,
    flows_per_pair: Annotated[
        int, _option(_FABRIC, "Flows between two servers: rails times queue pairs.", 1, 64)
    ] = _USUAL.flows_per_pair,
    flows_seen: Annotated[
        bool, _option(_FABRIC, "Whether hosts see where flows go. On RoCE they do not.")
    ] = _USUAL.flows_seen,
    quota: Annotated[
        list[str] | None, _option(_TEAMS, "TENANT=ACCELERATORS: what it is guaranteed. Repeat it.")
    ] = None,
    borrow: Annotated[
        list[str] | None, _option(_TEAMS, "A QOS or partition of preemptible jobs. Repeat it.")
    ] = None,
    grace_s: Annotated[
        float, _option(_TEAMS, "The seconds that those have to leave.", 0, 600)
    ] = _USUAL.grace_s,
    unusual_share: Annotated[
        float,
        _option(_JOBS, "Of recipes, those with layouts that are no framework's default.", 0, 1),
    ] = _USUAL.unusual_share,
    stoppable_share: Annotated[
        float, _option(_JOBS, "Of jobs, those that checkpoint when signalled.", 0, 1)
    ] = _USUAL.stoppable_share,
    seed: Annotated[int, _option(_JOBS, "Another seed assumes other traffic.", 0)] = _USUAL.seed,
) -> None:
    """Make a workload from your own job log, and say what had to be assumed."""
    from hocket.sim.importing.columns import COLUMNS
    from hocket.sim.importing.formats import read_log
    from hocket.sim.importing.importer import import_log
    from hocket.sim.importing.logged_wait import save_logged_wait
    from hocket.sim.workload import ASSUMPTIONS_FILE, save_workload
    from hocket.site.cluster_file import load_cluster

    columns = dict(pair.partition("=")[::2] for pair in column or ())
    if unknown := set(columns).difference(COLUMNS):
        raise click.BadParameter(f"{min(unknown)} is no field; there are {', '.join(COLUMNS)}")
    quotas = dict(pair.rpartition("=")[::2] for pair in quota or ())
    if "" in quotas or not all(most.isdecimal() and len(most) < 15 for most in quotas.values()):
        raise click.BadParameter("a quota is a tenant and a number, as in --quota vision=512")
    assumed = Assumptions(
        from_day=from_day,
        days=days,
        scale=scale,
        time_limits=time_limits,
        pool=pool,
        quotas={tenant: int(most) for tenant, most in quotas.items()},
        borrowing=tuple(borrow or ()),
        grace_s=grace_s,
        cluster=load_cluster(cluster, is_live=False) if cluster else None,
        load=load,
        servers_per_rack=servers_per_rack,
        spines=spines,
        oversubscription=oversubscription,
        server_gbps=server_gbps,
        routing=routing,
        flows_per_pair=flows_per_pair,
        flows_seen=flows_seen,
        unusual_share=unusual_share,
        stoppable_share=stoppable_share,
        seed=seed,
    )
    workload, notes, logged_wait = import_log(read_log(log, log_format, columns), assumed)
    save_workload(workload, out)
    save_logged_wait(logged_wait, out)
    text = "".join(f"{subject}: {said}.\n" for subject, said in notes.items())
    (out / ASSUMPTIONS_FILE).write_text(text, encoding="utf-8")
    print_fields(notes)
    note(f"Wrote the workload to {out}. Next: hocket compare {out}")
