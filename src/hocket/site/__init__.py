"""The site folder: what a cluster looks like, where its replicas are, and who may talk to them."""
