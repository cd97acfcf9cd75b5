# An interrupted `up` killed donors that held pages

**Found** by a model, testing 0.4.0. Ctrl-C during `up --donors 6` on a running cluster stopped the new donors and struck them from the record.
A program had already put both copies of its pages there, and waited for ever. A bare `up` did not bring them back.

**Cause.** Any failure of `up` stopped all that it had started, as is right only for a cluster that never came up.

**Fix.** On a running cluster, the nodes that have started stay, and stay in the record. Only new nodes that did not start are taken out, since a bad option would
otherwise make every later `up` fail. Nodes are therefore added by missing name, and not by count.

**Cost.** A failing `up` waits up to 2 s more, to see which nodes answer and which end.

**Tests.** The first two in `tests/system/test_cluster_record.py`.
