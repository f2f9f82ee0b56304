# Ether moves between the ledger and the chains

**Decided:** the record queues each payout for its chain, and the chain's header counts those that it has credited. A chain
splits its fees evenly at the seal. A deposit is announced before it is paid. A team that runs its own nodes pledges a surety.
This holds. [docs/money.md](../docs/money.md) has the result.

## The problem

An independent review used Keelhaul as a solver would. It was paid 1 ether for a broken promise, could spend it nowhere, and
was 0.2 ether poorer in fees, which had gone to nobody. `collateral deposit 5000000000` succeeded from nowhere.

The options below were weighed by reasoning, except where a figure is given.

## How a payout reaches a chain

| option | verdict |
| --- | --- |
| A leg that the sequencers make | It needs a position without a promise, touches the hot path, and an override could lose or repeat it. |
| A relayer that pays from its own balance | It must be trusted, and funded on every chain. |
| The book credits it at once | A chain that had not heard yet would void the legs that spend it, and so pay new penalties. |
| **A queue in the record, and a count in the header** | Chosen. Whatever block a node continues from says which payout is next. |

The header holds the whole signed payouts. So the chain's log, its copies, the record and the public blocks needed no format of
their own, and a successor can check, from a chain's disk alone, whom to debit for a payout whose settlement block is lost.

A payout is due 2 s after its settlement block, so that both nodes of a chain have heard of it and seal the same block. If one
has not, it rebuilds. A block number would not do as the due date, because a gap after a long stop moves it by the stop's length.

## Fees, and farming

A penalty is ten times the fee, and a missed leg pays no fee. That was bounded while penalties could not be spent.

**A recipient gets its own fees back.** With all of them, standing cover would be free, and any outage a gain. With nine
tenths, betting pays if 1 promise in 100 breaks. With half it needs 1 in 20, and a stranger 1 in 10. So the share is half, and
no setting. On an EVM chain that made the coinbase a vault: geth gives the coinbase every tip, and nothing can take a part back.

**Whoever runs a chain's nodes can make it lag.** Every penalty must be paid in full, and that team's addresses look like any
user's. So it gains nothing only if it forfeits as much as it collects.

| option | verdict |
| --- | --- |
| Pay no penalty to the fee recipient | A second key defeats it. |
| Withhold the chain's later fees | One incident can pay 2,000 ether, and the team can leave. It would also fine a team for the sequencers' faults. |
| Pay such a penalty out only on the chain that caused it | Sound, since that chain can forge its own ether anyway. But it pays honest users in the worst ether. |
| Demand a surety of every chain with a recipient | The upgrade would close such chains, and a recipient need not run any node. |
| **A surety, which the operator takes before handing over a node's keys** | Chosen. It repays the penalties, and caps their sale. |

At first the surety was only an option, so a rollup that joined by the usual command could farm. Now a chain that joins with
another's fee recipient starts with an empty one. A founding chain, or one that gets its recipient later, does not: that would
close a running chain, and the operator holds its keys. [Release 4](conservation.md) closes that gap too.

Without a surety the gain remains, within G14. No rule can tell a chain's fault from the sequencers', so with one the team
trusts the operator.

**A chain that lies** can forge balances. Fees therefore never pass through the ledger, the rules credit only their own queue,
and deposits from a chain stop at what it was given.

## What we got wrong

- **The block's hash covered its payments.** A program that derives a simulated block's hash from its Ethereum fields, as the
  audit does, would have failed. The state's digest covers their effect, so the hash now leaves them out.
- **Each seal undid the later blocks' legs, to find its digest.** With 17,000 legs in the block and 2,800 after it, that took 3.8
  to 6.3 ms on a busy machine, and it grows with a backlog, which users control. Correcting the digest for the credited
  addresses takes 0.37 to 0.60 ms (`BenchmarkPaymentsAtASeal`), or about 25 ns a leg.
- **Blocks without legs now have credits.** They could have pushed real inclusions out of the 64 that settlement keeps, and a
  stream of small payouts could have restarted an override's import for ever. The two kinds are counted apart, and an import
  goes on from its row.
- **A recovery that sealed open legs after block 0 burned their fees.** The simulation's sum of all accounts found that in its
  first 48 seeds. It also could not rebuild a final block that had payouts, and now takes those from the record.
- **A deposit needs a promise, and a promise needs escrow.** An escrow that had run dry could never have been filled. A lone
  transfer to the vault may now get a penalty of 0.
- **A gateway asks several members**, so a late one would call the gateway's own first copy a replay. It now asks first
  whether the nonce is new.

## Cost

Three runs of 16 s at 20,000 requests a second, on 16 cores of a shared machine, before the cheaper digest. The figures are cores,
and the host was too busy to judge latency.

| payments | sequencers | gateways | chains | settlement |
| --- | --- | --- | --- | --- |
| off | 3.41 | 2.21 | 1.37 | 0.90 |
| on | 3.30 and 3.20 | 2.28 and 2.15 | 1.45 and 1.41 | 1.00 and 0.96 |

In one run at 15,000 a second with standbys, a chain's node and then the leader were killed. 104 payouts took 3.3 to 5.2 s from the
call until they could be spent, with a median of 4.0. Each was credited once, no node rebuilt, and the audit was clean.
