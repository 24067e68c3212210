"""What every server of a batch job looks for in its script. Each search takes linear time.

Only the first server runs the script, so of a long one the others get just the words that matched.
"""

import re

READS_NODE_LIST = re.compile(r"NODELIST|show\s+hostname")
READS_HOSTNAME = re.compile(r"\$\{?HOSTNAME\b")
HAS_SRUN = re.compile(r"srun")
RUNS_A_FILE = re.compile(r"\.(ba)?sh\b|(?<![\w./-])(source |\. |\./)")
SETS_PATH_ANEW = re.compile(
    r"^[^#\n]*(?P<cue>\bPATH=(?!(?:(?!\bPATH=)[^;\n])*\$\{?PATH\b)|\benv +-i\b)", re.MULTILINE
)

CUES = READS_NODE_LIST, READS_HOSTNAME, HAS_SRUN, RUNS_A_FILE, SETS_PATH_ANEW


def cues_in(script: str) -> list[str]:
    """Lines in which the same searches succeed as in the script."""
    found = filter(None, (cue.search(script) for cue in CUES))
    return [re.sub(r"\s+", " ", it.groupdict().get("cue") or it[0]) for it in found]
