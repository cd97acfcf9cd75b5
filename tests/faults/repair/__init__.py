"""Getting back to two copies, freeing copies, and calling pages lost."""
