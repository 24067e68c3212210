"""What people ask of jobs: submissions, arrays, dependencies, holds and updates."""
