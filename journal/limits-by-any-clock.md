# A request's limits hold by every clock, and across an override

Decided for release 6, and still so. Any clock can keep a request from being admitted, and only the book's own time makes that
final. After an override, only a first block dates a request. `maxBlocksAhead` keeps its allowance of 1 s.

## Expiry (bug 2161)

The book's time was the leader's, held between two seals of the chains. So a slow leader admitted a request up to a slot late,
and one that was an hour ahead was not believed at all. The mistake was to look for the right clock. A refusal that may pass
needs no right clock, and only the final one does.

| option | verdict |
| --- | --- |
| Read the chains' clocks from the block windows, with no new field. | A window gives the time only to within a slot, and a cut-off of up to 4 s. Not built. |
| The gateway lowers `expiresAtMs` by its lead. | That changes a bound bundle's hash, and `expired` would speak of another limit. Not built. |
| The gateway checks its clock once, before it forwards. | A request can then wait for 8.5 s in the book, or 5 s in a failover. Not built. |
| The gateway alone stamps the lead of all clocks. | The stamp is relative to one leader, and the next may be the slow one. Not built. |
| **The entry names the chains that are ahead of the leader, and the request its gateway's lead.** | Chosen. |

Both are left out up to 20 ms, so a network whose clocks agree writes the same bytes as before. A chain's lead counts only for
requests with a leg there, so a lying chain harms no other (G26). The gateway's lead includes a heartbeat's way to it, so a
distant gateway refuses a little early. A slow commit is placed anew once any of these clocks passes an expiry.

What remains has no cure: if all of them are slow, every node gets the same inputs as at an earlier time.

## `expired` after an override (bug 1902)

`expired` says that no copy was ever admitted, and an override may have lost one. Release 5 guessed that a request is first sent
at most a grace period before its limits end. That was false for a distant expiry, and made new requests `pruned` for 30 s.

Nothing in a request says when it was first sent, but `min` says where it could have landed. The override closes every block
that the lost log could have promised. So a `min` beyond those, on any one chain, proves that the lost log has not admitted it.
The book already stores those blocks, and the outcome already had a field for the doubt. The same proof lets the book vouch for
`expired` without an oracle again (bug 2125).

The cost is that a request without a `min` gets `pruned` with `limitsPassed` for good on such a network. The simulation's judge lost its
window of time, and now takes every `expired` as final, also across an override.

## A repeat after an override (G6)

The new log has no trace of a lost request, so its repeat is the same bytes as a first attempt. To refuse it is to refuse every
wallet's transaction. So it may get a second promise, if all its legs missed. A `max` within the lost log's reach prevents that.

## The allowance of `maxBlocksAhead` (bug 1333)

The plan was to drop the second that a request gets for its way into the book, at the cost of "true refusals". We had not counted
them. A quarter of the bench's requests accept only the next block. Each run is on three cores of a busy host.

| allowance | refused of 44,919, at 1,500 a second with no fault | `TestARollingRestartRefusesAndBreaksNothing` |
| --- | --- | --- |
| none | 21 | failed in 3 runs of 6 |
| 50 ms | 0; an earlier trial had 26 of 3,600 on a busier host | not run |
| 300 ms | 0 | passed in 5 runs of 5 |
| 1 s, as before | not run | |

A request that arrives just before a cut-off must be either refused or counted from the next block. G30 to G32 promise that
nothing is refused, so an allowance stays. Whoever prefers the refusal names `max`, as both clients do. To try no allowance, set
`TransitAllowance` to 0.

We first chose 300 ms, the delay at which a chain is refused anyway. That overlooked failovers: a request that is on its way when
the leader dies waits for the next one. On busy cores `TestGatewaysComeAndGoAndNothingIsRefused` then failed in 10 runs of 11, with
up to 29 refusals, and release 5 in 4 of 13, with one or two. On quiet cores it passed three times with either value. One pair of
runs on overloaded cores, which differed only in the allowance, had 47 refusals with 300 ms and 10 with 1 s. That is thin
evidence for the cause, but it all points one way, so the second is back.

## Holding the cut-off for the gateways

One design is exact and refuses nothing: the leader closes a block only once every gateway has sent what arrived before the cut-off.
[A patch](holding-the-cut-off.patch) builds it, with the script that measured it. Each gateway answers a heartbeat with the arrival of its oldest
unanswered request that names `maxBlocksAhead`, and the leader puts all cut-offs off by the oldest such time, up to 1 s.

On a real network on three cores, one gateway got about 180 requests for the next block only, 250 to 50 ms before six cut-offs. A pause lasted 1.5 s,
and began among them. Each column is one run, and no request was refused in either.

| fault | in a later block: today | with the patch | block shown after its time: today | with the patch |
| --- | --- | --- | --- | --- |
| none | 0 of 181 | 0 of 175 | 29 to 75 ms | 29 to 62 ms |
| the leader is paused | 9 of 181 | 0 of 172 | 49 to 84 ms | 40 to 92 ms |
| the other gateway is paused | 0 of 181 | 0 of 181 | 40 to 81 ms | **716 to 769 ms** |

It works, and is not applied. The leader cannot tell a silent gateway that holds a request from one that holds none, so the fault of one gateway,
which today harms only its own clients, delays every user's blocks. A hold within the cut-off margin would delay none, but is an allowance of
under 300 ms with a refusal after it, which failed above. The patch also promises into blocks that are due, and was not tried in the simulation,
with wrong clocks, with gateways of release 6, or on an EVM chain.
