# What the dashboard costs

**Problem.** Operators want rates and blocks over time, from a page that the gateways serve. Gateways are on the way of
every receipt, and anyone can reach them.

| design | when nobody looks | for each viewer | history |
| --- | --- | --- | --- |
| the gateway samples all the time | a survey a second, at every gateway | nothing | from before the page opened |
| the browser asks every node | nothing | a survey a second; and it must reach private ports | since the page opened |
| **the gateway surveys when asked, and shares the result** | nothing | a cached answer | since the page opened |

**Choice: the third,** the only one that we built. Long history is Prometheus' job. `keelhaul status` runs the same
survey, so the two cannot disagree on what is a problem.

A survey reads `/status` of the 16 nodes and `/metrics` of the gateways. On a node's loop it walks a few blocks and no
promises, so it does not grow with the load. The new gauges are read in one visit to the loop for each scrape; between
scrapes, they cost a sequencer one comparison for each entry.

**Measured** with 300 surveys of an idle network, three times, on a machine that was busy with other work: 15 to 17 ms
of CPU for each survey in the asker, and 16 to 21 ms in all nodes together. So open pages cost about 0.04 cores for each
gateway that serves any. The page kept up at 40,000 requests a second, through a failover and a lag, but its effect on
the p99 there has not been measured.

**The buttons** kill processes, so they need all of: a testing genesis, a `keelhaul up` that owns the network, a
loopback peer, a loopback `Host`, and the page's own origin. Without the last two, any site could press them.
