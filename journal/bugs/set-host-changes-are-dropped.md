# A restart drops changes that `set-host` made

**Found by** a model, in 0.6.0.

**How it shows.** The operator edits a setting in the file, and later changes it with `set-host`. The next start goes by the file, so a running service can lose its reservation. The same happens after somebody has tried to start a second daemon with another cache.

**Cause.** `LiveChanges` saves each change beside the setting as it was at the daemon's start, and so takes any edit since then for a later one. `prepare_cache` drops such changes and saves the result before the daemon has its lock.

**Fix.** `set-host` reads the configuration file again, and saves each change beside what that says now. The daemon keeps the changes in force in memory, and drops outdated ones from the file only once it has its lock and has taken its programs over.

**Cost.** `set-host` is refused while the host's configuration file cannot be read or is invalid.

**Tests.**

- `test_a_second_daemon_that_is_refused_undoes_no_change` in `tests/faults/cache/test_lasting_terms.py`
- `test_a_change_outlasts_an_edit_of_the_file_that_came_before_it` in `tests/faults/cache/test_lasting_terms.py`
