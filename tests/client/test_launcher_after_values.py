"""A wrapper's option with a value hides no launcher."""

from tests.client.test_scripts import fitted
from tests.known_bugs import known_bug, the_bug


@known_bug("uv's -n is known only if no option before it has a value")
def test_a_launcher_is_found_after_an_option_s_value_and_uv_s_n(tmp_path):
    spec = fitted(tmp_path, "uv run --extra gpu -n torchrun train.py")
    with the_bug():
        assert spec.one_process_for_each() == "server"
