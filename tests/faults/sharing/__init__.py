"""Runs that commit on touch, and the room that their processes share."""
