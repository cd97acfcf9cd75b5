"""What a loss means for a child, and what its verdict and a host's pages owe to an operator's word."""

import signal
import sys

from local_cluster import BUILD, ROOT, farfence, flags, wait_until
from losses import give_up_unknown_donors
from record import PATIENCE
from runs import ask, next_line
from repair.test_rescue import count_copies
from repair.test_proof_of_loss import await_waiting_for

# For each line, has a child read every page, and prints how it ended. Before that it may have the kernel read them.
FORKER = """
import contextlib, farfence, os, sys
memory = farfence.zeros(64 << 20, "u1")
memory[:] = 1
sink = os.memfd_create("sink")
print("ready", flush=True)
for line in sys.stdin:
    if line == "touch\\n":
        for page in range(0, len(memory), 4096):
            with contextlib.suppress(OSError):
                os.pwrite(sink, memory[page:page + 1], 0)
    child = os.fork()
    if child == 0:
        os._exit(int(memory.min()))
    print(os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]), flush=True)
"""


def start_forker(rig):
    env = {**rig.env(), "PYTHONPATH": ROOT / "python", "FARFENCE_LIBRARY": BUILD / "lib/libfarfence.so"}
    program = rig.start([sys.executable, "-c", FORKER], limit="8M", heap="local", env=env)
    assert next_line(program) == "ready"
    return program


def test_a_child_inherits_a_lost_page_whether_or_not_its_parent_has_touched_it(make_rig):
    rig = make_rig(donors=2)
    program = start_forker(rig)
    assert ask(program, "fork") == "1"
    rig.restart(*rig.donors, empty=True)
    give_up_unknown_donors(rig)
    rig.await_problem("PAGES_LOST")
    assert ask(program, "fork") == ask(program, "touch") == str(-signal.SIGBUS)


def test_a_verdict_waits_for_an_address_that_a_donor_has_left_only_until_it_is_forgotten(make_rig):
    rig = make_rig(donors=2)
    old = rig.address(rig.add_donor())
    rig.await_health()
    rig.kill("donor2")
    rig.configure("donor2", listen="127.0.1.9:7400")
    rig.start_node("donor2")
    rig.restart("host0", empty=True)
    rig.wait_for(lambda status: len(rig.entry(status, "host0").get("donors", [])) == 3)
    start_forker(rig)
    rig.restart(*rig.donors, empty=True)
    await_waiting_for(rig, "donor2")
    rig.cli("forget", old, "--force")
    give_up_unknown_donors(rig)
    rig.await_problem("PAGES_LOST")


def test_the_key_that_every_node_has_frees_no_hosts_pages(make_rig):
    rig = make_rig(donors=2)
    rig.recorder()
    rig.kill("host0")
    rig.restart(*rig.donors)
    wait_until(lambda: all(rig.node(donor).get("hosts") for donor in rig.donors), PATIENCE)
    donors_own = flags(config="/dev/null", key_file=rig.dir / "key", seeds=rig.address("donor0"))
    (rig.dir / "operator.key").unlink()
    farfence("keygen", "--operator", rig.dir / "unlisted.key")
    for key in ("operator.key", "key", "unlisted.key"):
        refusal = farfence("forget", *donors_own, f"--operator-key={rig.dir / key}", "host0", "--force", check=False)
        assert refusal.returncode == 1 and "operator's key" in refusal.stderr
    assert count_copies(rig), "another node's key has freed a living program's pages"
