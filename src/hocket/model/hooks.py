"""How a failed prolog or epilog is told of, as a server's problem."""

_OPENINGS = "the prolog of ", "the epilog of "


def is_of_an_epilog(problem: str) -> bool:
    return problem.startswith(_OPENINGS[1])


def without_output(problem: str) -> str:
    """A hook's output follows in brackets. It is only for operators and the job's own user."""
    return problem.partition(" (")[0] if problem.startswith(_OPENINGS) else problem
