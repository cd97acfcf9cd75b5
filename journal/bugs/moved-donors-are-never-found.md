# Donors that had all moved were never found

A model found this, testing 0.4.0. All donors restarted at new addresses, which the seeds' names then gave. Reads waited until the host daemon was restarted.

**Cause.** A name was resolved only until it first had an address. Other addresses come in heartbeats' replies, and no old one answered.

**Fix.** Both daemons resolve their seeds every 5 s, and add an address that has changed.

**Cost.** One lookup for each named seed and daemon every 5 s. A donor that is told to stop finishes the lookup that is under way.

**Test.** `test_a_host_follows_the_names_of_its_seeds`.
