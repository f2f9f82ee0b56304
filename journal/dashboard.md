# What the dashboard costs

A gateway collects the dashboard's data only when a browser asks for it, and shares the result among all viewers. The
dashboard therefore costs nothing while nobody looks, and about 0.04 cores otherwise. This decision still holds.

## The problem

Operators want to see rates and blocks over time, on a page that the gateways serve. But gateways are on the hot path of
every receipt, and anyone can reach them.

## The options

A *poll* is one round of reading every node's status.

| design | when nobody looks | for each viewer | history |
| --- | --- | --- | --- |
| the gateway samples all the time | a poll a second, at every gateway | nothing | from before the page opened |
| the browser asks every node | nothing | a poll a second; and it must reach private ports | since the page opened |
| **the gateway polls when asked, and shares the result** | nothing | a cached answer | since the page opened |

**We chose the third design,** which is the only one that we built. Keeping a long history is Prometheus' job.
`keelhaul status` runs the same poll, so that command and the dashboard cannot disagree on what is a problem.

A poll reads `/status` of the 16 nodes and `/metrics` of the gateways. On a node's event loop, the poll visits a few
blocks and no promises, so its cost does not grow with the load. The new gauges are read in one call on the event loop
for each scrape. Between scrapes, they cost a sequencer one comparison for each entry.

## Measurements

We ran 300 polls of an idle network, three times, on a machine that was busy with other work. Each poll took 15 to 17 ms
of CPU in the process that asked, and 16 to 21 ms in all nodes together. So open pages cost about 0.04 cores for each
gateway that serves any page. The page kept up at 40,000 requests a second, through a failover and a lagging chain, but
we have not measured its effect on the p99 at that load.

## The buttons

The dashboard's buttons kill processes, so they work only if all of these conditions hold: the genesis is one for
testing, a `keelhaul up` process owns the network, the peer is on loopback, the `Host` header names loopback, and the
request comes from the page's own origin. Without the last two conditions, any web site could press the buttons.
