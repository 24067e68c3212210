"""What follows a restore: the doubts that it begins, and the jobs that agents bring back."""
