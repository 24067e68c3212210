"""A Python that was built for an old glibc, as conda-forge's is, lacks some of Linux's calls."""

from tests.agent.launches import launch

NAMES = "memfd_create", "pidfd_open", "P_PIDFD", "pidfd_send_signal"
WITHOUT = f"import os, signal; [vars(m).pop(n, 0) for m in (os, signal) for n in {NAMES}]"


def test_an_agent_under_such_a_python_runs_a_job(unstarted, scheduler):
    unstarted.program = f"{WITHOUT}; {unstarted.program}"
    unstarted.start(scheduler)
    scheduler.desire(launch("1", "true"))
    assert scheduler.exit_of("1").is_success
