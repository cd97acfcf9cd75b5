"""Prefixes that run a command on what seems another machine."""

import errno

from local_cluster import BUILD

IOCTL, IO_SETUP, MBIND, USERFAULTFD, IO_URING_SETUP, PIDFD_GETFD, PROCESS_MADVISE = 16, 206, 237, 323, 425, 438, 440
KCMP = 312
MADVISE, MADV_GUARD_INSTALL = 28, 102
KILL = -1  # In place of an error.


def faking(call, request=0, error=0):
    return [BUILD / "tests/programs/faking", call, request, error]


LINUX_6_12 = faking(PROCESS_MADVISE, error=errno.EINVAL) + faking(MADVISE, MADV_GUARD_INSTALL, errno.EINVAL)


def after(setup):
    """Runs a command in a mount namespace of its own, which `setup` has changed."""
    return ["unshare", "--mount", "sh", "-ec", f'{setup}; exec "$@"', "sh"]
