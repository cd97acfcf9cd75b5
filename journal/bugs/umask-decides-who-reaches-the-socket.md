# A daemon's umask decided who could reach or replace its files

**Found by** a model. 0.6.0 has the same code.

**How it showed.** Under umask 027, users could not reach the socket of a host daemon that had made its directory itself. Under umask 0, any user could rename the socket and `state-dir`. A donor could also make an `identity-dir` that the host daemon then refused.

**Cause.** The daemons made their directories with the umask that they had inherited. A first fix covered only the donor's directory.

**Fix.** Both daemons set umask 022 as they start. Secrets have modes of their own.

**Tests.** The two in `tests/faults/hosts/test_hindered_starts.py` whose names end in `umask`.
