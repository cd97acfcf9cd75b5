"""A step of a rotation leaves the key with the readers that it had."""

import os
import struct
import tempfile

from local_cluster import farfence

ACL = "system.posix_acl_access"
OWNER, USER, GROUP, MASK, OTHERS = 1, 2, 4, 16, 32


def test_a_key_keeps_its_acl():
    entries = (OWNER, 6, -1), (USER, 4, 65534), (GROUP, 0, -1), (MASK, 4, -1), (OTHERS, 0, -1)
    acl = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries)
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        key = f"{directory}/key"
        farfence("keygen", key)
        os.setxattr(key, ACL, acl)
        farfence("key", "--add", "--config=/dev/null", "--seeds=127.0.0.1:7400", "--key-file", key)
        assert os.getxattr(key, ACL) == acl
