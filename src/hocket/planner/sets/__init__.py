"""Plans sets of jobs that start together, with any planner of single jobs."""
