"""Networks that lose, repeat, reorder or slow packets."""
