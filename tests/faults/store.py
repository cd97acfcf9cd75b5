"""Reads and damages a donor's store, by the layout in docs/store-format.md."""

import collections
import contextlib
import ctypes
import os
import random
import struct

PAGE = 4096
PEERS = 1024
OWNERS = PAGE
COPY_RECORDS = OWNERS + 4096 * 128
BODIES = COPY_RECORDS + PAGE
LABEL_BYTES = 32
BODY_BYTES = 1024 * (LABEL_BYTES + PAGE)
GROUP_BYTES = PAGE + 64 * BODY_BYTES


def records(file):
    """(ticket, check word) of each copy."""
    for group in range(COPY_RECORDS, os.fstat(file.fileno()).st_size, GROUP_BYTES):
        yield from (record for record in struct.iter_unpack("48xQQ", os.pread(file.fileno(), PAGE, group)) if record[1])


def place_of_body(check):
    """By its copy's check word. Bodies are not used in order, since two threads may race to give a copy one."""
    group, body = divmod(check & 0xffffff, 64)
    return BODIES + group * GROUP_BYTES + body * BODY_BYTES


def extents(path):
    """By ticket, the latest version of each page, if any has been written. A rescue may lie beside a host's copy."""
    found = {}
    with contextlib.suppress(FileNotFoundError), open(path, "rb") as file:
        for ticket, check in records(file):
            labels = os.pread(file.fileno(), 1024 * LABEL_BYTES, place_of_body(check))
            if any(labels):
                versions = memoryview(labels).cast("Q")[::LABEL_BYTES // 8].tolist()
                found[ticket] = list(map(max, versions, found.get(ticket, versions)))
    return found


def holdings(path):
    """Whether it is draining, and how many copies each family has. Relatives' tickets differ in the low bits only."""
    draining, copies = False, collections.Counter()
    with contextlib.suppress(FileNotFoundError), open(path, "rb") as file:
        draining = os.pread(file.fileno(), 8, 32) == b"draining"
        copies.update(str(ticket >> 44) for ticket, _ in records(file))
    return {"draining": draining, "copies": copies}


def peers(path):
    """The addresses of the other donors that it remembers, as numbers."""
    with open(path, "rb") as file:
        return set(struct.unpack("120Q", os.pread(file.fileno(), 120 * 8, PEERS))) - {0}


def overwrite(path, offsets, size=8):
    """Returns the rubbish that it wrote at each offset."""
    dice = random.Random(1)
    rubbish = {offset: dice.randbytes(size) for offset in offsets}
    with open(path, "r+b") as file:
        for offset, written in rubbish.items():
            os.pwrite(file.fileno(), written, offset)
    return rubbish


def slots(path, every):
    """(label offset, page offset) of the pages that the first 64 bodies hold, one in `every`."""
    places = [(body + page * LABEL_BYTES, body + 1024 * LABEL_BYTES + page * PAGE)
              for body in range(BODIES, BODIES + 64 * BODY_BYTES, BODY_BYTES) for page in range(0, 1024, every)]
    with open(path, "rb") as file:
        held = [(label, page) for label, page in places if any(os.pread(file.fileno(), 8, label))]
    assert held, f"{path} holds no page"
    return held


def tear_pages(path, every=7):
    """Returns the rubbish, as overwrite does."""
    return overwrite(path, [page + PAGE // 2 for _, page in slots(path, every)], PAGE // 2)


def is_mended(path, rubbish):
    with open(path, "rb") as file:
        return all(os.pread(file.fileno(), len(written), offset) != written for offset, written in rubbish.items())


def swap_pages(path):
    """Pages change places with their labels, so each is whole, and only its host can tell that it is wrong."""
    held = slots(path, 16)
    with open(path, "r+b") as file:
        for one, other in zip(held[::2], held[1::2]):
            for here, there, size in zip(one, other, (LABEL_BYTES, PAGE)):
                contents = os.pread(file.fileno(), size, here), os.pread(file.fileno(), size, there)
                os.pwrite(file.fileno(), contents[0], there)
                os.pwrite(file.fileno(), contents[1], here)


def unsalt_pages(path):
    """Gives every page its checksum of format 1, which is valid in any body and tenancy."""
    xxh3 = ctypes.CDLL("libxxhash.so.0").XXH3_64bits_withSeed
    xxh3.argtypes, xxh3.restype = (ctypes.c_char_p, ctypes.c_size_t, ctypes.c_uint64), ctypes.c_uint64
    with open(path, "r+b") as file:
        for label, page in slots(path, 1):
            version, seal = struct.unpack("Q16s8x", os.pread(file.fileno(), LABEL_BYTES, label))
            sealed = os.pread(file.fileno(), PAGE, page) + seal
            checksum = xxh3(struct.pack("Q", xxh3(sealed, len(sealed), 0)), 8, version)
            offset = (label - BODIES) % BODY_BYTES // LABEL_BYTES
            os.pwrite(file.fileno(), struct.pack("Q16sQ", version, seal, (checksum + offset) % 2**64), label)


def forge_pages(path, but=()):
    overwrite(path, [page for label, page in slots(path, 1) if (label, page) not in but])
    unsalt_pages(path)


DAMAGE = {
    "pages": tear_pages,
    "swapped": swap_pages,
    "versions": lambda path: overwrite(path, [label for label, _ in slots(path, 7)]),
    "records": lambda path: overwrite(path, range(COPY_RECORDS, BODIES, 128)),
    "owners": lambda path: overwrite(path, [OWNERS], PAGE),
    "header": lambda path: overwrite(path, [16]),
    "cut short": lambda path: os.truncate(path, BODIES + BODY_BYTES * 3 // 2),
}
