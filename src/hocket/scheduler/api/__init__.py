"""The HTTP API: its server, one handler for each route, and the views that they give."""
