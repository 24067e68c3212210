"""A save counts as untouched only if the shell has shown every path that the copy would read."""

import os
import subprocess
import time
from pathlib import Path
from tempfile import TemporaryDirectory

import pytest

from hocket.agent.shim.rehearsal import rehearsal
from hocket.agent.shim.shards import would_mix_shards
from tests.known_bugs import known_bug, the_bug

MANUAL = """new=shared.new-$N; trap "rm -rf $new" EXIT
rm -rf $new; mkdir -p $new shared
cp -r $S/. $new; sync -f $new
mv $new/* shared 2>/dev/null || :   # a new folder appears whole
cp -rlfP $new/. shared; sync -f shared"""


def verdicts(folder, command, source):
    """Before a save has begun, and after. The destination has a file of this attempt too."""
    variables = os.environ | {"N": "1", "S": str(source), "FILES": f"{source}/meta {source}/last"}
    files = folder / "shared/config", folder / source / "meta", folder / source / "last"
    for file in files:
        file.parent.mkdir(exist_ok=True)
        file.write_text("whole")
    time.sleep(0.03)
    asks = rehearsal(command, time.time(), 0, [])

    def is_untouched():
        return not subprocess.run(asks, cwd=folder, env=variables, check=False).returncode

    before = is_untouched()
    assert [it.read_text() for it in files] == ["whole"] * 3
    assert {it.name for it in folder.iterdir()} <= {"shared", source}
    files[-1].write_text("half")
    return before, is_untouched()


@pytest.mark.parametrize(
    ("command", "source"),
    [
        (MANUAL, "saves"),
        ('cp -r "my saves/." shared', "my saves"),
        (r"cp -r my\ saves shared", "my saves"),
        ("cp $FILES shared", "saves"),
        ("cp saves/{last,meta} shared", "saves"),
        ("rsync -a . shared", "saves"),
        ("from=sa; cp -r ${from}ves shared 2>&1", "saves"),
        ("cp missing shared || cp saves/last shared", "saves"),
        ("set -e; tar c --directory=saves last >shared/config", "saves"),
    ],
)
def test_a_change_is_seen_however_its_path_is_spelled(tmp_path, command, source):
    assert verdicts(tmp_path, command, source) == (True, False)


def test_also_in_shared_memory(tmp_path):
    with TemporaryDirectory(dir="/dev/shm") as source:
        assert verdicts(tmp_path, MANUAL, Path(source)) == (True, False)


@pytest.mark.parametrize(
    "command",
    [
        "cd saves && cp * ../shared",
        "TO=shared ./copy",
        "/bin/rm -r saves; cp -r saves shared",
        "touch made; cp -r shared other",
        "command touch made; exec touch made; cp -r shared other",
        "cp -r $(echo saves) shared",
        "cp -r $UNSET shared",
        "rsync --files-from=list host: shared",
        "tar -Csaves/ -cf shared/config last",
        "aws s3 cp - shared <saves/last",
        'tar c saves >"shared/config"',
        "cp 'saves shared",
        "PATH=/usr/bin:/bin:$PATH; touch made",
        "PATH=/usr/bin:/bin touch made",
        "printf -v PATH /usr/bin:/bin\ntouch made",
        "for PATH in /usr/bin /bin; do touch made; done",
        "BASH_CMDS[touch]=/bin/touch; touch made",
        "until cp -r saves shared; do sleep 1; done",
        "for ((;;)); do cp -r saves shared || :; done",
        "keep() { cp -r saves shared || keep; }; keep",
    ],
)
def test_of_anything_else_nothing_is_known_and_no_part_is_run(tmp_path, command):
    assert verdicts(tmp_path, command, "saves") == (False, False)


@pytest.mark.parametrize(
    ("new", "old", "would_mix"),
    [
        ("shard-0", "shard-0 shard-1", True),
        ("rank-1/model.pt", "run/rank-0/model.pt run/rank-1/model.pt", True),
        ("last.pt", "last.pt config", False),
        ("part-1 part-2", "part-1 part-2", False),
        ("step-2/shard-0", "step-1/shard-0 step-1/shard-1", False),
        ("step-3.pt", "step-1.pt step-2.pt", False),
    ],
)
def test_shards_are_known_by_the_siblings_of_what_a_copy_would_replace(new, old, would_mix):
    files = [("30", "disk", it) for it in new.split()] + [("9", "shared", it) for it in old.split()]
    listing = "".join(f"{field}\0" for file in files for field in file)
    assert would_mix_shards(listing, since_s=20) == would_mix
    assert not would_mix_shards(listing, since_s=40)  # they were only fetched


@known_bug("nothing shows that files of such names belong together")
def test_so_are_shards_that_have_no_numbers():
    files = ("30", "disk", "encoder"), ("9", "shared", "encoder"), ("9", "shared", "decoder")
    with the_bug():
        assert would_mix_shards("".join(f"{it}\0" for file in files for it in file), since_s=20)
