# Which refusal settles a call that has several copies

Members, gateways and clients each repeat a payout, and each took the first refusal for the answer. Users then paid twice
(bugs 1305 and 1306), or two callers shared one success (1324).

## Options

| option | verdict |
| --- | --- |
| Give a payout an expiry, so that every doubt ends. | It changes the type that wallets sign. Not built. |
| Ask one member, and do not hedge. | A silent member would stall payouts, and the client's own retries remain. |
| One list of the refusals that nothing can undo. After a copy has left, any other means `outcome_unknown`. | Chosen. |

`refusal.IsForGood` is the list, and `testdata/for-good.json` holds both clients to it. Three reasons depend on the request:
`expired`, `unknown_chain` and `unsupported`. An operator transaction is `malformed` for passing causes too, so only a bad
signature or a taken nonce rules it out.

## Telling equal payouts apart

Sending `mayRepeat = false` first does not help two calls that overlap. A random signature could serve as a tag, but wallets
sign deterministically. So the tag travels beside the signed payout. It is not signed, and a gateway could change it. That is why
a client never goes on to the next nonce by itself: a lying gateway could then make it pay again and again.

`send --tx` still exits with 1 for a passing refusal such as `block_full`, and says that an earlier attempt may yet be promised.
That is bug 6.
