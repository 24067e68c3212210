"""A full site of 100,000 servers, with readers and failures."""
