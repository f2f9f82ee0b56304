# A node with a twin seals only what it knows

[Both nodes of a chain seal](standbys.md), and the same legs gave the same block until blocks had payouts. Those come from
settlement, so a node that was cut off from it left them out ([bug 1102](bugs/1102-cut-off-twin-misses-a-payout.md)). No
client saw that block, so the simulation's judge did not either. It now counts the rebuild that follows.

## Payments

| option | verdict |
| --- | --- |
| Take the payments from the twin, or from the sequencers' Pings. | Not built. The node may be cut off from its twin too, and Pings would carry up to 256 payouts. |
| Seal only after a recent status. | Not built. After a stall of settlement, one node's recent status has a payout that is already due, and the other's does not. |
| **A status says up to when it has announced all payments.** | A payout is due 2 s after its settlement block, and those blocks' times rise. So each status decides every seal up to 2 s after its block. |

Of 12 seeds that cut a node off during a payout, 8 failed without that field. With it, none of 30 did.

A block still closes on time. Only its header waits, which a node that is cut off could not post anyway. The details:

- The legs are synced when the block closes. We first forgot that only seals had done so. In four seeds, a recovery after an
  outage of settlement then lost them, and receipts broke.
- If the sequencers have not heard from settlement either, a node seals after the grace period all the same. A successor takes only
  the sealed blocks of an EVM chain.
- With settlement blocks of over a second, every seal would wait. So the notice is then one block and a second.
- A slow clock at settlement's leader would halt the chain. So a node also seals once settlement has ended two more blocks, which
  delays it by at most four.
- A status lists 256 payouts, which fill four blocks. The fifth waits for a new list.
- A status counts only once the node has its list of chains, since the fee recipient and the gas limit are in the header too.

The blocks can still differ if a leader's clock is far off, if a payout is pending for longer than the grace period, or while a
member of release 3 leads. Settlement then keeps the first, and the other node rebuilds, having shown nothing.

## Splits

A node that reaches only settlement held back a block for 15 s, although the missing legs had 30. It now waits until five
settlement blocks are left of the earliest deadline that it knows, or of the grace period. It cannot wait to the end: the legs
that it does hold would then break as well. In exchange, a node whose twin and all sequencers are down seals up to 25 s late.
