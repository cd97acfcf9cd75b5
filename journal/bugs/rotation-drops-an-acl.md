# A rotation opened the key to its file's group

**Found by:** A model, testing the unchanged programs.

**How it showed.** After `key --add`, a user who had been let in by an ACL could not read the key, and the group could.

**Cause.** The mode was copied to a new file without the ACL, whose mask it holds.

**Fix.** The ACL is copied too.

**Cost.** None.

**Tests.** `tests/system/test_key_files.py`.
