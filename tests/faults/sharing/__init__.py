"""Runs that commit on touch, and the room of their forks."""
