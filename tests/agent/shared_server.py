"""A root agent as a site runs it: with an account for alice, device files and an image.

The account exists only in the agent's mount namespace, so the machine's own files are not changed.
"""

import hashlib
import json
import os
import platform
import shutil
import stat
import subprocess
import tarfile
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path
from tempfile import TemporaryDirectory

from hocket.site.config import Site
from tests.agent.rig import AgentProcess

ALICE = 61_234
# Each slot's device is one that every Linux has, and that nothing else here needs.
DEVICES = [os.makedev(1, 7), os.makedev(1, 8), os.makedev(1, 5)]  # full, random, zero
HAS_PODMAN = all(map(shutil.which, ["podman", "runc", "newuidmap", "busybox"]))

_ACCOUNT_FILES = {
    "passwd": f"alice:x:{ALICE}:{ALICE}::{{home}}:/bin/sh",
    "group": f"alice:x:{ALICE}:",
    "subuid": "alice:9000000:65536",
    "subgid": "alice:9000000:65536",
}
_MOUNT = 'for name in "$0"/*; do mount --bind "$name" "/etc/${name##*/}"; done && exec "$@"'


@contextmanager
def shared_server(site: Site) -> Iterator[AgentProcess]:
    """An agent that is not started yet. Its data folder's parent has `home` and `dev`."""
    with TemporaryDirectory(prefix="hocket-") as name:
        folder = Path(name)
        folder.chmod(0o755)
        for part in "home", "dev", "etc":
            (folder / part).mkdir()
        os.chown(folder / "home", ALICE, ALICE)
        for file, line in _ACCOUNT_FILES.items():
            if (own := Path("/etc", file)).exists():
                text = line.format(home=folder / "home") + "\n" + own.read_text()
                (folder / "etc" / file).write_text(text)
        for slot, device in enumerate(DEVICES):
            os.mknod(file_of_slot := folder / f"dev/gpu{slot}", stat.S_IFCHR, device)
            file_of_slot.chmod(0o666)
        with closing(AgentProcess(site, folder / "data")) as agent:
            agent.prefix = ["unshare", "--mount", "sh", "-c", _MOUNT, str(folder / "etc")]
            yield agent


def devices_option(agent: AgentProcess) -> str:
    return f"--devices={agent.data.with_name('dev')}/gpu[0-7]"


def use_podman(site: Site, options: str = "") -> None:
    """With runc, since crun refuses a machine that mounts both versions of cgroups."""
    use_runtime(site, f"podman --runtime=runc {options}")


def use_runtime(site: Site, runtime: str) -> None:
    setting = f'container_runtime = "{runtime}"\n'
    site.site_file.write_text(setting + site.site_file.read_text())


def build_image(folder: Path) -> str:
    """Makes an image of BusyBox, which asks to be run as root, and returns its name."""
    (root := folder / "image/root/bin").mkdir(parents=True)
    busybox = Path(shutil.which("busybox") or "")
    shutil.copy(busybox, root)
    for library in subprocess.run(["ldd", busybox], capture_output=True, text=True).stdout.split():
        if library.startswith("/"):
            (copy := root.parent / library[1:]).parent.mkdir(parents=True, exist_ok=True)
            shutil.copy(library, copy)
    for command in set(subprocess.check_output([busybox, "--list"], text=True).split()):
        if command != "busybox":
            (root / command).symlink_to("busybox")
    (root.parent / "usr").symlink_to(".")
    for name in "tmp", "var/tmp":
        (root.parent / name).mkdir(parents=True)
        (root.parent / name).chmod(0o1777)
    (root.parent / "in-the-image").touch()
    with tarfile.open(layer := folder / "image/layer.tar", "w") as archive:
        archive.add(root.parent, ".")
    shutil.rmtree(root.parent)
    variables = ["PATH=/bin:/of/image", "GREETING=image", "FLAVOUR=two words", "WORLD_SIZE=99"]
    variables += ["PYTHONUNBUFFERED=image", "BASH_ENV=/etc/bashrc"]
    digest = "sha256:" + hashlib.sha256(layer.read_bytes()).hexdigest()
    files = {
        "config.json": {
            "os": "linux",
            "architecture": {"x86_64": "amd64", "aarch64": "arm64"}.get(platform.machine()),
            "config": {"Env": variables, "User": "0", "Entrypoint": ["/bin/false"]},
            "rootfs": {"type": "layers", "diff_ids": [digest]},
        },
        "manifest.json": [
            {"Config": "config.json", "RepoTags": ["localhost/toy:1"], "Layers": ["layer.tar"]}
        ],
    }
    for name, contents in files.items():
        layer.with_name(name).write_text(json.dumps(contents))
    with tarfile.open(folder / "toy.tar", "w") as archive:
        for file in layer.parent.iterdir():
            archive.add(file, file.name)
    return f"docker-archive:{folder}/toy.tar"
