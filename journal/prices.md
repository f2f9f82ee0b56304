# A price for block space

The fee that a request must offer rises with the cube of the excess load, both for a chain's blocks and for a
recipient's share of a block. An attacker who fills blocks to shut others out, a *stuffer*, now pays dearly and still
lets over 99% of honest transfers in. This decision still holds.

## The problem

An independent audit closed all six chains with 24 requests a second. Each request was a bundle of 16 empty transfers
with a gas limit of 2^24, and seven such bundles fill a block. Space went to whoever came first, at a constant fee, so
honest wallets that paid 1,000 times the base fee got `block_full` 155 times out of 155. In the same way, four requests
a block used up one recipient's whole share.

The API fixes what users see. The base fee stays constant, and it must be enough as long as the first open block has
room and the recipient has used under half of its share. Our target was that 99% of honest transfers get in beside a
stuffer who spends 10 ether a block. That sum is 5 gwei for every unit of gas in a default block, or 50 base fees.

## The options

| option | verdict |
| --- | --- |
| A share for each sender | Addresses are free. |
| EIP-1559: a base fee that follows the last blocks | It changes the chains, and reacts a block late. A stuffer fills eight blocks in one millisecond. |
| An auction for each block | A promise is given in milliseconds, so there is nothing to sort. |
| A step for each block of backlog: 1, 10, 100 base fees | It meets the target. But the first transfer that spills into the next block pays ten times the fee, and the stuffer can move the price tenfold at any moment, which refuses every wallet that is between asking and sending. |
| An exponential in the backlog | Good for the backlog. For a recipient's share, 10 ether lifts the price to 1,800 base fees, and a plain transfer at the suggested price then buys a large penalty. |
| **A cube of the excess load** | Chosen. A small spill is nearly free, the last gas costs only four times the average, and it needs only integers. |

## The constants

Suppose that a stuffer buys one block's worth of gas in each slot, and ends `u` blocks beyond the first open block. With
a `backlogSurcharge` of 48, the stuffer pays 0.2 ether × 12 × (u⁴ − (u − 1)⁴). Ten ether gives u = 1.43, where the price
is 141 base fees. Shutting out requests that accept the default of three blocks needs u = 2. That costs 36 ether, or 27
if the stuffer lets its last bundle spill into the next block and so skips 13% of the block. With a constant of 24 in
place of 48, that cost fell to 8 ether on the smallest chain of the workloads. The bench pays 10 base fees, which is
enough until 0.57 of the second block is used. A failover of 2.8 s at the load of failover.json would build such a
backlog.

A recipient's surcharge reaches 500 base fees at 70% of the recipient's share, and stays there. The upper half of a
share then costs 0.05 ether × 500 × (0.4 / 4 + 0.6) = 17 ether, and 12.6 ether on the smallest chain of the workloads.

## What a first design would have missed

- **Bytes count too.** A block also has a size limit, and calldata of zeros costs 10 gas a byte. So a block can be
  filled with a tenth of its gas. The load is therefore the higher of the two measures, gas and bytes, and a request
  pays the surcharge on its bytes if they weigh more than its gas.
- **The price is computed after the request is placed.** Otherwise a bundle would get 13% of a block at the price of its
  first unit of gas.
- **The price falls at each cut-off**, and the stuffer raises it again a moment later. A wallet that asked for the price
  in that moment would be refused. So the suggested price is the peak of the last 30 s, with headroom. Every replica
  keeps that peak, so a failover does not lose it.
- **Wallets' transactions accepted only three blocks ahead.** A richer stuffer could then shut wallets out whatever fee
  they paid. Their transactions now accept all eight open blocks.

## What an independent test found

The test ran real processes beside a stuffer who spent 10 ether a block (`go test ./e2e -v -run Stuffer`). The table
shows how many honest transfers were promised in six blocks.

| the stuffer fills | before: wallet; Go client | after: wallet; Go client |
| --- | --- | --- |
| blocks, by gas | 15 of 1,682; 26 of 3,060 | 846 of 847; 1,496 of 1,496 |
| blocks, by bytes | 39 of 1,711; 62 of 3,116 | 854 of 854; 1,506 of 1,506 |
| one recipient's share | 32 of 672; 54 of 1,240 | 696 of 698; 1,238 of 1,238 |

In the wallet's worst run, 712 of 715 transfers were promised.

The first version priced a recipient's share by what had been used before the *request*. One bundle could then take a
recipient from just under half of its share to three quarters at the base fee. On a chain of under a billion gas, one
bundle could take the whole share for 0.025 ether. We had seen the first case and missed the second. Now the price of
each leg counts the bundle's earlier legs as used.

The first version also let a recipient's price keep rising until the end of the share, to 2,300 base fees. At that price
a transfer's penalty stayed just under `largePenalty`, and we thought that this was enough. An independent attack spent
9.5 ether once every 30 s to lift the suggested price that high. Honest wallets then filled the chain's budget for
ordinary penalties with their own penalties, and at 15,000 transfers a second, 32% of them got `exposure_limit`. A
stuffer pays the area under the price curve, whereas the harm to others is the curve's height. So the curve now ends in
a plateau at 500 base fees. By our calculation, the budget then suffices for up to 45,000 such transfers a second on one
chain.

## What is left

Both of these weaknesses are listed in docs/security.md.

- The suggested price must cover the most expensive recipient, because `eth_gasPrice` names no recipient. Half an ether
  lifts the suggestion to the plateau for 30 s.
- The same attack raised the price just past the suggestion in five consecutive blocks, and then paused for 33 s. Of
  wallets that took 0, 0.1, 0.25, 1 and 3 s between asking for the price and sending, 0%, 0.6%, 2.0%, 12.8% and 22.6%
  were refused. Only a suggestion that is always high would prevent that.
