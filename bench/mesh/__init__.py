"""Real PyTorch jobs with parallel layouts, on a fabric whose flows cannot be seen."""
