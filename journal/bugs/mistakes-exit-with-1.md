# Some bad command lines exited with 1

**Found** by a model, testing 0.4.0: `set` with no option, and `up --donors 0`. The manual promises 2.

**Cause.** Only mistakes that the parser found got that status.

**Fix.** `set` returns it, and so does `up` for every mistake in the layout, all of which it finds before it changes anything. A script that tested for 1 there must test for 2.

**Test.** `test_a_bad_command_line_exits_with_2` in `tests/system/test_command_lines.py`.
