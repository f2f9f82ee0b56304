# Legs through the members

**Decided:** a chain's node whose block is a second overdue fetches its legs through a member of settlement, or through its twin. The
sequencer signs them. This holds.

## The problem

Sequencers that reached settlement and not a chain, for the whole grace period, left a record in which that chain had missed its legs. Its
surety paid ([bug 1508](bugs/1508-surety-pays-for-the-operators-losses.md)). A chain with a standby broke promises in a like split
([bug 1576](bugs/1576-split-chain-breaks-promises.md)), and waited for legs that could not come ([bug 379](bugs/379-seal-two-seconds-late.md)).
With [receipts at the commit](receipt-at-the-commit.md), clients hold the receipts of those promises.

[who-pays-for-a-miss.md](who-pays-for-a-miss.md) shows that no rule can tell such a miss from a leg that its chain has ignored. So the miss must not happen.

## Options

None but the last was built.

| option | verdict |
| --- | --- |
| The sequencers push unacknowledged legs into the record. | It needs new rules and formats, and puts transactions in front of their blocks. |
| The sequencers push them to the members, which keep them. | Members need a store with a bound, and the sequencers must guess which chain needs it. |
| A member tunnels the TLS connection. | Nothing is signed anew, and the chain would stay open. But every link needs to find out that it is dead, and when to go back. |
| **The chain asks, and the relay asks every sequencer at once.** | Nobody keeps anything, and nothing runs while blocks are on time. |

## How

- The sequencer signs its answer with the key of its certificate, together with the question and its random number. The chain believes only
  a sequencer's signature. So a hostile relay can withhold legs, and the chain asks the next, at most 3 s later.
- A member can read only the legs of blocks that are due. Since [bug 4016](bugs/4016-surety-pays-for-undelivered-legs.md), a chain asks at the start of a cut, and gets all its legs encrypted.
- The answer says which blocks are closed. So the chain goes on sealing, about a second late, and its payouts go on.
- The way back is not relayed. The chain gets no new promise, and a client that waits for the delivery hears of it once the block is final.

In the simulation of whole nodes, a chain is cut from the sequencers for the grace period and ten blocks more, with and without a standby, and no
promise breaks. The same holds on real processes. Both tests fail without the relay.

## What it does not cure

- Sequencers that withhold a leg from the relays too. The surety's payer still trusts the operator for that.

## What went wrong

The first version asked only if the chain's cursor had stood still for a second. A chain with short slots that has begun to seal expired
blocks moves its cursor with no leg, and would never have asked. It now counts legs. The test fault `lag` delays only messages, so it had to delay
this transfer too, or no test could have made a leg miss.
