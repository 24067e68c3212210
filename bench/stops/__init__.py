"""Whether scripts around a trainer can be stopped, and whether any publishes half a model."""
