"""Programs in containers, under farfence-runc."""
