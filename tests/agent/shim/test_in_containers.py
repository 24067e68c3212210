"""The library and bash's traps, under a real Podman and a real Apptainer."""

import sysconfig
from pathlib import Path

import pytest

import hocket
from tests.agent.rig import has_cgroups
from tests.agent.shared_server import (
    HAS_PODMAN,
    build_image,
    devices_option,
    shared_server,
    use_runtime,
)
from tests.agent.shim.ends import COPY, Script
from tests.installed import APPTAINER

RUNTIMES = {"podman": "podman --runtime=runc", "apptainer": f"{APPTAINER} --unsquash"}
PYTHON = Path("/usr/bin/python3").resolve()  # which every account may read
LIBRARIES = f"/lib/{sysconfig.get_config_var('MULTIARCH')}", f"/lib/{PYTHON.name}"
LENT = {  # to an image that has only BusyBox
    **{path: path for path in ("/bin/bash", *LIBRARIES, *Path("/").glob("lib*/ld-linux*"))},
    PYTHON: "/bin/python3",
    Path(hocket.__file__).parent: "/packages/hocket",
}


@pytest.mark.parametrize("runtime", RUNTIMES)
def test_a_trainer_saves_and_a_trap_or_after_save_runs_in_a_container(site, scheduler, runtime):
    if not (has_cgroups() and HAS_PODMAN and (runtime == "podman" or APPTAINER.exists())):
        pytest.skip("this needs root, and what `make test-tools` installs")
    option = "--volume" if runtime == "podman" else "--bind"
    mounts = (f"{option}={outside}:{inside}:ro" for outside, inside in LENT.items())
    use_runtime(site, " ".join([RUNTIMES[runtime], *mounts]))
    env = {"PARKS": "1", "PATH": "/bin", "PYTHONPATH": "/packages"}
    text = f"trap '{COPY}' TERM; python3 train.py | tee log; publish"
    with shared_server(site) as agent:
        agent.start(scheduler, devices_option(agent), single_user=False)
        image = build_image(agent.data.parent)
        job = Script(scheduler, agent.data.with_name("home"), text, image=image, env=env)
        assert not job.status.exit, job.log
        assert job.saves("cancel") and job.has("kept/weights"), job.log
        text, keep = "export TO=copied; python3 train.py; publish", "cp /in-the-image $TO"
        next(job.folder.glob("ready-*")).unlink()
        job = Script(scheduler, job.folder, text, image=image, env=env, after_save=keep)
        assert job.saves() and job.has("copied"), job.log
