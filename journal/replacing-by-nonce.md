# The nonce cancels a request

Decided for release 6, and still so. A sender takes a request back by using its nonce. A higher fee goes ahead of a waiting
request, nothing is evicted, and a look-up says `broken` only of a promise whose legs are all dead.

## The problem

A request may wait in the book for 8.5 s, and its sender could not take it back (bug 1589). The nonce nearly did that, but
for three things. On the same WebSocket, the cancellation stood in line behind the request, and lost. On another, it won, and
the loser heard so only when its own wait ended. And behind a gap, the older one always won.

## Options

| option | verdict |
| --- | --- |
| A withdrawal in the log, when the client hangs up ([a patch](withdrawing-waiting-requests.patch)). | An override loses it, another gateway's copy ignores it, and nobody is left to hear whether it won. |
| Any later request with the nonce goes ahead. | Of two in one batch, the later would win, against G12. That was bug 205. |
| An option `replaces: true`. | Wallets cannot send it, and anyone who holds the old transaction could replace the replacement. |
| A higher fee evicts the waiting request, as in a mempool. | The loser needs a new reason, which is not final while the winner only waits: a copy of the loser could still be admitted. And if the winner is then refused, both are gone. |
| **A higher fee goes ahead, and the waiting request yields until that is decided.** | Chosen. |

So the only answer that a loser gets is `nonce_too_low`, once its nonce is taken, from the very entry that takes it. Only a later
request outbids an earlier one, so no two yield to each other, and a waiting request still reserves nothing against a newcomer.
The fee is compared by its two limits, and not by the price. A wallet that adds a tenth to a tip of 0 pays the same price.

A replacement in the middle of a line has a gap before it, so it may wait for one, which `keelhaul_promise` otherwise does not.
A bundle was judged by its first leg that fails, and so went on waiting after it had lost a later leg's nonce. It now ends.
A request is compared with at most 16 rivals, since one client can have 4,096 waiting for one nonce.

## `broken` is not "will never land" (bug 1565)

A promise is paid at its deadline, and its leg may land afterwards. To void such legs splits bundles
([a patch](voiding-paid-legs.patch)). So the stage is split instead: `paid` while any leg has landed or may, and `broken` once all
have missed. Programs of release 5 compare the stage with `broken` to see that they were paid, so the new stages come only with
`{exact: true}`.
