# A restarted donor's seeks grew with the square of its store

**Found** by a model, testing 0.4.0. After the restart of a donor that held 4.7 GiB, one thread ran for over 40 s. A program's writes meanwhile fell to a fifth of their pace, and one took up to 0.42 s.

**Cause.** To map the pages that exist, the donor called `SEEK_HOLE` for every 4 MiB. Each call walked the rest of the stretch with the file locked, and freeing a body waits for that lock.

**Fix.** It asks `mincore` about 4 MiB at a time, and seeks only past holes. One `SEEK_HOLE` for each stretch would have been linear too, but would still lock the file for seconds at 100 GiB.
A page in swap counts as absent, and is mapped by its first read.

**Test.** `TmpfsMedium.MapsWhatExistsInShortStepsAndFillsNoHole` measures how far any seek walks, so it needs no clock.

**At four times the size,** with 18.75 GiB on each of two donors, the longest write took 13 ms before the restart and 11 ms after it, at 199 and 205 MiB/s. One run. Ten times would have needed 94 GiB of tmpfs.
