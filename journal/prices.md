# A price for block space

## The problem

An independent audit closed all six chains with 24 requests a second. Each was a bundle of 16 empty transfers with a gas limit of
2^24, and seven of those fill a block. Space went to whoever came first, at a constant fee, so honest wallets that paid 1,000
times the base fee got `block_full` 155 times in 155. Four requests a block took one recipient's whole share in the same way.

The API fixes the outside: the base fee stays constant, and it must be enough while the first open block has room and the
recipient has used under half its share. The target was that 99% of honest transfers get in beside a stuffer who spends 10
ether a block. That is 5 gwei for every gas of a default block, or 50 base fees.

## The options

| option | verdict |
| --- | --- |
| A share for each sender | Addresses are free. |
| EIP-1559: a base fee that follows the last blocks | It changes the chains, and reacts a block late. A stuffer fills eight blocks in one millisecond. |
| An auction for each block | A promise is given in milliseconds, so there is nothing to sort. |
| A step for each block of backlog: 1, 10, 100 base fees | It meets the target. But the first transfer that spills pays ten times the fee, and the stuffer can move the price tenfold at any moment, which refuses every wallet that is between asking and sending. |
| An exponential in the backlog | Good for the backlog. For a recipient's share, 10 ether lifts the price to 1,800 base fees, and a plain transfer at the suggested price then buys a large penalty. |
| **A cube of the excess load** | Chosen. A small spill is nearly free, the last gas costs only four times the average, and it needs only integers. |

## The constants

A stuffer who buys one block in each slot, ending `u` blocks beyond the first, pays 0.2 ether × 12 × (u⁴ − (u − 1)⁴) with a
`backlogSurcharge` of 48. Ten ether gives u = 1.43, at 141 base fees. Shutting out the default of three blocks needs u = 2: 36
ether, or 27 if the stuffer lets its last bundle spill and so skips 13% of the block. With 24 in place of 48, that fell to 8 ether
on the smallest chain of the workloads. The bench pays 10 base fees, which reaches 0.57 of the second block. A failover of 2.8 s
at the load of failover.json would come to that.

A recipient's surcharge reaches 500 at 70% of its share, and stays there. The upper half of a share then costs
0.05 ether × 500 × (0.4 / 4 + 0.6) = 17 ether, and 12.6 on the smallest chain of the workloads.

## What a first design would have missed

- **Bytes.** A block also has a size limit, and zero calldata costs 10 gas a byte. So a block can be filled with a tenth of its
  gas. The load is the higher of the two, and a request pays the surcharge on its bytes if they weigh more than its gas.
- **The price is taken after the request is placed.** Otherwise a bundle gets 13% of a block at the price of its first gas.
- **The price falls at each cut-off**, and the stuffer raises it again a moment later. A wallet that asked in that moment would be
  refused. So the suggestion is the peak of the last 30 s, with headroom. Every replica keeps that peak, so a failover does not lose it.
- **Wallets were fixed at three blocks ahead.** A richer stuffer could then shut them out at any fee. They now accept all eight.

## What an independent test found

Beside a stuffer who spent 10 ether a block, on real processes, these many honest transfers were promised in six blocks
(`go test ./e2e -v -run Stuffer`):

| the stuffer fills | before: wallet; Go client | after: wallet; Go client |
| --- | --- | --- |
| blocks, by gas | 15 of 1,682; 26 of 3,060 | 846 of 847; 1,496 of 1,496 |
| blocks, by bytes | 39 of 1,711; 62 of 3,116 | 854 of 854; 1,506 of 1,506 |
| one recipient's share | 32 of 672; 54 of 1,240 | 696 of 698; 1,238 of 1,238 |

The worst run of a wallet had 712 of 715.

The first version priced a recipient by what it had used before the *request*. One bundle could then go from just under half a share
to three quarters at the base fee, and on a chain of under a billion gas to the whole share, for 0.025 ether. We had seen the first and
missed the second. Now each leg counts the bundle's earlier legs as used.

The first version also let a recipient's price rise to the end of its share, to 2,300 base fees. That kept a transfer's penalty just
under `largePenalty`, and we thought that enough. An independent attack spent 9.5 ether once in 30 s to lift the suggestion there. Honest
wallets then filled the chain's ordinary budget with their own penalties, and at 15,000 transfers a second 32% got `exposure_limit`. What a
stuffer pays is the area under the curve, and what it costs others is the curve's height. So the curve now ends in a plateau, at 500 base fees.
By arithmetic the budget then lasts up to 45,000 such transfers a second on one chain.

## What is left

Both are listed in docs/security.md.

- The suggestion must cover the dearest recipient, since `eth_gasPrice` names none. Half an ether lifts it to the plateau for 30 s.
- The same attack stepped just past the suggestion in five blocks running, and then rested for 33 s. It had 0%, 0.6%, 2.0%, 12.8% and 22.6% of
  wallets refused that took 0, 0.1, 0.25, 1 and 3 s from quote to send. Only a suggestion that is always high would cure that.
