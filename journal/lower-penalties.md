# A request gets the penalty that is on sale

## The problem

The fee set the penalty, and demand set the fee. After one loss of 0.063 ether, a chain sold no large penalty, and a swap
at a busy pool got `underpriced` below 21.4 gwei and `exposure_limit` from there up. A wallet that paid `eth_gasPrice` was
refused too. Neither had asked for cover.

## The choice

The book lowers the penalty to the most that is on sale. The floor is the ordinary penalty that the legs would buy at
the base fee, so a higher fee never gets a request refused, and an empty escrow still backs no promise.

The clients of commit 818bb0a reject any penalty but the formula's, after the payment is made. So they must not get one.

| who gets a lower penalty | verdict |
| --- | --- |
| Everyone | Old clients would end in `outcome_unknown`, without their receipt. |
| Whoever names a `minPenalty` | Our first guess. But old clients that name one insist on the formula too. |
| Only those who set a new field | Safe, but a plain call would still be refused at every price. |
| **A new field, on by default except in a batch of `keelhaul_promise`** | Chosen. Both old clients always send a batch, and nothing else sets their calls apart. |

With large penalties off sale and a fee of 300 gwei, the old Go and TypeScript clients got `exposure_limit` and spent no
nonce, with and without `minPenalty`. A plain call got 0.05 ether. The exception can go with support for those clients.
