"""Pyxis's options. tests/agent/executor/test_step_containers.py runs real containers."""

from pathlib import Path

import pytest

from hocket.model.containers import ContainerOptions
from hocket.model.errors import HocketError
from hocket.slurm.pyxis import step_container
from tests.slurm import test_options


def job(options):
    return test_options.job(options, "train")


@pytest.mark.parametrize(
    ("given", "image"),
    [
        ("ubuntu:22.04", "ubuntu:22.04"),
        ("nvcr.io#nvidia/pytorch:25.08-py3", "nvcr.io/nvidia/pytorch:25.08-py3"),
        ("docker://me@example.org:5000#team/a", "example.org:5000/team/a"),
        ("ghcr.io#a/b:sha256:12ab", "ghcr.io/a/b@sha256:12ab"),
        ("ghcr.io#a/b@sha256:12ab", "ghcr.io/a/b@sha256:12ab"),
        ("./a+b.sqsh", str(Path("a+b.sqsh").absolute())),
        ("oci-archive:/a.tar", "oci-archive:/a.tar"),
    ],
)
def test_an_image_is_spelled_as_the_runtimes_know_it(given, image):
    assert job(f"--container-image='{given}'").image == image


def test_lines_and_variables_describe_a_jobs_container(monkeypatch):
    monkeypatch.setenv("PYXIS_CONTAINER_MOUNT_HOME", "0")
    monkeypatch.setenv("PYXIS_CONTAINER_REMAP_ROOT", "1")
    spec = job(
        "--container-image=a --container-mounts=/a,/b/:/c:ro+rbind --container-env=PATH\n"
        "--container-mounts=/d:/e:rw --container-workdir=/c --container-readonly"
    )
    assert spec.container == ContainerOptions("/a:/a,/b:/c:ro,/d:/e", "/c", False, True, False)
    assert spec.pass_env == ("PATH",)
    assert job("--nodes=1").container is None


@pytest.mark.parametrize(
    ("options", "why"),
    [
        ("--container-mounts=/a", "--container-mounts needs --container-image"),
        ("--container-image=dockerd://a", "cannot honour --container-image"),
        ("--container-image=--privileged", "the name of an image"),
        ("--container-image=a --container-mounts=tmpfs:/a", "must begin with /"),
        ("--container-image=a --container-mounts=/a:/b:U", "flags may be"),
        ("--container-image=a --container-mounts='/a\"b'", "mounts such as"),
        ("--container-image=a --container-workdir=here", "an absolute path"),
        ("--container-image=a --container-writable --container-readonly", "mutually exclusive"),
        ("--container-image=a --container-entrypoint", "before the command"),
    ],
)
def test_what_cannot_be_done_is_refused(options, why):
    with pytest.raises(HocketError, match=why):
        job(options)


@pytest.mark.parametrize("flag", ["", ":auto", ":create", ":exec", ":no_exec"])
def test_a_containers_name_ends_at_the_colon(flag):
    assert step_container({"container-name": f"toy{flag}"}, ())["name"] == "toy"


@pytest.mark.parametrize("name", ["toy:noexec", "toy:exec:auto", ":exec"])
def test_a_name_with_an_unknown_flag_is_refused(name):
    with pytest.raises(HocketError, match="cannot honour --container-name"):
        step_container({"container-name": name}, ())
