# An independent check of release 6's last fixes

It covers the changes from f030f396 to 6f5cc369. All runs had six cores of a busy machine, so only the comparisons mean anything.

## Finds

- [Bug 3500](../bugs/3500-past-rewards-take-the-wrong-receipts.md): past rewards were wrong in an EVM block with a void position. Fixed.
- [Bug 3501](../bugs/3501-a-payout-and-a-contracts-payment-do-not-count-together.md): a sender that needed both a payout and a contract's payment was refused. Fixed.
- A wallet that asks `eth_feeHistory` by the head's *number* now gets the paid tips, with the faults that bug 1513 lists. A version of
  MetaMask's fallback asks so. We only read its code. Not changed.

## Refusals for lack of funds (bug 3000)

- With viem, contracts paid 939 new accounts, and each spent its ether as soon as `latest` showed it. Meanwhile each sequencer, both nodes of the chain,
  both engines and then all members were paused in turn. All 939 got a promise, and 939 accounts without ether got `insufficient_funds`.
- The bench sent 2,000 requests a second, a third of their legs to an EVM chain with a standby, and 3% of overspending. The leader died twice, a follower was rewound,
  and all sequencers lost their power. The chain was killed, delayed, wiped and paused. No funded request got `insufficient_funds`, no promise broke, and the audit was clean.
- By reading, the chain's report reaches the book only through the log, is in its checkpoints, and is empty before `finish-upgrade`.
  `TestTheReleaseBeforeIsUpgradedWithNoStop` passes. We ran no mixed network with an EVM chain.

## The gateways' budgets

These are alternating runs of f030f396 and 6c891cf4, with the traffic of `workloads/overload.json`. Every audit was clean.

| case | figure | before | after |
| --- | --- | --- | --- |
| 20,000 a second; the gateways are 310 ms away for 9 s | `overloaded`, in thousands | 92 | 22 |
| 70,000 a second for 12 s | receipts, in thousands | 372, 291 | 361, 355 |
| | p99 of receipts, in s | 2.2, 2.2 | 2.2, 1.0 |
| 45,000 a second for 12 s; all sequencers starve by 70% | receipts, in thousands | 263, 254, 233, 211, 243, 271, 279 | 258, 236, 247, 272, 261, 258, 244 |
| | `unavailable`, in thousands | 0.4, 3.7, 0.4, 15, 6.9, 5.0, 5.0 | 36, 21, 1.7, 14, 11, 1.1, 9.1 |
| | p99 of receipts, in s | 1.4, 2.1, 1.5, 2.9, 2.5, 2.2, 2.1 | 3.6, 3.6, 1.9, 2.7, 2.7, 1.8, 2.4 |

In the last case the lead moved two to four times in each run. In both builds, some floods were shed only after 4 to 6 s, with waits of 2 to 3 s until then.
In the two worst runs almost nothing was refused in the first 2 s, and the two builds hardly differ before a cut. Still, the new build has the worse tail,
and seven pairs neither show nor rule out that it is the cause.

With the sequencers 300 ms from everything, both builds refused the same half of the run's requests, as `chain_lagging`.

## The margin for late entries that recur (6f5cc369)

At 4,000 requests a second, all sequencers' disks stalled for 200 to 360 ms in every 900, for 12 s. In two pairs of runs, side by side, neither build refused
a request or broke a promise. The margin has a cost there: the median wait for the promised seal rose from 1.52 to 1.75 s, and its p99 from 2.4 to 2.8.

## Only read

- **Bug 3161.** We found no way to trust a replica that lacks a decided entry. A stale view of the source can only discard the checkpoint, since the `MsgSnap` brings
  the source's present incarnation and installation. Trust still needs the replica's own barrier after the checkpoint. We did not provoke the case on real nodes.
- We found no fault in the fixes of bugs 3103, 3105, 3360, 3441, 3460 and 3461, nor in 7a123980.

## Changed tests

| test | verdict |
| --- | --- |
| `sendSync` in e2e/wallet | Its three tries were a rerun. It now sends once, just after a seal, with half a slot as its timeout. |
| `needsRefund` in the random recoveries | The excuse is right, but nothing there checked that the ether can be refunded. Now it must be stray. One of 600 recoveries has such a deposit. |
| `hasLostItsBlocks` | Right: the book ends a wait once the blocks of any leg have closed. `Outwaited` is stricter than the share that it replaced. |
| `mayNotKnowNonce` | Wider, as the fix of bug 3460 needs, but only while a leg of the sender is overdue. |
| The timeout of bug 1513 | The new test pins both outcomes. |
| The expected failures of bugs 1565 and 3103 | The first became three assertions. The second is gone with its limit, and a new test pins the turn. |
| Settlement's tests | The same on a sound host. On one that stalls, blocks are longer and waits up to five times as long, with the same assertions. |
| internal/testing | No judge was loosened. Bug 3440 is excused only in its own script. New habits and faults change what each seed plays. |

## The three limits

- **1565** has a proof: no other stage is both true and final for programs of release 5, and no chain can tell the two runs apart.
- **1513** has one for the rewards up to `latest`: the same sealed blocks can go with different prices.
- **3103** has no proof that no fix exists. It is a limit only since it lies in go-ethereum, and a hook could still stop `eth_call` and traces. Its harm to other clients is fixed.
