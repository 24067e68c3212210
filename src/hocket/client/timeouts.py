"""Every timeout and retry interval of the client, in seconds."""

from hocket.model import routes

# One call
WITHIN_S = 15.0  # for all its tries together, unless the caller says otherwise
CONNECT_WITHIN_S = 1.0  # to connect to one replica
FIRST_TRY_S = 2.5  # outlasts a failover, and is what a paused replica costs; it doubles
LONGEST_TRY_S = routes.ANSWER_WITHIN_S + 1
FIRST_PAUSE_S = 0.1  # between rounds of tries; it doubles
LONGEST_PAUSE_S = 0.8
RECHECK_S = 5.0  # for so long, new keys name the last restore without asking for it again

# Waiting for a job, or following its log
FIRST_POLL_S = 0.05
LONGEST_POLL_S = 1.0
OUTAGE_S = 600.0  # how long a wait outlasts a scheduler that cannot be reached

# Steps
STEP_RETRY_S = 10.0  # for one request, which is then made again
STEP_UNREACHED_S = 5.0  # with no answer to a read, before the step's server counts as cut off
STEP_LATE_S = 1.25  # before the way to a step's server is probed; its shim answers within 1 s
STEP_CUT_POLL_S = 0.25  # between looks at what has become of those probes
STEP_CUT_NEWS_S = 1.0  # at least, between two reports of a cut to the job's first shim
STEP_SETTLES_S = 15.0  # after a cut, in which output may be from before it
STEP_HANGS_S = 2100.0  # after a cut; PyTorch's collectives time out after 30 minutes at most
STEP_LAST_WORDS_S = 120.0  # from such a timeout's first message to the task's exit
STEP_END_S = 3.0  # for the request that ends a step
STEP_FORWARD_S = 0.05  # between looks for new steps that have missed a signal
STEP_NEWS_S = 0.1  # before the job's first shim is told again what became of a step
STEP_FULL_S = 0.25  # the longest pause before input that was not taken is sent again
TWICE_WITHIN_S = 1.0  # a second Ctrl-C so soon hangs up a step that has no terminal
QUIET_WAIT_S = 2.0  # before a person is told that their job is queued
