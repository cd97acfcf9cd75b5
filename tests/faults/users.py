"""Runs programs as a user other than root."""

import shutil

from local_cluster import BUILD

NOBODY = {"user": 65534, "group": 65534, "extra_groups": []}


def as_nobody(rig, **options):
    """The words of `farfence run` for a user who may be unable to enter the build directory."""
    for part in "bin/farfence", "lib/libfarfence-preload.so":
        (rig.dir / part).parent.mkdir(exist_ok=True)
        if not (rig.dir / part).exists():
            shutil.copy(BUILD / part, rig.dir / part)
    return [rig.dir / "bin/farfence", *rig.prefix(**options)[1:]]
