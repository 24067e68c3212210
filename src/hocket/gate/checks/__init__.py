"""The checks that let Lightning and the Trainer stop only where they can resume exactly."""
