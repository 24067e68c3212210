"""Enroot's start script, against a stand-in that hands its command to /etc/rc as Enroot does."""

import subprocess
from pathlib import Path

from hocket.agent.executor.containers import ContainerRuntime
from tests.waiting import eventually

# Its image is a folder, which takes the place of /etc.
ENROOT = """#!/bin/sh
rc=/etc/rc
until [ "$1" = -- ]; do
    case $1 in --rc) rc=$2 ;; --env) export "$2"; esac; shift
done
shift
exec unshare -rm sh -c 'mount -n --bind "$1" /etc && shift && exec sh "$0" "$@"' "$rc" "$@"
"""


def test_the_entry_point_is_not_run_and_the_folder_and_the_sites_variables_are_kept(tmp_path):
    (enroot := tmp_path / "enroot").write_text(ENROOT)
    enroot.chmod(0o755)
    (image := tmp_path / "image").mkdir()
    (image / "rc").write_text('cd "/usr" && unset OLDPWD || exit 1\nexec false "$@"\n')
    (image / "environment").write_text("CHOSEN_BY=the-image\n")
    (folder := tmp_path / "task").mkdir()
    runtime = ContainerRuntime(enroot, ["--env", "CHOSEN_BY=the-operator"])
    with subprocess.Popen(runtime.start({"image": str(image)}, folder, Path("/"))) as keeper:
        try:
            eventually(lambda: (folder / "shared/pid").exists() or keeper.poll() is not None)
            assert keeper.poll() is None
        finally:
            keeper.kill()
    show = ["sh", "-c", '. "$0"; echo $PWD $CHOSEN_BY', folder / "shared/variables"]
    assert subprocess.check_output(show, text=True) == "/usr the-operator\n"
