from pathlib import Path

import pytest

from hocket.cli.submit import make_spec
from hocket.client import JobSpec
from hocket.client.logins import from_here
from hocket.site.files import BadFile, read_toml


@pytest.fixture(params=["command", "Python"])
def sent(request, tmp_path, monkeypatch):
    """From a job file's lines to the job that the client sends."""
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("HOME", "/home/ada")

    def sent(lines):
        (file := Path("job.toml")).write_text(f'command = ["true"]\n{lines}')
        is_command = request.param == "command"
        return from_here(make_spec(file, {}) if is_command else read_toml(file, JobSpec))

    return sent


@pytest.mark.parametrize("field", ["workdir", "output", "error", "checkpoint"])
def test_a_tilde_is_the_home_folder(sent, field):
    assert getattr(sent(f'stoppable = true\n{field} = "~/a/b"'), field) == "/home/ada/a/b"


def test_an_empty_workdir_asks_for_a_new_folder(sent):
    assert (sent('workdir = ""').workdir, sent("").workdir) == ("", str(Path.cwd()))


def test_a_named_variable_is_passed_though_no_other_is(sent):
    assert sent('login_env = {}\npass_env = ["HOME"]').whole_env == {"HOME": "/home/ada"}
    assert sent('login_env = {HOME = "/"}\npass_env = ["HOME"]').whole_env == {"HOME": "/"}


@pytest.mark.parametrize("image", ["toy.sif", "images/toy.sqsh", "./toy"])
def test_an_image_s_file_is_in_the_working_folder(tmp_path, monkeypatch, image):
    monkeypatch.chdir(tmp_path)
    assert make_spec(None, {"command": ["true"], "image": image}).image == str(tmp_path / image)


@pytest.mark.parametrize("image", ["team/toy", "oras://registry/toy.sif", "/images/toy.sif"])
def test_any_other_image_is_as_it_was_given(image):
    assert make_spec(None, {"command": ["true"], "image": image}).image == image


def test_a_bad_field_is_refused_in_words(sent):
    with pytest.raises(BadFile, match=r"the name of an image, in .*, or its absolute path"):
        sent('image = "./toy.sif"')
