"""A command deletes only what Hocket made, and acts only as the person who ran it."""

from pathlib import Path

import pytest

from hocket.lab.lab import Lab, lab_cluster
from hocket.lab.power import enable_fencing
from hocket.site.config import load_site
from hocket.site.files import BadFile
from hocket.site.identity import Identity
from tests.cli.shell import Shell

CLUSTER = "# Ours.\n[cluster]\nracks = 1\nservers_per_rack = 2\nspines = 1\nlink_gbps = 400\n"
INIT = "init --cluster cluster.toml --replicas head[1-3]"


@pytest.fixture
def made(offline: Shell, monkeypatch: pytest.MonkeyPatch) -> Shell:
    Path("cluster.toml").write_text(CLUSTER)
    offline.run(INIT)
    monkeypatch.delenv("HOCKET_USER")
    return offline


@pytest.mark.parametrize("kind", ["folder", "file", "link"])
def test_down_spares_a_folder_that_only_has_something_named_lab(made: Shell, kind: str) -> None:
    lab = Lab(lab_cluster(1, 1), Path("other"), loopback=True)
    stray = Path("site/lab")
    if kind == "link":
        stray.symlink_to(lab.folder / "lab")
    elif kind == "file":
        stray.write_text("Notes from the lab.\n")
    else:
        stray.mkdir()
    told = made.attempt("down").err
    lab.stop()
    assert "No lab" in told
    assert Path("site/authority/ca.key").exists()


@pytest.mark.parametrize("by_command", [True, False])
@pytest.mark.parametrize("has_work", [True, False])
def test_a_labs_end_deletes_only_its_own_files(
    offline: Shell, by_command: bool, has_work: bool
) -> None:
    lab = Lab(lab_cluster(1, 1), Path("site"), loopback=True)
    enable_fencing(lab.site, lab.cluster)
    offline.run("revoke server 0")
    if has_work:
        Path("site/model.pt").write_text("a week of training")
    if by_command:
        offline.run("down")
    lab.stop()
    left = [str(path) for path in Path().glob("site/**/*")]
    assert (Path("site").exists(), left) == (has_work, ["site/model.pt"] * has_work)


def test_init_overwrites_no_file(made: Shell) -> None:
    Path("project").mkdir()
    for name in "site.toml", "cluster.toml":
        (file := Path("project", name)).write_text("# Mine.\n")
        assert "overwrite" in made.refused(f"{INIT} --site project")
        assert file.read_text() == "# Mine.\n"
        file.unlink()
    assert "3 or 5" in made.refused("init --cluster cluster.toml --replicas a,b --site .")
    made.run(f"{INIT} --site .")
    assert Path("cluster.toml").read_text() == CLUSTER


def test_issuing_credentials_does_not_change_who_you_are(made: Shell) -> None:
    made.run("issue operator aaron --out out")
    assert load_site(Path("site")).person() == Identity("operator", "admin")
    assert load_site(Path("out/operator-aaron")).person() == Identity("operator", "aaron")


def test_nobody_is_guessed_among_several_people(made: Shell) -> None:
    made.run("issue user alice bob --out out")
    bobs = Path("out/user-bob/credentials/user-bob.pem")
    bobs.rename("out/user-alice/credentials/user-bob.pem")
    site = load_site(Path("out/user-alice"))
    with pytest.raises(BadFile, match="HOCKET_USER"):
        site.person()
    with pytest.raises(BadFile, match="no credentials"):
        site.person("a*")
    assert site.person("bob") == Identity("user", "bob")


def test_a_folder_whose_own_person_has_no_key_does_not_act_as_another(made: Shell) -> None:
    made.run("issue operator aaron")
    Path("site/credentials/operator-admin.pem").unlink()
    with pytest.raises(BadFile, match="no credentials for admin"):
        load_site(Path("site")).person()
