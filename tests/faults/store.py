"""Reads and damages a donor's store, by the layout in docs/store-format.md."""

import collections
import contextlib
import ctypes
import os
import random
import struct

PAGE = 4096
OWNERS = PAGE
COPY_RECORDS = OWNERS + 4096 * 256
RECORDS_BYTES = 1024 * 128
BODIES = COPY_RECORDS + RECORDS_BYTES
LABEL_BYTES = 32
BODY_BYTES = 1024 * (LABEL_BYTES + PAGE)
GROUP_BYTES = RECORDS_BYTES + 64 * BODY_BYTES
NO_BODY = 0xffffffff
Record = collections.namedtuple("Record", "copy ticket body salt")


def second_name(path):
    return path.with_name(f".{path.name}.link")


def identity(path):
    with open(path, "rb") as file:
        return int.from_bytes(os.pread(file.fileno(), 8, 16), "little")


def whole_records(file):
    for group in range(COPY_RECORDS, os.fstat(file.fileno()).st_size, GROUP_BYTES):
        table = os.pread(file.fileno(), RECORDS_BYTES, group).ljust(RECORDS_BYTES, b"\0")
        for copy, ticket, *tenancies, check in struct.iter_unpack("32xQQ24xI4xQ8xI4xQ8xQ", table):
            if check:
                yield Record(copy, ticket, *tenancies[check % 2 * 2:][:2])


def records(file):
    """(ticket, index of its body) of each copy."""
    return ((record.ticket, record.body) for record in whole_records(file))


def place_of_body(index):
    group, body = divmod(index, 64)
    return BODIES + group * GROUP_BYTES + body * BODY_BYTES


def extents(path):
    """By ticket, the latest version of each page, if any has been written. A rescue may lie beside a host's copy."""
    found = {}
    with contextlib.suppress(FileNotFoundError), open(path, "rb") as file:
        for ticket, body in records(file):
            labels = os.pread(file.fileno(), 1024 * LABEL_BYTES, place_of_body(body))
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


def overwrite(path, offsets, size=8):
    """Returns the rubbish that it wrote at each offset."""
    dice = random.Random(1)
    rubbish = {offset: dice.randbytes(size) for offset in offsets}
    with open(path, "r+b") as file:
        for offset, written in rubbish.items():
            os.pwrite(file.fileno(), written, offset)
    return rubbish


def slots(path, every):
    """(label offset, page offset) of the pages that the first 64 bodies hold for copies, one in `every`."""
    with open(path, "rb") as file:
        places = [(body + page * LABEL_BYTES, body + 1024 * LABEL_BYTES + page * PAGE)
                  for body in sorted({place_of_body(index) for _, index in records(file) if index < 64})
                  for page in range(0, 1024, every)]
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


def resalt_pages(path):
    """Gives every page the checksum that its place and its record call for."""
    xxh3 = ctypes.CDLL("libxxhash.so.0").XXH3_64bits_withSeed
    xxh3.argtypes, xxh3.restype = (ctypes.c_char_p, ctypes.c_size_t, ctypes.c_uint64), ctypes.c_uint64
    with open(path, "r+b") as file:
        salts = {record.body: record.salt for record in whole_records(file)}
        for label, page in slots(path, 1):
            version, seal = struct.unpack("Q16s8x", os.pread(file.fileno(), LABEL_BYTES, label))
            sealed = os.pread(file.fileno(), PAGE, page) + seal
            checksum = xxh3(struct.pack("Q", xxh3(sealed, len(sealed), 0)), 8, version)
            body, within = divmod(label - BODIES, BODY_BYTES)
            placed = (checksum + within // LABEL_BYTES + salts[body]) % 2**64
            os.pwrite(file.fileno(), struct.pack("Q16sQ", version, seal, placed), label)


def forge_pages(path, but=()):
    overwrite(path, [page for label, page in slots(path, 1) if (label, page) not in but])
    resalt_pages(path)


DAMAGE = {
    "pages": tear_pages,
    "swapped": swap_pages,
    "versions": lambda path: overwrite(path, [label for label, _ in slots(path, 7)]),
    "records": lambda path: overwrite(path, range(COPY_RECORDS, BODIES, 256)),
    "owners": lambda path: overwrite(path, [OWNERS], PAGE),
    "header": lambda path: overwrite(path, [16]),
    "cut short": lambda path: os.truncate(path, BODIES + BODY_BYTES * 3 // 2),
}
