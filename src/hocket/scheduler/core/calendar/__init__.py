"""Changes to the calendar, and what keeps it as time passes."""
