"""The declared deadlines. They must hold on a machine that runs several clusters at once."""

STALL_S = 5.0  # between two loops of a job
LATE_ANSWER_S = 3.0  # beyond the time that a client was given
SLOW_REPLICA_S = 1.5  # beyond the time in which a replica promises to answer
SHUTTING_OUT_S = 4.0  # from a revocation: a second to read it, and two until the agent's next ping
LATE_LIMIT_S = 5.0  # beyond a job's time limit and the time that it then has to leave
FAILOVER_S = 10.0  # from the loss of the leader until a new submission is acknowledged
TOLERATING_S = 15.0  # from a tolerable fault until a new job runs
PROGRESS_S = 30.0  # from a healing until a new job runs
RECOVERY_S = 60.0  # from a healing until every replica, store member and agent is back
ENDING_S = 120.0  # from the end of the load until every job has ended
EVICTING_S = 10.0  # beyond a borrower's grace, until its owner runs
