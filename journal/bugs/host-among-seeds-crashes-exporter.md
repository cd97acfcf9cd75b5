# A host among the seeds broke every command

**Found** by a model, testing 0.4.0. With a host's address in `seeds`, `status` failed on a missing JSON key, and the exporter aborted.

**Cause.** Every seed was taken for a donor, and a host answers `status` too. The exception left the exporter on its web server's thread.

**Fix.** Each node says its `role`. One of the wrong role counts as silent, with that cause. An exception in a scrape is logged and gives an empty scrape,
which `FarfenceUnwatched` reports. It costs nothing.

**Test.** `test_a_host_among_the_seeds_is_not_taken_for_a_donor` in `tests/system/test_exporter.py`. No test provokes the exception any more.
