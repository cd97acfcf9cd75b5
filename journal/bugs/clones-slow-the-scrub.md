# Forked workers slowed the scrub

**Found by** a model.

**How it showed.** With ten idle workers under `--commit touch`, damage to another program's page stayed unfound for several times the stated round.

**Cause.** Each copy's record had a turn, so a shared body was checked once for each clone.

**Fix.** Each body has one turn: see [the trapped scrub](new-copies-trap-the-scrub.md).

**Tests.** `HasOneTurnOfTheScrub` in `src/donor/store/store_test.cpp`.
