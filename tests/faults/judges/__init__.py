"""The checkers are shown what they must catch."""
