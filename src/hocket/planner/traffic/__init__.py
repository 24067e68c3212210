"""What a job sends: its traffic matrix, and what that means for a rack that holds part of it."""
