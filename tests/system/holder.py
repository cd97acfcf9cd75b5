"""A program with pages on the donors, for tests of the commands that look at them or move them."""

import sys

SOURCE = """
import hashlib, os, sys
data = [os.urandom(1 << 20) for _ in range(int(sys.argv[1]))]
digest = lambda: [hashlib.md5(block).digest() for block in data]
expected = digest()
print("ready", flush=True)
for line in sys.stdin:
    print("right" if digest() == expected else "wrong", flush=True)
"""


class Holder:
    """Keeps `mib` of random bytes under `farfence run`, by default in 16 MiB of cache."""

    def __init__(self, cluster, mib=48, **options):
        self.process = cluster.start([sys.executable, "-c", SOURCE, mib], **{"limit": "16M", **options})
        assert self.process.stdout.readline() == "ready\n"

    def check(self):
        print(file=self.process.stdin, flush=True)
        assert self.process.stdout.readline() == "right\n"
