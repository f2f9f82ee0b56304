# The soak, and a machine that slows down

**Problem.** steady.json held 15 ms, but soak.json lost it after five or six minutes, twice, in stretches of some seconds.

**A wrong guess.** The stretches were about as long as it takes to free a pruned log, so we [stopped freeing](reuse.md). The next soak, at `1d26c9f`, was
good for 380 s and then as bad as before: p99 27.4 ms, 66 in the worst 10 s, and 1,295 of 1,800 seconds under 15 ms. Stolen time was not the cause either: it was 0.09 cores on average.

**What we saw**, from the kernel's counters, each second.

- The change was sudden. It came with 35 GiB in the page cache, beside about 17 that the processes held.
- From then on the same work took a fifth more CPU, and nearly twice as much for 3 s in every 14. Checkpoints came every 21 s, and the disk was no busier.
- **With all nodes stopped**, a loop that touches each page of a gibibyte took 7 ms, and 20 to 39 for some seconds in every 14.
- That went on after we had freed the cache. Ten minutes later it had stopped, and the loop took a steady 5 ms.

So the pattern is not ours. We infer that the virtual machine's host begins to scan its memory once it holds some 50 GiB, page cache included. We cannot see the host.

**The test.** The same soak at `596e817`, on seed 2, beside a script that told Linux to drop all but the newest three segments of the chains', settlement's and the
oracles' records, and of the bench's history (`posix_fadvise` with `POSIX_FADV_DONTNEED`). The cache stayed near 17 GiB, where it had grown to 56.

The slowdown never came: p99 9.5 ms, **12.9 in the worst 10 s**, and 1,756 seconds under 15 ms. That is one run, and the host may simply have been kinder.
The tail still crept up in the last ten minutes, so there is little slack.

**Not built.** The nodes could drop those pages themselves. It would cost every restart a scan of up to 2.5 GB from the device, also on a machine with memory to spare,
unless old segments were checked lazily. A limit on the page cache, such as systemd's `MemoryHigh=`, should do the same from outside; we have not tried it.
