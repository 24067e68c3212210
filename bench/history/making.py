"""Makes a year of finished jobs, of users of whom the n-th has 1/n as many as the first.

The records are real ones, but they are written straight into the database, several at a time.
So their chain is just their serial.
"""

from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing
from itertools import accumulate
from pathlib import Path
from random import Random
from typing import NamedTuple

from msgspec.structs import replace

from bench.scale.rig import say
from hocket.model.spec import JobSpec
from hocket.scheduler.core.state.history_marks import Link, Reading
from hocket.scheduler.core.state.spent import Spent
from hocket.scheduler.history import records
from hocket.scheduler.history.database import Database
from tests.scheduler.core.driver import OK, Driver

YEAR_S = 365 * 86_400.0
HOURS = 365 * 24
RECORDS_A_PART = 100_000
WORKERS = 4


class Year(NamedTuple):
    records: int
    users: int
    seed: int
    ends_s: float

    def date_of(self, serial: int) -> float:
        return self.ends_s - YEAR_S * (1 - serial / self.records)

    def key_of(self, serial: int) -> str:
        return f"{int(1000 * (self.date_of(serial) - 7200))}.{serial:016x}"

    def reading(self, at_s: float) -> Reading:
        """The n-th user holds 1000/n accelerators all year."""
        passed_s = at_s - self.date_of(0)
        spent = {
            user(rank): {"default": Spent(1000 / rank * passed_s)}
            for rank in range(1, self.users + 1)
        }
        return Reading(at_s, passed_s, spent)


def user(rank: int) -> str:
    return f"user{rank}"


def make(file: Path, year: Year) -> Counter[str]:
    """Returns how many jobs each user has."""
    file.parent.mkdir(parents=True)
    firsts, counts = range(1, year.records + 1, RECORDS_A_PART), Counter[str]()
    parts = [file.with_name(f"part-{first}") for first in firsts]
    with (
        closing(Database.open(file, "rwc").made()) as database,
        ProcessPoolExecutor(WORKERS) as pool,
    ):
        sql = database.sql
        sql.executescript("PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF")
        sql.execute("PRAGMA cache_size = -2000000")
        made = pool.map(_make_part, parts, firsts, [year] * len(parts))
        for number, (part, more) in enumerate(zip(parts, made, strict=True)):
            sql.execute("ATTACH ? AS part", [str(part)])
            for table in "records", "jobs", "summaries", "readings":
                sql.execute(f"INSERT INTO {table} SELECT * FROM part.{table}")
            sql.execute("DETACH part")
            part.unlink()
            counts += more
            if number % 20 == 0:
                say(f"{counts.total():,} jobs are made")
        sql.execute("INSERT INTO breaks VALUES (1)")
        sql.execute(
            "INSERT INTO blocks SELECT number / 1024, min(submitted_s), max(finished_s)"
            " FROM jobs INDEXED BY by_user WHERE element < 0 GROUP BY 1"
        )
    return counts


def _make_part(file: Path, first: int, year: Year) -> Counter[str]:
    site, random = Driver(), Random(f"{year.seed} {first}")
    spec = JobSpec(("python", "train.py"), 8, workdir="/shared/projects/vision", time_limit_s=3600)
    site.report(0, site.run(spec, 0), OK)
    model, some = site.state.jobs["1"], []
    serials = range(first, min(first + RECORDS_A_PART, year.records + 1))
    ranks = range(1, year.users + 1)
    weights = list(accumulate(1 / rank for rank in ranks))
    users = random.choices([user(rank) for rank in ranks], cum_weights=weights, k=len(serials))
    counts, every = Counter[str](), max(10, year.records // HOURS)
    for serial, owner in zip(serials, users, strict=True):
        links, at_s = (Link(serial - 1, serial - 1), Link(serial, serial)), year.date_of(serial)
        if serial % every == 1:
            some.append(records.seal(*links, year.reading(at_s)))
            continue
        command = *spec.command, f"--lr={random.random():.6f}", f"--seed={serial}"
        own = replace(spec, command=command, name=f"{owner}-run{serial // 5000}")
        job = replace(model, id=str(serial), user=owner, key=year.key_of(serial), stored_spec=own)
        state = "failed" if random.random() < 0.1 else "succeeded"
        job = replace(job, state=state, submitted_s=at_s - 7200, finished_s=at_s)
        some.append(records.seal(*links, job))
        counts[owner] += 1
    with closing(Database.open(file, "rwc").made()) as database:
        database.sql.executescript("PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF")
        for index in "by_number", "by_number_twin", "by_name", "by_key", "by_key_twin", "by_user":
            database.sql.execute(f"DROP INDEX {index}")
        with database.transaction():
            database.put(some, {})
    return counts
