# Filters are values

## The problem

A filter lived in the memory of one node of its chain, which moved it on as it answered. So a lost answer skipped blocks
(424), a slow node's filter was denied by the other (1342), and a restart ended it. viem then makes the filter again, and
tells nobody of the events in between. Subscriptions had a second loop, with other mistakes (1344, 1397).

## The options

- **Keep filters only at the gateway.** They would no longer work behind a load balancer, or outlast a gateway's restart.
- **Put the filter into its ID.** Its place changes with each poll, and its ID cannot.
- **Have the gateway acknowledge each poll.** That cures 424 alone.

## The choice

A filter is its criteria and the next place, which is a block and the index of a log. Reading its changes changes nothing,
so either node can do it, any number of times. The gateway moves the filter on once it has room for the answer, and gives
both nodes a copy. Copies merge to the newest.
A subscription is such a filter, which only its socket holds.

At first a gateway went on from any copy that it found. The simulation then showed repeated blocks in 4 of 60 seeds, whose
reader picks a gateway for each poll. No gateway can tell after a restart whether another one had gone further. To end the
filter would make viem lose events. So one poll fails with `outcome_unknown`, after which viem and ethers poll on.

Two gateways that are polled at the same moment may both give a change. Preventing that needs an agreement between two
nodes of which one may be silent. With a node of release 4, the gateway relays polls as before.
