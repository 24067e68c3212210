"""A batch script gets what Slurm would give it, and is told the truth about that."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from hocket.slurm.batch import batch_job, job_fields, with_sizes
from hocket.slurm.commands import SBATCH
from tests.known_bugs import known_bug, the_bug
from tests.slurm.comparison import POOL
from tests.slurm.test_scripts import output, printed, shell, submit


def test_a_script_has_slurm_s_grace_if_the_site_allows_it(client, commands):
    for most, grace_s in ("20s", 20), ("1h", 30):
        printed(f"HOCKET_USER=admin hocket stops on --max-grace {most}")
        job = printed("sbatch --parsable --hold --wrap true")
        assert client.status(job).spec.grace_s == grace_s


def test_a_script_that_is_given_more_servers_runs_tasks_on_all(client):
    script = "\n#SBATCH -N1 --ntasks-per-node=2 -O\nsrun printenv SLURM_NODEID\ntrue"
    assert sorted(output(client, submit(script, "--servers 2 job.sh"))) == ["0", "0", "1", "1"]


@pytest.mark.parametrize(
    ("line", "given", "told"),
    [
        ("-c 64", {"cores": 4}, {"CPUS_PER_TASK": "4", "CPUS_ON_NODE": "4"}),
        ("-n 4 -c 48", {"cores": 9}, {"CPUS_PER_TASK": "4", "JOB_CPUS_PER_NODE": "9(x2)"}),
        ("-n 8", {"cores": 2}, {"NTASKS": "8", "CPUS_ON_NODE": "2"}),
        ("--exclusive", {"cores": 4}, {"CPUS_ON_NODE": "4", "GPUS_PER_NODE": "8"}),
        ("--mem-per-cpu=64G", {"memory_gib": 8}, {"MEM_PER_NODE": "8192", "MEM_PER_CPU": None}),
        ("--exclusive -c 4", {"accelerators": 2}, {"CPUS_ON_NODE": "4"}),
        ("-N3 --gres=gpu:8", {"accelerators": 0}, {"TASKS_PER_NODE": "1(x3)"}),
    ],
)
def test_a_script_is_told_the_sizes_that_override_its_own(line, given, told):
    options = with_sizes(SBATCH.parse(line.split())[0], given, [POOL])
    variables = job_fields("true", ["job.sh"], options, [POOL])["env"]
    assert {name: variables.get(f"SLURM_{name}") for name in told} == told


def test_a_value_from_python_keeps_its_last_equals_sign(tmp_path: Path):
    (script := tmp_path / "job.sh").write_text("true")
    spec = batch_job(script, [POOL], export="ALL,CONFIG=YQ==", hold="")
    assert spec.env["CONFIG"] == "YQ==" and spec.hold


def test_a_login_script_is_run_and_not_sourced(client):
    Path(".profile").write_text("PATH=/usr/bin:/bin; module() { echo loaded; }")
    script = " -l\n#SBATCH -n1\nmodule; (return 0 2>/dev/null) || exec srun echo trained"
    job = submit(script, f"-e HOME={Path.cwd()} job.sh")
    assert output(client, job)[-2:] == ["loaded", "trained"]


def test_a_script_that_sets_its_path_anew_still_has_srun(client):
    Path("profile").write_text("PATH=/usr/bin:/bin; return 3")
    job = submit("""
        #SBATCH -n1
        set -eu
        source ./profile || echo $?
        nice srun echo one
        PATH=/usr/bin:/bin
        srun echo two
        missing 2>&1 | cut -d: -f2-; echo $PIPESTATUS
        """)
    assert output(client, job) == ["3", "one", "two", " line 8: missing: command not found", "127"]


def test_a_script_s_own_wrapper_stays_first_on_its_new_path(client):
    Path("sbatch").write_text("echo wrapper")
    Path("sbatch").chmod(0o755)
    job = submit("\n#SBATCH -n1\nPATH=$PWD:/usr/bin:/bin; . /dev/null; sbatch; nice srun echo one")
    assert output(client, job) == ["wrapper", "one"]


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can mount")
@pytest.mark.parametrize("interpreter", ["sh", "bash"])
def test_any_program_finds_srun_on_a_new_path_that_has_usr_bin(client, interpreter):
    Path("run.sh").write_text(f"""#!/bin/{interpreter}
#SBATCH -n1
export PATH=/usr/bin:/bin
srun echo one
timeout 600 srun echo two
sh -c 'srun echo three'
""")
    before = Path("/usr/bin/srun").exists()
    assert output(client, printed("hocket submit run.sh")) == ["one", "two", "three"]
    assert Path("/usr/bin/srun").exists() == before


@known_bug("only bash reads a file of Hocket's before its script")
def test_a_script_of_sh_that_sets_its_path_anew_still_has_srun(client, commands):
    shell("sbatch --wait --wrap 'PATH=/nowhere; srun /bin/touch trained; true'")
    with the_bug():
        assert Path("trained").exists()


@pytest.mark.parametrize(
    ("line", "why"),
    [
        (r"printf '\n#!/bin/bash -e\nfalse; true' | sbatch", "#! line"),
        ("sbcast /dev/null copy", "outside a job"),
        ("SALLOC_IMMEDIATE=5 salloc true", "SALLOC_IMMEDIATE"),
    ],
)
def test_what_would_be_passed_over_in_silence_is_refused(commands, line, why):
    assert (done := shell(line)).returncode and why in done.stderr


def test_a_script_whose_lines_end_in_cr_alone_is_run(client):
    Path("job.sh").write_bytes(b"# trains\r#SBATCH -n1\recho trained\r")
    assert output(client, printed("hocket submit job.sh")) == ["trained"]


def test_scontrol_update_is_not_called_missing():
    told = []
    job_fields("scontrol update JobId=1 TimeLimit=5", ["job"], {}, [POOL], told.append)
    assert not told


def test_a_script_fails_if_its_srun_could_start_nothing(client):
    job = submit("\n#SBATCH -n1\nsrun -o /dev/null/out touch trained\ntrue")
    output(client, job, "failed")


def test_a_login_script_of_sh_is_read_by_its_shell_as_a_file(client, commands):
    Path(".profile").write_text("PATH=/usr/bin:/bin; module() { touch loaded; }")
    script = "#!/bin/sh -l\nxargs -0 -n1 </proc/$$/cmdline >arguments; module; srun cp $0 copy"
    Path("job.sh").write_text(script)
    printed(f"HOME={Path.cwd()} sbatch --wait job.sh")
    *interpreter, _ = Path("arguments").read_text().splitlines()
    assert interpreter == ["/bin/sh", "-l"]
    assert Path("loaded").exists() and Path("copy").read_text() == script


@pytest.mark.parametrize(
    ("line", "state"),
    [
        ("PATH=/nowhere; srun true; /usr/bin/seq 99999", "failed"),
        ("srun true; PATH=/nowhere; srun true; true", "failed"),
        ("echo old.sh: 3: srun: not found; true || srun true", "succeeded"),
        ("my_srun true; true", "succeeded"),
        ("echo old.sh: 3: srun: not found; srun true", "succeeded"),
        ("echo old.sh: 3: srun: not found # as srun did", "succeeded"),
        ("echo old.sh: 3: srun: not found | grep srun -", "succeeded"),
    ],
)
def test_a_script_that_found_no_srun_has_failed(client, commands, line, state):
    output(client, job := printed(f"sbatch --parsable --wrap '{line}'"), state)
    assert ("found no srun" in client.status(job).reason) == (state == "failed")


def test_a_standard_stream_as_an_output_file_doubles_nothing(client, commands):
    line = "sbatch --parsable --wait --wrap 'echo out; echo error >&2'"
    for options in "-o /dev/stdout", "-o /dev/stdout -e /dev/stderr", "-o file -e /dev/stdout":
        assert printed(f"hocket logs $({line} {options})").split() == ["out", "error"]
    assert Path("file").read_text().split() == ["out", "error"]


def test_srun_does_not_take_another_job_s_number_for_its_own(client):
    job = submit("\n#SBATCH -n1\nSLURM_JOB_ID=999 srun touch trained")
    assert "SLURM_JOB_ID=999" in output(client, job, "failed")[0]


def test_an_element_s_srun_takes_its_array_s_number(client, commands):
    printed("sbatch --wait -a 1 --wrap 'SLURM_JOB_ID=$SLURM_ARRAY_JOB_ID srun touch trained'")
    assert Path("trained").exists()


@pytest.mark.parametrize("wrapper", ["nice", "timeout 600", "env A=1", "xargs", "sh -c"])
def test_a_script_whose_wrapper_found_no_srun_does_not_succeed(client, wrapper):
    step = "'srun /bin/true'" if wrapper == "sh -c" else "srun /bin/true"
    job = submit(f"\n#SBATCH -n1\nPATH=/nowhere\n/usr/bin/{wrapper} {step}\n:")
    output(client, job, "failed")
    assert "found no srun" in client.status(job).reason


@pytest.mark.parametrize("line", ["sh inner.sh", "env -i PATH=/nowhere /usr/bin/env srun true; :"])
def test_nor_one_that_has_had_no_step_since_something_else_set_its_path(client, line):
    Path("inner.sh").write_text("PATH=/nowhere; srun /bin/true; :")
    output(client, job := submit(f"\n#SBATCH -n1\n{line}"), "failed")
    assert "found no srun" in client.status(job).reason


def test_any_other_such_complaint_is_a_warning(client):
    Path("inner.sh").write_text("PATH=/nowhere; srun /bin/true; :")
    output(client, job := submit("\n#SBATCH -n1\nsrun true; sh inner.sh"))
    assert "srun was not found" in client.status(job).warning


def test_a_script_finds_its_host_name_in_its_node_list(client):
    script = """
#SBATCH -N2
set -e
head=$(scontrol show hostnames | head -n 1)
[ $(hostname) = $head ] && [ $(hostname -s) = $head ] && [ $HOSTNAME = $head ] || exit 1
[ "$(srun hostname | sort)" = "$(scontrol show hostnames | sort)" ]
[ "$(srun bash -c 'echo $HOSTNAME' | sort)" = "$(scontrol show hostnames | sort)" ]
hostname --version"""
    assert output(client, submit(script))[0].startswith("hostname")


@pytest.mark.parametrize(
    ("later", "rows"),
    [
        ("srun -o rows echo fresh", ["fresh"]),
        ("ln -s rows link; srun -o link echo fresh", ["fresh"]),
        ("echo fresh >new; mv new rows", ["fresh"]),
        ("srun --open-mode=append -o rows echo fresh", ["fresh", "stale"]),
    ],
)
def test_a_killed_step_adds_to_its_file_unless_that_was_written_anew(client, later, rows):
    script = f"""
#SBATCH -N1 -n1
srun -o rows sh -c ': >began; until [ -e go ]; do sleep 0.1; done; echo stale; : >printed' &
until [ -e began ]; do sleep 0.1; done
kill -KILL $!; wait; : >go
until [ -e printed ]; do sleep 0.1; done
{later}"""
    output(client, submit(script))
    assert Path("rows").read_text().splitlines()[::2] == rows  # a heading stands between them


def test_long_names_of_its_tasks_files_do_not_make_a_step_too_large(client):
    folder = Path(*["é" * 100] * 15)
    output(client, submit(f"\n#SBATCH -N1\nsrun -n16 -O -o {folder}/%t true"))
    assert len(list(folder.iterdir())) == 16


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can mount")
@pytest.mark.parametrize("has_an_account", [False, True])
def test_a_user_s_script_that_runs_another_has_srun_in_usr_bin(tmp_path, has_an_account):
    (tmp_path / "bin").mkdir()
    (tmp_path / "bin/srun-of-this-test").touch()
    program = f"""import os
from hocket.agent.shim.usr_bin import show_commands
show_commands(dict(script="sh inner.sh", folder="{tmp_path}"), False, {has_an_account})
print(os.path.exists("/usr/bin/srun-of-this-test"))"""
    is_shown = has_an_account and not Path("/usr/bin/srun").exists()
    assert subprocess.check_output([sys.executable, "-c", program], text=True) == f"{is_shown}\n"
