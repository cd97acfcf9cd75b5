# A bare `up` after `down` started another cluster

**Found** by a model, reading 0.4.0. After two donors of 256 MiB, a third of 64 MiB, `down` and `up`, all three had 64 MiB.

**Cause.** `down` kept only the options of the latest `up`, and dropped the nodes, which have their own.

**Fix.** The nodes stay in the record. A cluster is down when it has no runtime directory. It costs nothing, and the nodes now also keep their addresses.

**Test.** `test_a_bare_up_after_down_gives_each_node_its_own_options_again` in `tests/system/test_cluster_record.py`.
