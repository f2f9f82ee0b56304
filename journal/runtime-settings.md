# Which settings of the Go runtime stay

We compared the runtime's settings one at a time, and kept three: huge pages, a heap ballast, and a share of the cores
for each node. We removed the touching of memory, our own timing of collections, `heap.Borrow` and the scheduling
priorities, which [runtime.md](runtime.md), [cold.md](cold.md) and [slack.md](slack.md) had added. This decision still
holds, except that [tail.md](tail.md) brings back a small form of the touching.

## The problem

Several mechanisms had been added for one virtual machine, whose host takes back free memory. We had never compared them
one at a time on a machine whose memory is not taken back. With all of them, the nodes held 7.6 GiB under load and 2 GB
when idle.

**The rule** for this comparison was that a mechanism stays only if it gains more than the runs vary.

## The heap

Commit `b0628c5` puts each setting behind a variable, and has the script for these runs. Each cell has three runs of
steady.json, shortened to 24 s, on a 32-core machine with AVX2 whose host does not take memory back. Each row changes
only what it names.

| setting | p50, ms | p99, ms | the nodes' cores | their MiB |
| --- | --- | --- | --- | --- |
| As it was: our own timing of collections, huge pages, pages touched ahead | 5.9, 6.7, 5.7 | 13.0, 14.2, 11.0 | 10.9, 10.8, 10.4 | 7,640 |
| Without the touching | 5.7, 5.3, 6.4 | 11.0, 10.4, 12.8 | 10.4, 10.6, 10.8 | 6,050 |
| Only a `GOGC` for each role | 6.4, 5.7, 5.9 | 13.0, 11.9, 12.0 | 10.6, 10.4, 10.6 | 3,720 |
| Only a ballast, with `GOGC` at 25 | 6.1, 6.1, 6.1 | 11.9, 12.4, 12.0 | 10.4, 10.4, 10.4 | 4,230 to 4,410 |
| **A ballast and huge pages** | 5.4, 5.4, 5.5 | 10.1, 10.3, 10.3 | 10.1, 10.1, 10.0 | 4,400 to 5,370 |
| `GOMEMLIMIT` and huge pages | 5.5, 5.7, 6.1 | 10.5, 11.1, 13.3 | 10.2, 10.3, 10.4 | 4,930 |
| Without `heap.Borrow` in the load generator, its last user | 5.7, 5.7, 13.6 | 11.1, 11.8, 37.9 | | |
| The same, and the generator with a plain `GOGC` of 300 | 5.6, 5.5, 8.5 | 12.7, 15.3, 24.9 | | |

In the run with a p99 of 37.9 ms, the host withheld 10.5 cores.

- **We removed the touching, our own timing of collections and `heap.Borrow`.** None of them gained anything here.
- **Huge pages stay.** By themselves they take 0.6 ms off the median and 1.8 ms off the p99, and save 0.3 cores. The
  book's benchmark is 42% slower without them.
- **A ballast replaces our own timing of collections.** A ballast is a block of memory that is allocated and never used.
  It is no faster than a `GOGC` percentage or `GOMEMLIMIT`, but it needs no guess at the size of the live heap. The live
  heap grows without bound as accounts are added, so a fixed limit would one day make a node collect without pause. And
  a gateway's percentage of 800 would multiply whatever a flood makes the gateway hold.
- **The load generator keeps its large allowance for garbage**, and touches that memory before the run starts. With a
  plain `GOGC`, the generator's own collections raised the p99.9 to between 28 and 40 ms, which would be counted against
  the nodes. The allowance now depends on the rate of requests.

We then reduced the nodes' allowances for garbage by a quarter to a third, to stay under 5 GiB. The next table shows the
result.

## The scheduler

These runs were on the same kind of machine, with the new settings for the heap. The runs of steady.json took 24 s, and
those of double.json 19 s.

| setting | steady.json p50, ms | p99 | double.json p50 | p99 |
| --- | --- | --- | --- | --- |
| A share of the cores, and low priority for background roles | 6.4, 5.0, 4.9 | 22.5, 9.9, 9.7 | 14.3, 11.1, 14.8 | 52, 24, 37 |
| Low priority only | 5.4, 5.3, 5.0 | 11.1, 10.3, 10.3 | 13.2, 11.3, 23.4 | 33, 25, 58 |
| **A share of the cores only** | 5.7, 5.3, 4.9 | 11.0, 10.7, 9.8 | 14.8, 14.4, 13.4 | 31, 38, 29 |
| Neither | 6.1, 6.2, 5.5 | 12.0, 12.4, 12.3 | 18.6, 17.9, 14.7 | 39, 43, 29 |

Either setting alone gains about 1.7 ms at the p99, and the two together gain no more. So only one of them stays. **We
kept the share of the cores** (`GOMAXPROCS`), which has no effect on a host with one node. We removed niceness and
`SCHED_BATCH`, because they surprise an operator.

Two more trials gained nothing that the runs could show. A timer slack of 1 µs had a p99 of 11.0, 11.9 and 10.2 ms. Poll
rounds 400 µs apart, with entries 900 µs apart, had 14.6, 12.8 and 10.8 ms.

**A wrong guess.** The first comparison took away one scheduler setting at a time. It found no loss for either, and we
nearly removed both.

[The final figures](runs/speed-figures.md) include the restarts, and show what the removal costs on a host that takes
back memory. A log still populates its page cache ahead of its writes until it first reuses a file (`cacheAhead`), and
we did not compare that by itself.

[Striped connections](braids.md) were compared on separate machines, and they stay.
