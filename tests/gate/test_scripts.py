"""Each script in scripts/ ends as if it had never been stopped, or is told why it cannot."""

import pytest

from tests.gate.attempts import judge
from tests.gate.corpus import cases, script
from tests.installed import needs

pytestmark = [needs("lightning", "transformers"), pytest.mark.slow]

CASES = [
    pytest.param(
        script(file, framework, **case),
        case,
        ranks,
        id=f"{file}-{framework}-{name}-{ranks}",
        marks=needs(*case.get("needs", ())),
    )
    for file in ("everyday", "habits")
    for framework, name, case in cases(file)
    for ranks in case["ranks"]
]


@pytest.mark.parametrize(("text", "case", "ranks"), CASES)
def test_no_stop_changes_a_result_in_silence(tmp_path, text, case, ranks):
    verdict, why = judge(tmp_path, text, case["stops"], case.get("same_result", True), ranks=ranks)
    assert verdict == next((it for it in ("declined", "fails") if it in case), "exact"), why
    assert case.get(verdict, "") in why
