# Release 4 on separate machines

## The questions

One 32-core machine saturates near 80,000 requests a second, and keeps its page cache when a node is killed. So only
separate machines can answer these:

1. With the gateways' new budget, is all served again 2 s after a surge beyond the ceiling in which the leader dies
   ([bug 930](../bugs/930-refusals-outlast-a-surge.md))? Is 80% of the ceiling served during it?
2. Does a loss of power lose no receipt once the chains, members and sequencers have pruned and reuse their files? No
   earlier run of this design on separate machines lasted over 78 s.
