# `ok-to-stop` and `at-risk` overlooked a host that joined beyond a split

**Found by** a model that tested the operator's tools, in 0.7.0.

**How it showed.** A host first started on the far side of a split that left two failure domains on each side. On the near side, both commands gave up its two donors, in 7 of 7 runs. Switching those off lost all its pages.

**Cause.** Two answering domains passed for proof that every host is known. But the silent donors spanned two domains too, and so could serve a host alone.

**Fix.** While silent donors may span two domains, neither command says yes about one of them. Hosts now name the domain of a donor that is down, and one that none names counts as a domain of its own.
A donor that answers lists every host that has copies on it, so `ok-to-stop` answers for those as before.
Our first fix did the same for `at-risk`. A model then named whole domains, whose silent donors the command could not tell, and lost the pages again. `at-risk` counts every silent donor as lost, so it now always asks.

It also left `forget` alone, so as not to teach operators to pass `--force`. A model forgot one far donor, which lifted the guard for the other, and lost about 7,500 of 8,192 pages with no `--force`. `forget` now asks too.
Status still sums only the hosts that it knows, beside `DONOR_DOWN`.

**Cost.** With dead donors in two domains, `at-risk` says no, and so does `ok-to-stop` about either, until one is forgotten. That takes `--force`.

**Tests.** The first two of `tests/faults/reports/test_splits.py`.
