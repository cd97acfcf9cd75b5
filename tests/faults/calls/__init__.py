"""Programs' memory calls, forks and starts, while nodes fail."""
