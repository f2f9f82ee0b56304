# Release 6 on separate machines

## The questions

One 32-core machine is exhausted at 100,000 requests a second: the nodes take 19 cores and the load 5, and p99 is 532 ms.
It also keeps its page cache when a node is killed. So only separate machines can answer these:

1. Where is the ceiling now that [frames take one path](../one-path.md), and what sets it? How does p99 compare with the floor's?
2. Are memory, disk, verdicts and latency flat for an hour at 100,000 a second, with 30 million accounts?
3. What share of a surge of 300,000 a second is served when the leader dies in it?
4. Does a loss of power, of one zone and of all, lose no receipt now that receipts leave at the commit?
