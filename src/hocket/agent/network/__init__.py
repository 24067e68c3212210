"""What the agent sees of a job's traffic from outside, and how it steers it. See docs/fabric.md."""
