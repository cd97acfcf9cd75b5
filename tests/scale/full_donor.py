#!/usr/bin/python3
"""How long a full donor takes from being told to stop until its successor serves.

    tests/scale/full_donor.py GIB... [--unbacked]

The copies are written straight into the store, so no second donor needs as much memory again. Their pages are zeros.
With --unbacked only the records are written, which times a start at sizes that the machine cannot hold.
"""

import argparse
import ctypes
import os
import signal
import struct
import subprocess
import sys
import tempfile
import time
from pathlib import Path

sys.path[:0] = [str(Path(__file__).parents[1] / folder) for folder in ("system", "faults")]

import store  # noqa: E402
from local_cluster import FARFENCE, farfence, flags, make_keys, wait_until  # noqa: E402

xxh3 = ctypes.CDLL("libxxhash.so.0").XXH3_64bits_withSeed
xxh3.argtypes, xxh3.restype = (ctypes.c_char_p, ctypes.c_size_t, ctypes.c_uint64), ctypes.c_uint64
OWNERS = 300


def labels():
    """Of version 1, with a salt of zero."""
    checksum = xxh3(struct.pack("Q", xxh3(bytes(store.PAGE + 16), store.PAGE + 16, 0)), 8, 1)
    return b"".join(struct.pack("Q16xQ", 1, (checksum + offset) % 2**64) for offset in range(1024))


def fill(file, copies, unbacked):
    of_each_body = labels()
    for copy in range(copies):
        fields = struct.pack("Q24xQQ24x", 1 + copy % OWNERS, 1 + copy, 2 * xxh3(b"", 0, copy) % 2**64)
        tenancy = struct.pack("I20x", copy)
        check = (xxh3(fields, len(fields), xxh3(tenancy, len(tenancy), 0)) << 1 | 1 << 63) % 2**64
        os.pwrite(file.fileno(), fields + tenancy + struct.pack("24xQ", check),
                  store.COPY_RECORDS + copy // 1024 * store.GROUP_BYTES + copy % 1024 * 128)
        if not unbacked:
            os.pwrite(file.fileno(), of_each_body, store.place_of_body(copy))


class Donor:
    def __init__(self, directory, gib, unbacked):
        make_keys(directory)
        self.path = directory / "store"
        self.flags = flags(config="/dev/null", key_file=directory / "key", listen="127.0.0.1:0", size=f"{gib}G",
                           store=self.path, unbacked=unbacked)
        if "--identity-dir" in farfence("donor", "--help").stdout:
            self.flags += flags(identity_dir=directory)
        self.process = None

    def start(self):
        """Returns what it says as it begins to serve."""
        self.process = subprocess.Popen([FARFENCE, "donor", *self.flags], stdout=subprocess.PIPE,
                                        stderr=subprocess.STDOUT, text=True)
        return next(line for line in self.process.stdout if "listens on" in line)

    def stop(self, how=signal.SIGKILL):
        self.process.send_signal(how)
        self.process.communicate()

    def mapped_bytes(self):
        return 1024 * int(Path(f"/proc/{self.process.pid}/status").read_text().split("RssShmem:")[1].split()[0])


def measure(gib, unbacked=False, fill=fill):
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        donor = Donor(Path(directory), gib, unbacked)
        try:
            began = time.monotonic()
            donor.start()
            wait_until(lambda: donor.path.stat().st_size > gib * 256 * store.BODY_BYTES, 600)
            figures = [f"{gib} GiB: sized in {time.monotonic() - began:.1f} s"]
            donor.stop()
            with open(donor.path, "r+b") as file:
                fill(file, gib * 256, unbacked)
            donor.start()
            for how in signal.SIGTERM, signal.SIGKILL:
                wait_until(lambda: unbacked or donor.mapped_bytes() >= gib * 256 * store.BODY_BYTES, 600)
                began = time.monotonic()
                donor.stop(how)
                assert donor.process.returncode == (0 if how == signal.SIGTERM else -how)
                stopped = time.monotonic()
                committed, size = donor.start().split(" has ")[1].removesuffix(" committed\n").split(" of ")
                assert committed == size
                figures.append(f"{how.name} {time.monotonic() - began:.3f} s, of which {stopped - began:.3f} to stop")
            print("; ".join(figures), flush=True)
        finally:
            donor.stop()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("gib", type=int, nargs="+")
    parser.add_argument("--unbacked", action="store_true")
    options = parser.parse_args()
    for size in options.gib:
        measure(size, options.unbacked)
