# Who gets the memory

Each connection has a small amount of memory of its own, and when the shared pool is full, a node evicts from the
address that holds the most. Nodes identify themselves to each other's public ports with a signed node token. These
decisions still hold.

## The problem

A node had one memory allowance of 1,024 MiB for its clients, of which one address could take a quarter. When the
allowance was used up, the node refused whoever came next. An independent audit filled the allowance from five
addresses, with 14 MB of unfinished messages or with idle subscriptions. Every call except a small request for a promise
then failed, and the oracles stalled. The limit on connections had the same flaw. In addition, the other nodes saw a
gateway as one address, so one user could use up the gateway's allowance at those nodes for all users.

`TestHoardersShutNobodyOut` hoards resources in six ways, from five addresses, one of which is the nodes' own. All six
cases failed on the old code.

**The cause** is that a resource which can be held was given out first come, first served. A smaller share for each
address, or a shorter timeout, would only change how many addresses an attacker needs.

## The options

| option | chosen | why |
| --- | --- | --- |
| A second pool for small calls | no | Slow small calls fill it. |
| 96 KiB that belong to each connection | yes | A small call shares nothing, and takes no shared lock. The limit on connections bounds the sum. |
| A full pool evicts from the address that holds the most | yes | One mechanism serves memory, connections and relayed calls. |
| Charge for values when they are parsed | yes | Before, each comma was charged 80 bytes that were not in use yet. |
| Charge an idle subscription nothing | no | Its 384 KiB also bound how many subscriptions poll the oracles. |
| Know the nodes by their addresses | no | On one machine, or behind NAT, an unauthenticated client has the same address. |
| A shared secret for the nodes | no | It is one more file to ship, and a hostile chain could use it at settlement. |
| The nodes' HTTP over the peer ports | no | Oracles have none. |
| A node token, signed with the node's key for one receiver | yes | It needs no new file, and is checked once. |

Within an address, the largest holding is evicted first. A holding that is younger than a second counts only in part,
and never evicts itself. So a large honest message gets past thousands of small holdings at its own address. The first
version ranked holdings by size times age, without the cap of one second on the age. By our calculation, that version
would evict an honest subscription that is an hour old before a hoarder's 48 MiB that is a second old.

A plain HTTP port no longer limits how often an address may dial. That limit let one unauthenticated client shut out its
whole address, and a connection without TLS costs only about as much as a request.

## Measurements

We measured one gateway with the load test's limits, on 32 shared cores, in one run. The hoarders are on five addresses,
and each hoarder comes back 200 ms after it is cut off. For 3 s, an honest client repeatedly makes four calls, each on a
new connection: `keelhaul_network`, `eth_chainId`, a subscription and a call of 2 MiB.

| hoarders | failed, at a fresh address | failed, at a hoarder's address | slowest, ms |
| --- | --- | --- | --- |
| 60 with 64 subscriptions each | 0 of 108 | 0 of 88 | 478 |
| 200 with 128 calls each to a paused chain | 0 of 52 | 0 of 52 | 268 |
| 150 with 4 MiB unfinished | 0 of 628 | 0 of 696 | 73 |
| 8,000 with 100 KiB unfinished | 0 of 444 | 32 of 360 | 125 |
| 12,000 idle WebSockets | 0 of 36 | 0 of 32 | 128 |

The gateway's resident memory reached 2.8 GiB. The 32 failures were evictions, and we did not record which calls they
hit.

## What failed

In the first such run, a call took 9 s beside the slow relayed calls, and then the gateway accepted no connection for
two minutes. Go's HTTP client goes on dialling after its call is cancelled, so each evicted call to the paused chain
kept a file descriptor. Now the dial ends with the call, and both symptoms are gone.

## What is left open

A flood of resent wallet transactions can still get new transactions from the *same* address refused, as in failure 33
of [the last check of the first version](runs/final.md). The cause is load shedding, which weighs clients by address.
The `address_rate` for public networks keeps one address far below overload, but we did not run that probe again.
