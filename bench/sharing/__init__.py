"""Fair share and estimated starts, in the simulator."""
