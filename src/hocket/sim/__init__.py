"""The cluster on one machine, modelled: bursts on links, without processes or bytes."""
