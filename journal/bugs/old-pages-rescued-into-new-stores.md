# An earlier release's pages were rescued into stores that it refuses

**Found** by a model, testing the upgrade. A program of 0.4.0 was missed, and two of four upgraded donors were rebooted in turn. Back on 0.4.0, both refused their stores, which had the only copies of some of its pages.

**Cause.** An empty store has format 2, and took any host's rescues. Donors counted those as copies.

**Fix.** A donor whose store keeps format 1 for a host says so in its surveys and offers. A store of format 2 has no room for that host.

**Rejected.** Refusing every host that names no home. One whose owner's record is damaged names none either, and must still be rescued.

**Cost.** Such pages are rescued only among the stores that still have format 1. With one of those left they stay single.

**Test.** `AnEarlierReleasesPagesGoOnlyToStoresThatItCanRead` in `src/donor/rescue_test.cpp`.
