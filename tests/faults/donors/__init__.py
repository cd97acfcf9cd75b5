"""Donors that die, restart, move, drain or half work."""
