"""The recipes in docs/deploy.md. As a program, it runs a command under one of their seccomp filters:

    manual.py unit|container COMMAND...

It builds the filter as systemd and container runtimes do: from the installed lists, with the installed libseccomp.
"""

import ctypes
import json
import os
import re
import subprocess
import sys

from local_cluster import ROOT

ALLOW, ERRNO, KILL = 0x7FFF0000, 0x50000, 0x80000000
COMPARISONS = [f"SCMP_CMP_{name}" for name in "NE LT LE EQ GE GT MASKED_EQ".split()]


class Comparison(ctypes.Structure):
    _fields_ = [("index", ctypes.c_uint), ("op", ctypes.c_int), ("value", ctypes.c_uint64), ("mask", ctypes.c_uint64)]


def recipe(heading, language):
    section = (ROOT / "docs/deploy.md").read_text().partition(f"# {heading}\n")[2]
    return re.search(f"```{language}\n(.*?)```", section, re.DOTALL)[1]


def calls_in(word):
    if not word.startswith("@"):
        return [word]
    listing = subprocess.check_output(["systemd-analyze", "syscall-filter", word], text=True)
    return [call for inner in re.findall(r"^ +([@\w-]+)$", listing, re.MULTILINE) for call in calls_in(inner)]


def unit_filter():
    words = re.search("SystemCallFilter=(.*)", recipe("Run a service under systemd", "ini"))[1].split()
    return KILL, [(call, ALLOW, []) for word in ["@default", *words] for call in calls_in(word)]


def container_filter():
    """For a container without capabilities."""
    amend = recipe("Run a program in a container", "sh").partition("> seccomp.json")[0]
    profile = json.loads(subprocess.check_output(["sh", "-c", amend]))
    rules = []
    for rule in profile["syscalls"]:
        only = rule.get("includes") or {}
        if only.get("caps") or "amd64" not in only.get("arches", ["amd64"]):
            continue
        action = ALLOW if rule["action"] == "SCMP_ACT_ALLOW" else ERRNO | rule["errnoRet"]
        tests = [Comparison(test["index"], COMPARISONS.index(test["op"]) + 1, test["value"], test["valueTwo"])
                 for test in rule.get("args") or []]
        rules += [(call, action, tests) for call in rule["names"]]
    return ERRNO | profile["defaultErrnoRet"], rules


def install(otherwise, rules):
    """Like them, it skips the calls that libseccomp does not know."""
    library = ctypes.CDLL("libseccomp.so.2")
    library.seccomp_init.restype = ctypes.c_void_p
    context = ctypes.c_void_p(library.seccomp_init(otherwise))
    for call, action, tests in rules:
        number = library.seccomp_syscall_resolve_name(call.encode())
        if number >= 0:
            library.seccomp_rule_add_array(context, action, number, len(tests), (Comparison * len(tests))(*tests))
    assert library.seccomp_load(context) == 0


if __name__ == "__main__":
    install(*{"unit": unit_filter, "container": container_filter}[sys.argv[1]]())
    os.execvp(sys.argv[2], sys.argv[2:])
