# Two containers on one machine passed for two failure domains

**Found** by a model. Two donors had host names of their own and no `failure-domain`. Status was `ok`, and one reboot of their machine lost pages.

**Cause.** The default domain was the host name.

**Fix.** The default is the kernel's boot id. A name that is given always wins. Machines that all have one host name, and were one domain, are now told apart.

**A reboot changes that id.** That is harmless: a store goes with its kernel, all the machine's donors get the same new id, and hosts count only copies on donors that are up, by the domain that each last gave.

**Rejected.** `/etc/machine-id` differs between containers, and is the same in clones of an image. The product UUID is missing on many machines, and hidden in most containers.

**Some containers mount a boot id of their own** over the kernel's. The donor sees that the file is not on procfs, and refuses to start without a name. Virtual machines on one hypervisor cannot be told, and need one too.

**Tests,** in `tests/faults/donors/test_failure_domains.py`.
