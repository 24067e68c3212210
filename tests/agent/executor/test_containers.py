"""Jobs with an image, under a real Podman and a real Apptainer."""

import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import msgspec
import psutil
import pytest
from msgspec.structs import replace

from hocket.model.batch import Batch
from hocket.model.messages import Exit, Launch, Spread
from hocket.model.resources import ServerSize
from hocket.model.spec import JobSpec, Window
from hocket.site.config import Site
from tests.agent.executor.test_limits import hog, need
from tests.agent.launches import launch
from tests.agent.rig import AgentProcess, Scheduler, has_cgroups
from tests.agent.shared_server import (
    ALICE,
    HAS_PODMAN,
    build_image,
    devices_option,
    shared_server,
    use_podman,
    use_runtime,
)
from tests.agent.shim.test_saving import tell_to_save
from tests.agent.shim.test_steps import run
from tests.installed import APPTAINER
from tests.waiting import eventually


class Server:
    def __init__(self, agent: AgentProcess) -> None:
        self.agent = agent
        self.home = agent.data.with_name("home")
        self.containers = agent.data.with_name("data-containers")
        self.image = build_image(agent.data.parent)

    def job(self, number: str, script: str, **changes: Any) -> Launch:
        usual = {"image": self.image, "workdir": str(self.home), "size": ServerSize(4, 0, 2.0)}
        return launch(number, script, **usual | changes)

    def processes(self) -> list[psutil.Process]:
        """All that mention this server's folder, but its agent."""
        found = psutil.process_iter(["cmdline", "uids"])
        others = (process for process in found if process.info["uids"].real)
        return [p for p in others if str(self.home.parent) in " ".join(p.info["cmdline"] or ())]


@pytest.fixture
def runtime() -> str:
    return "podman"


either_runtime = pytest.mark.parametrize("runtime", ["podman", "apptainer"])


@pytest.fixture
def server(site: Site, scheduler: Scheduler, runtime: str) -> Iterator[Server]:
    if not (has_cgroups() and HAS_PODMAN and (runtime == "podman" or APPTAINER.exists())):
        pytest.skip("this needs root, and what `make test-tools` installs")
    if runtime == "podman":
        use_podman(site)
    else:  # unpacked, since users may not open /dev/fuse on every machine
        use_runtime(site, f"{APPTAINER.parent / runtime} --unsquash")
    with shared_server(site) as agent:
        agent.start(scheduler, devices_option(agent), single_user=False)
        yield Server(agent)


@pytest.mark.parametrize("runtime", ["podman", "apptainer --nv", "apptainer --contain"])
def test_a_container_opens_its_own_devices_and_leaves_no_file(server, scheduler):
    need(scheduler, "devices")
    name = server.home.parent.name + ".left"
    script = f"""for it in null urandom full random zero; do (: </dev/$it) 2>&- && echo $it; done
        [ -w $HOCKET_GATE ] && ls /dev | tee /tmp/{name} /var/tmp/{name} >dev"""
    scheduler.desire(server.job("1", script, slots=(1,)))
    assert scheduler.exit_of("1").is_success, scheduler.exit_of("1").detail + scheduler.log("1")
    assert scheduler.log("1").split() == ["null", "urandom", "random"]
    seen = (server.home / "dev").read_text().split()  # RDMA's files would be among them
    assert set(seen) >= {file.name for file in Path("/dev").glob("[!.]*")}
    scheduler.desire()
    eventually(lambda: [it.name for it in server.containers.iterdir()] == [".hocket"])
    assert not (Path("/tmp", name).exists() or Path("/var/tmp", name).exists())
    assert [file.name for file in server.home.rglob("*") if file.is_file()] == ["dev"]


@either_runtime
def test_an_images_variables_beat_a_logins_but_not_those_chosen(server, scheduler):
    script = "PATH=${PATH%%:/usr/*}; "  # Apptainer adds the usual folders
    script += 'echo "$PATH,$FLAVOUR,$GREETING,$NCCL_DEBUG,$TERM,$PYTHONUNBUFFERED,$HOCKET_SLOTS"'
    names = "PATH", "FLAVOUR", "GREETING", "NCCL_DEBUG", "TERM", "HOCKET_SLOTS"
    login = {"login_env": dict.fromkeys(names, "login")}
    batch = {"batch": Batch(f"#!/bin/sh\n{script}"), "process_per": "job"}
    scheduler.desire(
        server.job("1", script, env={"PATH": "/bin:/mine", "GREETING": ""}, **login),
        server.job("2", "", slots=(1,), pass_env=("GREETING",), **login, **batch),
    )
    assert scheduler.exit_of("1").is_success and scheduler.exit_of("2").is_success
    assert scheduler.log("1") == "/bin:/mine,two words,,login,login,image,0\n"
    assert scheduler.log("2") == "/bin:/of/image,two words,login,login,login,image,1\n"


@pytest.mark.parametrize("runtime", ["podman", "apptainer --contain"])
def test_a_container_can_read_the_file_of_its_jobs_servers(server, scheduler):
    script = """read line <$HOCKET_SERVERS_FILE; echo $line
        echo $HOCKET_SERVERS $HOCKET_ADDRESSES $HOCKET_PORTS"""
    scheduler.desire(server.job("1", script))
    assert scheduler.exit_of("1").is_success, scheduler.log("1")
    from_file, from_variables = scheduler.log("1").splitlines()
    assert from_file == from_variables and from_file.startswith("0 127.0.0.1 ")


def test_an_images_bash_env_follows_the_shims_prelude(server, scheduler):
    script = '[ "$BASH_ENV" = "$HOCKET_PRELUDE" ] && printf %s "$HOCKET_BASH_ENV"'
    scheduler.desire(server.job("1", script, login_env={"BASH_ENV": "/lmod"}))
    assert scheduler.exit_of("1").is_success
    assert scheduler.log("1") == "/etc/bashrc"


@pytest.mark.parametrize("runtime", ["apptainer --nv"])
def test_no_library_path_hides_the_drivers_libraries(server, scheduler):
    script, path = "echo $LD_LIBRARY_PATH", {"LD_LIBRARY_PATH": "/apps/lib"}
    scheduler.desire(
        server.job("1", script, login_env=path), server.job("2", script, slots=(1,), env=path)
    )
    assert scheduler.exit_of("1").is_success and scheduler.exit_of("2").is_success
    assert scheduler.log("1") == "/.singularity.d/libs\n"
    assert scheduler.log("2") == "/apps/lib:/.singularity.d/libs\n"


def test_processes_run_in_one_container_as_their_user_with_all_that_a_job_gets(
    server: Server, scheduler: Scheduler
) -> None:
    assert scheduler.machine.container_runtime == "podman"
    script = """exec >out$RANK; ls /in-the-image; id -u; pwd; echo "$PATH $FLAVOUR $GREETING"
        echo $WORLD_SIZE $LOCAL_RANK; [ -s $HOCKET_GATE -a -w $HOCKET_GATE ] && echo gate
        grep CapEff /proc/self/status; readlink /proc/self/ns/mnt"""
    options: dict[str, Any] = {"slots": (0, 1), "accelerators": 2, "env": {"GREETING": "job"}}
    scheduler.desire(server.job("1", script, **options))
    assert scheduler.exit_of("1").is_success, scheduler.log("1")
    assert scheduler.log("1") == ""
    first, second = ((server.home / f"out{rank}").read_text().splitlines() for rank in "01")
    assert second[:-1] == [
        *("/in-the-image", str(ALICE), str(server.home), "/bin:/of/image two words job", "2 1"),
        *("gate", "CapEff:\t0000000000000000"),
    ]
    assert first[-1] == second[-1]
    assert (server.home / "out0").stat().st_uid == ALICE


def test_a_container_is_inside_its_jobs_limits(server: Server, scheduler: Scheduler) -> None:
    for limit in "cores", "memory", "devices":
        need(scheduler, limit)
    script = f"""nproc; for name in full random zero; do (: </dev/$name) 2>&- && echo $name; done
        {hog(600)}"""
    scheduler.desire(server.job("1", script, slots=(1,), cores=1, size=ServerSize(2, 0, 1.0)))
    assert scheduler.exit_of("1").out_of_memory_gib == 0.5
    assert scheduler.log("1").split()[:2] == ["1", "random"] and "zero" not in scheduler.log("1")


@either_runtime
def test_a_job_is_warned_once_and_saves_while_its_users_other_container_ends(
    server: Server, scheduler: Scheduler
) -> None:
    script = """trap 'echo warned; sleep 0.3; ls /in-the-image; done=1' USR1
        echo ready; until [ $done ]; do sleep 0.01; done 2>&-; exit 0"""
    options: dict[str, Any] = {"warning_signal": "SIGUSR1", "grace_s": 600, "workdir": None}
    stopped = server.job("1", script, **options)
    saving = server.job("2", script, slots=(1,), stoppable=True, **options)
    scheduler.desire(stopped, saving)
    eventually(lambda: scheduler.log("1") and scheduler.log("2"))
    scheduler.desire(replace(stopped, stop=True), saving)
    assert scheduler.exit_of("1").is_success
    assert scheduler.log("1").split() == ["ready", "warned", "/in-the-image"]
    tell_to_save(scheduler, saving)
    assert scheduler.exit_of("2").save == "in_time"


@pytest.mark.parametrize("shim_dies", [False, True])
def test_nothing_of_a_container_outlives_its_job(
    server: Server, scheduler: Scheduler, shim_dies: bool
) -> None:
    kept = server.agent.data.with_name("kept")
    kept.mkdir()
    (kept / "file").touch()
    script = f"""ln -s {kept} {server.containers}/1.1/shared/link; trap '' TERM
        setsid sleep 600 & echo $PPID; sleep 600"""
    scheduler.desire(running := server.job("1", script, grace_s=0))
    shim = psutil.Process(int(eventually(lambda: scheduler.log("1"))))
    [cgroup] = server.agent.job_cgroups()
    processes = {*shim.children(recursive=True), *server.processes()}
    assert {"conmon", "podman"} <= {process.name() for process in processes}
    assert {process.pid for process in processes} <= cgroup.pids()
    shim.kill() if shim_dies else scheduler.desire(replace(running, stop=True))
    scheduler.exit_of("1")
    assert not (cgroup.folder.exists() or server.processes())
    scheduler.desire()
    eventually(lambda: [it.name for it in server.containers.iterdir()] == [".hocket"])
    assert (kept / "file").exists() and not any(server.home.iterdir())


def end_after_losing(folder: Path, server: Server, scheduler: Scheduler) -> Exit:
    script = "touch began; until [ -e go ]; do sleep 0.1; done; ls /in-the-image"
    scheduler.desire(server.job("1", script))
    eventually((server.home / "began").exists)
    subprocess.run(["rm", "-rf", folder], check=False)
    (server.home / "go").touch()
    return scheduler.exit_of("1")


def test_a_container_outlives_the_data_folder(server: Server, scheduler: Scheduler) -> None:
    assert end_after_losing(server.agent.data, server, scheduler).is_success


def test_even_if_all_may_write_beside_that(server: Server, scheduler: Scheduler) -> None:
    server.agent.data.parent.chmod(0o1777)
    assert end_after_losing(server.agent.data, server, scheduler).is_success


def test_or_if_that_is_a_disk_of_its_own(server: Server, scheduler: Scheduler) -> None:
    server.agent.kill()
    subprocess.run(
        ["mount", "-t", "tmpfs", "-o", "size=64m", "none", server.agent.data], check=True
    )
    try:
        server.agent.start(scheduler, devices_option(server.agent), single_user=False)
        assert end_after_losing(server.agent.data, server, scheduler).is_success
    finally:
        subprocess.run(["umount", "--lazy", server.agent.data], check=True)


def test_a_job_whose_container_loses_its_files_is_lost(
    server: Server, scheduler: Scheduler
) -> None:
    server.agent.data.parent.chmod(0o777)
    end = end_after_losing(server.agent.data, server, scheduler)
    assert end.cause == "lost" and "files were removed" in end.detail


def test_a_container_whose_record_is_lost_is_removed(server: Server, scheduler: Scheduler) -> None:
    scheduler.desire(running := server.job("1", "echo began; sleep 600", grace_s=0))
    eventually(lambda: scheduler.log("1"))
    (left := server.containers / "2.1").mkdir()
    server.agent.kill()
    server.agent.start(scheduler, devices_option(server.agent), single_user=False)
    eventually(lambda: not left.exists())
    assert (server.containers / "1.1").exists()
    scheduler.desire(replace(running, stop=True))
    scheduler.exit_of("1")


def test_an_image_of_the_users_own_is_found_and_a_missing_one_is_explained(
    server: Server, scheduler: Scheduler
) -> None:
    archive = server.image.partition(":")[2]
    load = f"XDG_RUNTIME_DIR=$(mktemp -dp /dev/shm) podman load -qi {archive}"
    scheduler.desire(server.job("1", load, image=None, grace_s=0))
    assert scheduler.exit_of("1").is_success, scheduler.log("1")
    deaf: dict[str, Any] = {"grace_s": 600, "warning_signal": "SIGUSR1"}  # as Podman's helper is
    scheduler.desire(
        server.job("2", "ls /in-the-image", image="localhost/toy:1"),
        server.job("3", "true", image="docker-archive:/no/such.tar", slots=(1,), **deaf),
    )
    assert scheduler.exit_of("2").is_success, scheduler.log("2")
    assert scheduler.exit_of("3").code == 125 and "/no/such.tar" in scheduler.exit_of("3").detail


def test_a_submitters_variables_and_folder_do_not_steer_the_runtime(
    server: Server, scheduler: Scheduler
) -> None:
    (folder := server.home / "a b $(touch x) * --privileged").mkdir()
    variables = {"CONTAINERS_CONF": "/no/such", "CONTAINER_HOST": "unix:///no", "HOME": "/etc"}
    scheduler.desire(server.job("1", "pwd; echo $HOME", workdir=str(folder), env=variables))
    assert scheduler.exit_of("1").is_success, scheduler.log("1")
    assert scheduler.log("1").splitlines() == [str(folder), "/etc"]


@pytest.mark.parametrize(
    "fields",
    [
        *({"image": name} for name in ["--privileged", "-v/:/x", "a b", "a\n", "$(id)", "a,b", ""]),
        *({"image": "a", "workdir": path} for path in ["/a:/etc:suid", "/a,/b", "/a\n--rm"]),
    ],
)
def test_what_a_runtime_could_take_for_an_option_is_refused(fields: dict[str, str]) -> None:
    with pytest.raises(msgspec.ValidationError):
        msgspec.convert({"command": ["true"], **fields}, JobSpec)


def test_an_image_never_runs_as_the_agents_account(
    site: Site, unstarted: AgentProcess, scheduler: Scheduler, tmp_path: Path
) -> None:
    use_podman(site)
    unstarted.start(scheduler)
    scheduler.desire(launch("1", f"touch {tmp_path}/ran", image="toy"))
    assert "no container runtime" in scheduler.exit_of("1").detail
    assert not (scheduler.machine.container_runtime or (tmp_path / "ran").exists())


@either_runtime
def test_a_step_enters_its_job_s_container_and_limits(server: Server, scheduler: Scheduler) -> None:
    for limit in "cores", "memory":
        need(scheduler, limit)
    step = run(scheduler, server.job("1", "sleep 600", cores=1, size=ServerSize(2, 0, 1.0)))
    script = f"ls /in-the-image; id -u; nproc; echo $FLAVOUR $MINE; stty size; {hog(600)}"
    step.start(script, env={"MINE": "m"}, terminal=Window(31, 97))
    output, code = step.rest()
    assert output.decode().split()[:8] == f"/in-the-image {ALICE} 1 two words m 31 97".split()
    assert code == 137, "it was not killed for its memory"


def test_a_working_folder_may_go_up(server: Server, scheduler: Scheduler) -> None:
    (server.home / "project").mkdir(0o755)
    scheduler.desire(server.job("1", "pwd", workdir=f"{server.home}/project/.."))
    assert scheduler.exit_of("1").is_success, scheduler.log("1")
    assert scheduler.log("1") == f"{server.home}\n"


def test_a_working_folder_may_be_a_volume_of_the_site(site: Site, scheduler: Scheduler) -> None:
    if not (has_cgroups() and HAS_PODMAN):
        pytest.skip("this needs root, and what `make podman` installs")
    with shared_server(site) as agent:
        (data := agent.data.with_name("datasets")).mkdir()
        data.chmod(0o777)
        use_podman(site, f"--volume={data}:{data}:ro")
        agent.start(scheduler, devices_option(agent), single_user=False)
        scheduler.desire(Server(agent).job("1", "pwd; ! touch new 2>&-", workdir=str(data)))
        assert scheduler.exit_of("1").is_success, scheduler.log("1")
        assert scheduler.log("1") == f"{data}\n"


@pytest.fixture
def configured_apptainer():
    """Its own apptainer.conf has a small /dev, and the site mounts the server's /tmp elsewhere."""
    with tempfile.TemporaryDirectory() as folder:
        (settings := Path(folder, "apptainer.conf")).write_text("mount dev = minimal\n")
        (program := Path(folder, "apptainer")).write_text(f"""#!/bin/sh
            [ "$1" != buildcfg ] || exec echo APPTAINER_CONF_FILE={settings}
            PATH=$PATH:{APPTAINER.parent} exec {APPTAINER} --config {settings} "$@"
        """)
        for path in program, program.parent:
            path.chmod(0o755)
        yield f"{program} --bind=/tmp:/mnt"


class TestASitesOwnApptainer:
    @pytest.fixture
    def runtime(self, configured_apptainer):
        return configured_apptainer

    def test_a_job_still_has_its_gate_its_devices_and_a_tmp(self, server, scheduler):
        script = "[ -w $HOCKET_GATE ] && echo gate; touch /tmp/a && echo tmp; ls /dev >dev"
        scheduler.desire(server.job("1", script))
        assert scheduler.exit_of("1").is_success, scheduler.exit_of("1").detail
        assert scheduler.log("1").split() == ["gate", "tmp"]
        seen = (server.home / "dev").read_text().split()
        assert set(seen) >= {file.name for file in Path("/dev").glob("[!.]*")}


@either_runtime
def test_what_a_container_uses_is_seen(server, scheduler):
    script = "dd if=/dev/urandom of=/dev/null bs=200M iflag=fullblock"
    scheduler.desire(server.job("1", script))
    eventually(lambda: any(it.use.memory_mib >= 200 and it.use.millicores for it in scheduler.uses))


@either_runtime
def test_a_container_gets_the_number_of_flows(server, scheduler):
    script = "echo $NCCL_IB_QPS_PER_CONNECTION $GLOO_SOCKET_IFNAME $HOCKET_FLOWS_PER_PAIR"
    scheduler.desire(server.job("1", script, spread=Spread(16, 2, "lo")))
    assert scheduler.exit_of("1").is_success, scheduler.log("1")
    assert scheduler.log("1") == "2 lo,lo 16\n"
