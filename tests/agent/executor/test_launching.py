"""What comes between an order and a process: the launcher, the launch table, and readiness."""

import os
import resource
import shutil
from pathlib import Path

import pytest
from msgspec.structs import replace

from hocket.agent.executor.disk import AgentDisk
from hocket.agent.executor.launcher import find_launcher
from hocket.agent.executor.shims import format_record, parse_record
from hocket.model.errors import HocketError
from tests.agent.executor.test_processes import processes_of
from tests.agent.launches import FILL_SHM, launch
from tests.agent.rig import WITH_SMALL_SHM, AgentProcess, Scheduler
from tests.waiting import eventually


def script_file(path: Path, text: str) -> Path:
    path.parent.mkdir(exist_ok=True)
    path.write_text(f"#!/bin/bash\n{text}\n")
    path.chmod(0o755)
    return path


def test_nothing_that_a_submitter_chooses_acts_before_the_launcher(
    unstarted: AgentProcess, scheduler: Scheduler, tmp_path: Path
) -> None:
    sandbox = script_file(tmp_path / "sandbox", 'ulimit -n 77; echo $PWD $1 $SECRET; exec "$@"')
    own = script_file(tmp_path / "own" / "nice", 'shift; exec "$@"').parent
    startup = script_file(own / "startup", "ulimit() { :; }")
    unstarted.start(scheduler, f"--launcher=nice {sandbox}")
    env = {"PATH": f"{own}:/bin", "BASH_ENV": str(startup), "SECRET": "a $b\n'", "RANK": "9"}
    env |= {"$(false)": "no shell can hold this", "OPTIND": "nor this"}
    script = 'ulimit -n; echo "$PWD $PATH $RANK $SECRET"; env | grep -c HOCKET_ENV_'
    scheduler.desire(launch("1", script, env=env, workdir=str(own)))
    scheduler.exit_of("1")
    log = scheduler.log("1")
    assert log.startswith("/ /bin/sh\n")
    assert log.endswith(f"77\n{own} {own}:/bin 0 a $b\n'\n0\n")


def test_a_umask_acts_only_after_the_launcher(
    unstarted: AgentProcess, scheduler: Scheduler, tmp_path: Path
) -> None:
    sandbox = script_file(tmp_path / "sandbox", 'umask; exec "$@"')
    unstarted.start(scheduler, f"--launcher={sandbox}")
    scheduler.desire(launch("1", "umask", env={"SLURM_UMASK": "0173"}, output=f"{tmp_path}/out"))
    scheduler.exit_of("1")
    before, after = (tmp_path / "out").read_text().split()
    assert before != after == "0173"
    assert (tmp_path / "out").stat().st_mode & 0o777 == 0o604


def test_a_launcher_that_cannot_be_found_is_refused() -> None:
    with pytest.raises(HocketError, match="no-such-sandbox"):
        find_launcher(["no-such-sandbox", "--"])


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can mount")
def test_a_full_shared_memory_is_reported_before_the_slots_are_free(
    unstarted: AgentProcess, scheduler: Scheduler
) -> None:
    unstarted.prefix = WITH_SMALL_SHM
    unstarted.start(scheduler)
    scheduler.desire(launch("1", FILL_SHM))
    scheduler.exit_of("1")
    assert scheduler.status and scheduler.status.problem == "/dev/shm is full"
    assert unstarted.process
    Path(f"/proc/{unstarted.process.pid}/root/dev/shm/junk").unlink()
    eventually(lambda: scheduler.status and not scheduler.status.problem)


def test_the_inventory_has_what_began_and_not_what_was_only_recorded(
    agent: AgentProcess, scheduler: Scheduler
) -> None:
    scheduler.desire(launch("1", "echo $PPID $$; exec sleep 600"))
    processes = processes_of(scheduler, "1")
    assert scheduler.status
    table = scheduler.status.launch_table
    agent.kill()
    for process in processes:
        process.kill()
    [record] = (agent.data / "held").glob("[0-9]*")
    unspawned, _ = parse_record(record.read_bytes())
    unspawned["job"], unspawned["slots"] = "2", [1]
    record.with_name(str(int(record.name) ^ 1)).write_bytes(format_record(unspawned))
    record.unlink()
    agent.start(scheduler)
    assert scheduler.exit_of("1").cause == "lost" and scheduler.task("2") is None
    assert scheduler.status.launch_table == table != ""

    agent.kill()
    shutil.rmtree(agent.runtime)
    agent.start(scheduler)
    assert scheduler.status.launch_table not in (table, "")


def test_a_disk_that_is_emptied_during_a_launch_costs_no_job(
    unstarted: AgentProcess, scheduler: Scheduler
) -> None:
    emptying_agent = f"""
import shutil
from hocket.agent.executor import runner
from hocket.cli.main import main
def spawn_shim(*arguments, spawn=runner.spawn_shim):
    shutil.rmtree({str(unstarted.data / "work")!r})
    return spawn(*arguments)
runner.spawn_shim = spawn_shim
main()
"""
    unstarted.program = emptying_agent
    unstarted.start(scheduler)
    scheduler.desire(launch("1", "pwd"))
    assert scheduler.exit_of("1").code == 0
    assert scheduler.log("1") == f"{unstarted.data}/work/1.1\n"


def test_the_rest_of_a_burst_starts_once_its_first_jobs_have_lasted(
    unstarted: AgentProcess, scheduler: Scheduler
) -> None:
    unstarted.start(scheduler, "--ramp-up=0.2")
    scheduler.desire(*(launch(str(slot), "sleep 600", slots=(slot,)) for slot in range(8)))
    eventually(lambda: all(scheduler.task(str(slot)) for slot in range(8)))


def test_a_server_with_too_little_room_for_a_launch_is_unready(tmp_path: Path) -> None:
    limit = resource.getrlimit(resource.RLIMIT_FSIZE)
    (disk := AgentDisk(tmp_path)).try_writing()
    resource.setrlimit(resource.RLIMIT_FSIZE, (8192, limit[1]))
    try:
        with pytest.raises(OSError, match="too large"):
            disk.try_writing()
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limit)


def test_bash_functions_and_limits_act_only_after_the_launcher(
    unstarted: AgentProcess, scheduler: Scheduler, tmp_path: Path
) -> None:
    sandbox = script_file(
        tmp_path / "sandbox", 'ulimit -n; env | grep -c ^BASH_FUNC; ulimit -t 900; exec "$@"'
    )
    unstarted.start(scheduler, f"--launcher={sandbox}")
    env = {"BASH_FUNC_module%%": '() { echo "it\'s" $1\n}', "SLURM_RLIMIT_NOFILE": "777"}
    env |= {"SLURM_RLIMIT_STACK": str(4 << 20), "SLURM_RLIMIT_CPU": "-1"}
    script = "module loaded; ulimit -n; ulimit -s; ulimit -t; env | grep -c HOCKET_ENV_"
    job = launch("1", "", env=env)
    scheduler.desire(replace(job, spec=replace(job.spec, command=("bash", "-c", script))))
    scheduler.exit_of("1")
    before, *rest = scheduler.log("1").splitlines()
    assert before != "777"
    assert rest == ["0", "it's loaded", "777", "4096", "900", "0"]
