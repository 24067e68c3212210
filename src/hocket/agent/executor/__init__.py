"""Starts, adopts and stops the real processes of tasks. Start reading at `runner`."""
