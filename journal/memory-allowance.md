# Who gets the memory

**Problem.** A node had one allowance of 1,024 MiB, of which an address could take a quarter, and it refused whoever came
when that was gone. An independent audit filled it from five addresses with 14 MB of unfinished messages, or with idle
subscriptions. Every call but a small promise then failed, and the oracles stood still. Connections had the same flaw.
And a gateway was one address at the other nodes, so one user could spend its allowance there for all.

`TestHoardersShutNobodyOut` hoards in six ways, from five addresses of which one is the nodes' own. All six failed before.

**The cause** is "first come, first served" for something that can be held. A smaller share for each address, or a shorter
timeout, only changes how many addresses it takes.

**Options.**

| option | chosen | why |
| --- | --- | --- |
| A second pool for small calls | no | Slow small calls fill it. |
| 96 KiB that belong to each connection | yes | A small call shares nothing, and takes no shared lock. The limit on connections bounds the sum. |
| A full pool evicts from the address that has most | yes | One mechanism serves memory, connections and relayed calls. |
| Charge for values when they are parsed | yes | A comma booked 80 bytes that nobody used yet. |
| Charge an idle subscription nothing | no | Its 384 KiB also bound how many subscriptions poll the oracles. |
| Know the nodes by their addresses | no | On one machine, or behind NAT, a stranger has the same. |
| A shared secret for the nodes | no | It is one more file to ship, and a hostile chain could use it at settlement. |
| The nodes' HTTP over the peer ports | no | Oracles have none. |
| A pass, signed with the node's key for one receiver | yes | It needs no new file, and is checked once. |

Within an address, the largest holding goes first. One that is younger than a second counts in part, and never evicts
itself. So a large honest message gets past thousands of small holdings at its own address. Size times age, without that
second as a bound, was the first version. By arithmetic it would evict an honest subscription of an hour before a hoarder's 48 MiB of a second.

A plain HTTP port no longer limits how often an address dials. The limit let a stranger shut out its whole address, and a
connection without TLS costs about as much as a request.

**Measured** at one gateway with the load test's limits, on 32 shared cores, in one run. The hoarders are on five addresses,
and each comes back 200 ms after it is cut off. For 3 s an honest client asks in turn for `keelhaul_network`, `eth_chainId`,
a subscription and a call of 2 MiB, each on a new connection.

| hoarders | failed, at a fresh address | failed, at a hoarder's address | slowest, ms |
| --- | --- | --- | --- |
| 60 with 64 subscriptions each | 0 of 108 | 0 of 88 | 478 |
| 200 with 128 calls each to a paused chain | 0 of 52 | 0 of 52 | 268 |
| 150 with 4 MiB unfinished | 0 of 628 | 0 of 696 | 73 |
| 8,000 with 100 KiB unfinished | 0 of 444 | 32 of 360 | 125 |
| 12,000 idle WebSockets | 0 of 36 | 0 of 32 | 128 |

The gateway's resident memory reached 2.8 GiB. The 32 were evictions; which calls they hit was not recorded.

**What failed.** In the first such run, a call took 9 s beside the slow relayed calls, and then the gateway accepted no
connection for two minutes. Go's HTTP client goes on dialling when its call is cancelled, so each evicted call to the
paused chain kept a file descriptor. Now the dial ends with the call, and both symptoms are gone.

**Open.** A flood of resent wallet transactions can still get new ones from the *same* address refused, as in failure 33 of
[the last check](runs/final.md). That is shedding, which weighs by address. The public `address_rate` keeps one address far
below overload, but the probe was not run again.
