"""Who is first among the waiting jobs, and what that job is promised."""
