"""Each run keeps its share of the cache."""
