"""Whom to stop: jobs that can save a checkpoint are moved when that pays."""
