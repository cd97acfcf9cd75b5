"""Another user cannot take a donor's room without using memory."""

import time

from local_cluster import MiB, wait_until
from record import await_ok

LOCKER = """
import fcntl, os
fcntl.lockf(os.open(".", os.O_RDONLY), fcntl.LOCK_SH, 1 << 20)
print("ok", flush=True)
input()
"""


def test_another_users_lock_on_the_tmpfs_takes_no_room(make_rig):
    rig = make_rig(donors=2, unbacked=True)
    private = rig.memory / "private"
    private.mkdir()
    # The tmpfs is in a mount namespace of the donor's own, so the lock is seen by no other.
    rig.wrap("donor0", ["unshare", "--mount", "sh", "-c", 'mount -t tmpfs -o size=1G none "$0" && exec "$@"', private])
    rig.configure("donor0", store=private / "store")
    rig.restart("donor0")
    rig.await_health()

    def allocates():
        return rig.run(["/usr/bin/python3", "-c", f"bytearray({128 * MiB})"], check=False).returncode == 0

    wait_until(allocates)
    locker = rig.spawn(["nsenter", "--target", rig.pid("donor0"), "--mount", "env", "--chdir", private, "setpriv",
                        "--reuid=65534", "--regid=65534", "--clear-groups", "/usr/bin/python3", "-c", LOCKER])
    await_ok(locker, "the lock")
    time.sleep(1)  # Donors review their memory four times a second.
    assert allocates(), "memory was refused"
