"""Making a cluster from what Slurm or Kubernetes knows of a site's network."""
