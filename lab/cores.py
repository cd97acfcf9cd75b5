#!/usr/bin/python3
"""cores.py PERF_DATA STAMPS: who had the core that a slow query, a poller or a donor's reader waited for."""
import subprocess, sys, re, bisect, collections as C
import numpy as np
r = np.load(sys.argv[2]); q = r[(r["kind"] == 6) & (r["v"][:, 11] // 10000 == (r["v"][:, 11] // 10000).max())]
lo, hi = q["t"].min(), q["t"].max()
out = subprocess.run(f"perf script -i {sys.argv[1]} --show-switch-events --ns -F comm,tid,cpu,time", shell=True, capture_output=True, text=True).stdout
services = set(q["v"][:, 2].tolist())
ons, ins, preempted, off = C.defaultdict(list), C.defaultdict(list), C.defaultdict(list), {}
names = {}; switches = C.Counter()
for m in re.finditer(r"^ *(.*?) +(\d+) \[(\d+)\] +(\d+)\.(\d+): \S+ (IN|OUT) +(preempt)?", out, re.M):
    t = int(m[4] + m[5])
    if not lo - 1e7 < t < hi: continue
    tid, cpu = int(m[2]), int(m[3]); name = names[tid] = "service" if tid in services else m[1]
    if m[6] == "IN":
        ons[cpu].append((t, name)); ins[tid].append((t, cpu)); switches[name] += 1
        if tid in off: preempted[tid].append((*off.pop(tid), t))
    elif m[7] and tid: off[tid] = (cpu, t)
def blame(tally, cpu, a, b):
    o = ons[cpu]; i = max(bisect.bisect(o, (a, "")) - 1, 0)
    while i + 1 < len(o) and o[i][0] < b: tally[o[i][1]] += min(o[i + 1][0], b) - max(o[i][0], a); i += 1
show = lambda tally, by: " ".join(f"{k} {v / by:.0f}" for k, v in tally.most_common(7))
slow = q[(q["v"][:, 1] > np.percentile(q["v"][:, 1], 98.5)) & (q["v"][:, 1] < np.percentile(q["v"][:, 1], 99.7))]
late, mid = C.Counter(), C.Counter()
for x in slow:
    a, tid = int(x["t"]), int(x["v"][2]); i = bisect.bisect(ins[tid], (a + int(x["v"][0]), 0)) - 1
    if i >= 0 and ins[tid][i][0] > a: blame(late, ins[tid][i][1], a, ins[tid][i][0])
    for cpu, s, e in preempted[tid]:
        if e > a and s < a + x["v"][1]: blame(mid, cpu, max(s, a), e)
print(f"slow queries, {slow['v'][:, 1].mean() / 1e3:.0f} us. woken behind:", show(late, len(slow) * 1e3), "| preempted by:", show(mid, len(slow) * 1e3))
for who in "service", "urgent", "donor-urgent":
    tally, n = C.Counter(), 0
    for tid, spans in preempted.items():
        if names[tid] == who:
            for s in spans: blame(tally, *s); n += 1
    print(f"{who} preempted {n * 1e9 / (hi - lo):.0f}/s, ms/s:", show(tally, (hi - lo) / 1e3))
print("switches/s:", show(switches, (hi - lo) / 1e9))
