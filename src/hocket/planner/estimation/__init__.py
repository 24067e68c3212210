"""What is known of a job: what its hosts measure, and what earlier jobs like it did."""
