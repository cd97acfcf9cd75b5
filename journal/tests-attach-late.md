# Tests attach late, as users do

## The problem

The rigs gave every run `--attach at-once`. Models that tested 0.6.0 with its defaults found over a dozen bugs in small processes, which the system and fault tests could not have met.

## Finding the tests that would go hollow

With the default, about 25 system tests and 26 fault tests failed, nearly all since a shell stood for a paged program. The danger was in those that passed.
So for one run the preloaded library logged each start and each attaching, with the test's name and the bytes that had been mapped by then.

Dozens of passing tests had lost their subject. Some never attached. Others did, but had first mapped the small buffer that they were about, which was then local: one test of pages in a pipe passed with no far page in it.

## What we chose

The rigs pass no option. A test that needs a small program or a small first mapping paged says so, by `attach="at-once"` or by the mark `at_once`. The recorder keeps the default, so up to 9 MiB of its memory is local, and the rest is paged beside it.

To make every stand-in large would have changed those tests' sizes and timing. Three failures were true bugs of one kind: [a strict filter was not met at the start](bugs/late-attaching-is-unsafe.md).
