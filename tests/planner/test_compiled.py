import os
import subprocess
import sys
from pathlib import Path

SOURCES = {
    "elsewhere/rule.py": "def rule(): return 1",
    "loops/constant.py": "from hocket.planner.compiled import Ints\nTEN = 10",
    "loops/callee.py": """
from hocket.planner.compiled import compiled
@compiled
def callee(): return 100
""",
    "loops/caller.py": """
from elsewhere import rule
from hocket.planner.compiled import compiled, inlined
from loops.callee import callee
from loops.constant import TEN
_rule = inlined(rule.rule)
@compiled
def caller(): return callee() + TEN + _rule()
print(caller(), sum(caller.stats.cache_hits.values()))
""",
}


def test_the_cache_is_used_until_anything_that_went_into_it_changes(tmp_path: Path) -> None:
    def answer_and_hits(**variables: str) -> str:
        command, env = [sys.executable, "-B", "-m", "loops.caller"], os.environ | variables
        return subprocess.check_output(command, cwd=tmp_path, env=env, text=True).strip()

    for name, source in SOURCES.items():
        (tmp_path / name).parent.mkdir(exist_ok=True)
        (tmp_path / name).write_text(source)
    assert answer_and_hits() == "111 0"
    assert answer_and_hits() == "111 1"
    assert answer_and_hits(NUMBA_CACHE_DIR=str(tmp_path / "a service's empty cache")) == "111 1"
    for name, answer in zip(SOURCES, (112, 122, 222), strict=False):
        (tmp_path / name).write_text(SOURCES[name].replace("1", "2"))
        assert answer_and_hits() == f"{answer} 0"
