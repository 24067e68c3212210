"""Opens the checkpoints of release 0.2, which saved attributes that the script had not named."""
