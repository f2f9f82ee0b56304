# Every request of the clients names its blocks

**Decision:** the Go client, the SDK and `keelhaul send` give every request a `min` and a `max` block on each of its chains, the
same in all its copies. A `max` that the caller has left out closes about 16 s after the request is first sent. This holds.

## The problem

A request without options had no limit. A copy that a paused gateway held could be admitted at any later time (bugs 6 and 1589),
and an unknown outcome stayed unknown until another transaction used the nonce. Nothing dated a request either, so after an
override the sequencers could not tell a new one from one whose promise they had lost (1902). A default at the gateway would not
help, since each copy would get its own. [limits-by-any-clock.md](limits-by-any-clock.md) has the sequencers' side.

## The last block

Three clients each sent a bundle of a new account every 20 ms, to a local network on three cores. The table counts the requests
that ended in `expired`. All others got a receipt. Each row is one run.

| | requests of each client | the open block | three blocks from the call | **ten seconds, and then three blocks** |
| --- | --- | --- | --- | --- |
| calm, 20 s | 969 | 6 | 0 | 0 |
| the leader is killed | 580 | 4 | 0 | 0 |
| all sequencers pause for 3 s | 577 to 580 | 155 | 0 | 0 |
| all sequencers pause for 7 s | 572 to 575 | 347 | 169 | 0 |

Spelling out the gateway's default of three blocks looked natural, and survives a failover. But a call retries for ten seconds, and
a request that used to outlast such an outage would have been refused. So the last block is the one that is open when those ten
seconds end, and two more, or as many as 6 s hold. `maxBlocksAhead` is still not sent, so the book still chooses among the three
blocks that are next at the admission, at the same prices. The cost is that an unknown outcome is settled 6 s after the call gives
up. Whoever cannot wait [cancels](cancel-and-replace.md).

A limit of the caller's moves the default out to itself. Otherwise an expiry in an hour would have ended after 16 s.

## The first block

It is a block that was open when the client last read `keelhaul_slots`, and is never extrapolated. One that has not opened yet
would make the request wait. An earlier one costs only precision: `pruned` with `limitsPassed` in place of `expired`.

- While the gateway hears no leader, its open block is a guess, and the first block is 1.
- It is 1 too for signed transactions that come with an expiry or a last block. Another process may have sent them with those very
  limits before an override, and a fresh date would deny the promise that they got then.

## The clock

An exact `maxBlocksAhead` needs a reading after every cut-off, which is a round trip before the request. The default needs only
a second's precision, so a reading serves for a minute, unless the machine has slept. The first version failed a request if
`keelhaul_slots` failed. The tests of fees showed that to be a new refusal, since a payment used to go on without that method. Now
the client takes its own clock, plus the 30 s of error that a receipt's check allows.

## Bound bundles

A binding covers `blocks`, so the client can add none to transactions that are bound already. Those keep their signers' terms.
A bundle that the client signs is bound to its default blocks. Nobody can then get it admitted a day later, but nor can its
sender renew it with a new salt. `replace` signs it anew. We considered a second range that the binding does not cover. It needs a
new format in the log, and leaves a leaked bundle valid for ever, so it was not built.

The SDK's signer may be a device that asks a person. If a bundle expires after its signing took over 2 s, the SDK signs it once more,
and allows twice that time. Any other request gets its blocks after it is signed.

A repeat gets its earlier promise, which may be older than the repeat's own first block. So a receipt is checked only against
the bounds that the caller gave.

`promise/testdata/blocks.json` has the cases of both clients.
