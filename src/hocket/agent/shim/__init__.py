"""The parent process of one task. To start quickly, it imports only the standard library."""
