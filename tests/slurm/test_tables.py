"""No option, field, word or input variable in the manuals of Slurm's other commands is passed over.

`test_real_slurm` does the same for `sbatch` and `srun`.
"""

import re

import pytest

from hocket.model import routes
from hocket.model.listings import ServerGroups
from hocket.slurm import other_tables
from hocket.slurm.changes import _SYNONYMS
from hocket.slurm.commands import SBATCH
from hocket.slurm.main import run
from hocket.slurm.options import option_of
from tests.slurm.test_listings import site  # noqa: F401

HARMLESS = re.compile(r".*_(ALL|LOCAL|FEDERATION)")
DESCRIBED = set(re.findall(r"\w+", other_tables.__doc__))


def entries(slurm, command, title, pattern, at_least):
    found = re.findall(rf"^\.TP.*\n{pattern}", slurm.manual(command, title), re.M)
    assert len(found) >= at_least
    return found


def options_of(slurm, command):
    return entries(slurm, command, "OPTIONS", r"(?:-(\w) ?, )?--([\w-]+)(=?)", 14)


@pytest.fixture
def error(site, capsys):  # noqa: F811
    """What a command complains of, or else the empty string."""
    rows, site.pools.return_value = site.call.side_effect, []
    site.call.side_effect = lambda route, query: (
        ServerGroups([], []) if route is routes.SERVER_GROUPS else rows(route, query)
    )
    site.calendar.return_value = []

    def error(command, *arguments):
        code = run(command, arguments)
        said = capsys.readouterr().err
        assert bool(said) == bool(code)
        return said

    return error


@pytest.mark.parametrize("command", ["sacct", "squeue", "sinfo", "scancel", "scontrol"])
def test_the_table_has_all_that_the_manual_has(slurm, command, error, monkeypatch):
    table = getattr(other_tables, command.upper())
    for letter, name, _ in options_of(slurm, command):
        assert name in table.syntax.by_name and letter in ["", *table.syntax.by_letter]
    variables = set(entries(slurm, command, "ENVIRONMENT VARIABLES", r"([A-Z_0-9]+)", 6))
    assert {it for it in variables - DESCRIBED if not HARMLESS.fullmatch(it)} <= {*table.variables}
    first = "-Q" if command == "scancel" else "-a"
    for _, name, value in map(option_of, table.refused.split()):
        assert f"--{name}" in error(command, first, f"--{name}" + "=x" * (value != "none"), "1")
        for variable in (it for it, option in table.variables.items() if option == name):
            with monkeypatch.context() as patch:
                patch.setenv(variable, "true")
                assert variable in error(command, "1")


def test_salloc_has_an_option_or_variable_as_sbatch_has_it_or_refuses_it(slurm, error, monkeypatch):
    for letter, name, equals in options_of(slurm, "salloc"):
        if option := SBATCH.syntax.by_name.get(name):
            assert letter in ("", option.letter) and (option.value == "required") == bool(equals)
        else:
            for word in {f"--{name}", f"-{letter}"} - {"-"}:
                assert f"cannot honour {word};" in error("salloc", word, "true")
    for name in (
        set(entries(slurm, "salloc", "INPUT ENVIRONMENT VARIABLES", r"(\w+)", 40)) - DESCRIBED
    ):
        if name.replace("SALLOC", "SBATCH") not in SBATCH.variables.keys() - {name}:
            with monkeypatch.context() as patch:
                patch.setenv(name, "1")
                assert name in error("salloc", "true")


@pytest.mark.parametrize("command", ["squeue", "sinfo"])
def test_a_field_is_shown_or_refused_by_name(slurm, command, error):
    for field in entries(slurm, command, "OPTIONS", r"(%\w)\b", 30):
        assert re.match(f"$|.* cannot honour {field};", error(command, "-o", field))
    for field in entries(slurm, command, "OPTIONS", r"([A-Za-z][\w-]+)$", 40):
        assert re.match(f"$|.* the field {field};", error(command, "-O", field))


def test_a_field_of_sacct_is_shown_or_refused_by_name(slurm, error):
    for field in entries(slurm, "sacct", "OPTIONS", r"([A-Z]\w+)$", 90):
        assert re.match(f"$|.* no field {field};", error("sacct", "-o", field))


def test_scontrol_refuses_its_other_words_by_name(slurm, error):
    has = {"create", "delete", "update", "hold", "release", "requeue"}
    for word in set(entries(slurm, "scontrol", "COMMANDS", r"([a-z_]+)", 50)) - has:
        assert f"`{word} 1`" in error("scontrol", word, "1")
    has = {"jobid", "jobname", "name", "priority", "timelimit"}
    for key in entries(slurm, "scontrol", "JOBS - SPECIFICATIONS FOR UPDATE COMMAND", r"(\w+)", 50):
        if key.lower() not in has:
            said = error("scontrol", "update", "JobId=1", f"{key}=1")
            assert f"cannot honour {_SYNONYMS.get(key.lower(), key.lower())}=1;" in said
