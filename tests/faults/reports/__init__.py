"""What status and the alerts say during faults."""
