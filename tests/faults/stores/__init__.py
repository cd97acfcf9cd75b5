"""Donors' stores that are damaged, copied, forged or short of memory."""
