# 0.6.0 on separate machines

## The question

With several hosts to each donor, and one scan of 100 GiB of real pages, do services keep their hits and their tail through a donor's death, a restart of every node in turn, and two deaths together?
And are the programs that two deaths take just those that `at-risk` foretold?

One machine cannot answer that. The scan's two copies need 200 GiB, and ours has 125. Its nodes also share their cores, and a killed process is no dead machine, since its kernel goes on answering.

## The size

A borrowed machine has at most eight cores and 32 GiB, of which a donor can lend about 29. The scan and the other programs take about 270 GiB, which must still fit, with the room kept for repair, after two deaths.
That makes thirteen donors. Three hosts to each make 39: one of eight cores for the scan, and the rest of two.

Before that, the scripts ran on one machine, and then on a small fleet, to learn what the tunnels between the machines carry. That fleet has ten donors, since hosts keep processes in groups only with more than eight.
