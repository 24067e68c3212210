"""Placing CPU jobs, which have no accelerators, on the cores and memory that trainings leave."""
