"""The half of layouts.py that runs inside gdb. Prints the layouts of the names that match WANTED."""

import json
import re
import zlib

import gdb

layouts = {}


def short(name):
    return name.replace("farfence::", "").replace("(anonymous namespace)::", "")


def shape_of(kind):
    """As much of a member's type as decides what its bytes mean. Enters any struct or enum into `layouts`."""
    kind = kind.strip_typedefs().unqualified()
    name = short(kind.name or "")
    if kind.code == gdb.TYPE_CODE_ARRAY or name.startswith("std::array<"):
        item = kind.target() if kind.code == gdb.TYPE_CODE_ARRAY else kind.template_argument(0)
        return f"{shape_of(item)}[{kind.sizeof // item.sizeof} of {item.sizeof} bytes]"
    if name.startswith("std::atomic<"):
        return shape_of(kind.template_argument(0))
    if name.startswith("std::") or kind.code not in (gdb.TYPE_CODE_STRUCT, gdb.TYPE_CODE_ENUM):
        return f"{kind.sizeof} bytes"
    if kind.code == gdb.TYPE_CODE_ENUM:
        layouts[name] = {"size": kind.sizeof,
                         "values": {value.name.split("::")[-1]: value.enumval for value in kind.fields()}}
    else:
        members = [field for field in kind.fields() if hasattr(field, "bitpos")]  # Static ones have none.
        layouts[name] = {"size": kind.sizeof, "members": {field.name: place_of(field) for field in members}}
    return name


def place_of(field):
    if field.bitsize:
        return [field.bitpos // 8, -(-field.bitsize // 8), f"{field.bitsize} bits from bit {field.bitpos % 8}"]
    return [field.bitpos // 8, field.type.sizeof, shape_of(field.type)]


def wanted(listing):
    lines = gdb.execute(f"info {listing} farfence::", to_string=True)
    names = re.findall(r"(farfence::(?:\(anonymous namespace\)|[\w:])+);$", lines, re.MULTILINE)
    return [name for name in names if re.fullmatch(WANTED, short(name))]  # noqa: F821


gdb.execute("set language c++")
for type_name in wanted("types"):
    shape_of(gdb.lookup_type(type_name))
for constant in wanted("variables"):
    value = gdb.parse_and_eval(f"'{constant}'")
    if value.type.strip_typedefs().code == gdb.TYPE_CODE_INT:
        layouts[short(constant)] = int(value)
formats, layouts = layouts, {}
for type_name in "farfence::client::ProcessState", "farfence::client::Attachment":
    shape_of(gdb.lookup_type(type_name))
# A format may grow inside the attachment as it may anywhere, and the member that holds it has its size.
layouts = {name: layout for name, layout in layouts.items() if name not in formats}
symbols = gdb.execute("info variables farfence_process_", to_string=True)
print(json.dumps({**formats, "attachment": zlib.crc32(json.dumps(layouts, sort_keys=True).encode()),
                  "attachment's suffix": int(re.search(r"::farfence_process_(\d+)", symbols)[1])}))
