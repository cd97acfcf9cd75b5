"""Host daemons that are killed, rebooted, copied or short of something."""
