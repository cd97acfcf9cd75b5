# 0.6.0 on separate machines

## The question

With several hosts to each donor, and one scan of 100 GiB of real pages, do services keep their hits and their tail through a donor's death, a restart of every node in turn, and two deaths together?
And are the programs that two deaths take just those that `at-risk` foretold?

One machine cannot answer that. The scan's two copies need 200 GiB, and ours has 125. Its nodes also share their cores, and a killed process is no dead machine, since its kernel goes on answering.

## The size

A borrowed machine has at most eight cores and 32 GiB, of which a donor can lend about 29. The scan and the other programs take about 270 GiB, which must still fit, with the room kept for repair, after two deaths.
That makes thirteen donors. Three hosts to each make 39: one of eight cores for the scan, and the rest of two.

Before that, the scripts ran on one machine, and then on a small fleet, to learn what the tunnels between the machines carry. That fleet has ten donors, since hosts keep processes in groups only with more than eight.

## The small fleet

Ten donors of four cores, four hosts of two and one of eight ran `c4413f16` for eight minutes, with a scan of 12 GiB and the same faults.
None of 44 million accesses was wrong, and nothing was refused. `at-risk` named 12 of the 240 programs, and 11 of those lost pages. The two deaths were 0.3 s apart, so the twelfth may have got a new copy in between.
The others' longest access was 0.14 s around the deaths, 0.04 s as donors restarted, and 0.59 s as their own host daemon did.

It left these leads, none of them traced:

- The dead donor's 9.4 GiB took 86 s to repair. Most was one group, which has one source and one target, so one tunnel carried it, at about 0.95 Gbit/s.
- The scan read from that same source, and sank from 170 to 50 MiB/s. After the source had been silent for 55 ms, the scan got 10 MiB/s for 9 s.
- The empty donor that replaced it got almost no copies for 44 s after it had taken its memory. Nodes were restarting for the first 26 of those.
- `status` took 0.1 s, but 1.6 s with one machine dead, and 3.1 s with two, of which one was a seed.
