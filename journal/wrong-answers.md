# Wrong answers, and small holes

An independent audit and a trial by new users found these. Each was reproduced by a test before it was mended, except the
bridge, whose tests need the new interface.

## An empty block's root

go-ethereum's `ethclient` refuses a block that has no transactions unless its `transactionsRoot` is the empty trie's.

- *Change `txRoot` in the header.* That changes the record's format and the hash of every empty block. A block whose positions
  are all void would also stop committing to how many it has.
- *Change only what the chain shows* (chosen). A block that used no gas shows the empty trie's root. The bench works such a
  block's `txRoot` out from its list, and the audit still holds that list against the block's hash.

## A stale oracle

An oracle that could reach no settlement member said for ever that it was ready, and called a judged promise `unknown`.
It cannot tell whether it is cut off or settlement has stopped, and the two want opposite things: a gateway should move on in
the first case, and has nowhere to go in the second.

- *Refuse everything.* Then an outage of settlement also hides verdicts that are final, and the signers, without which no client connects.
- *Answer everything, and let gateways poll for the freshest oracle.* That adds a mechanism, and still misleads whoever asks an oracle directly.
- *Answer only what cannot change* (chosen). Gateways already pass over `unavailable`, so they needed no change. The cost is that
  balances, collateral and `pending` cannot be read from an oracle once settlement has been down for eight blocks' time.

An answer from a member does not prove freshness, since a member that is cut off answers too. Only a new block does. The oracle
times that by its own monotonic clock and not by the block's timestamp, so a wrong clock cannot make it stale.

## The testing endpoints

Any web page could post to `/fault`. Go's `CrossOriginProtection` lets every GET through, and a GET starts a profile; nor does it
see DNS rebinding. The dashboard's rule, loopback only, would stop fault tests across machines. So the endpoints refuse what a
browser marks as sent by a page, and any `Host` but an IP address, `localhost` or the node's configured name.

## The bridge

`verifyPayment` decodes the signed transaction with OpenZeppelin's `RLP`, which the library's existing dependency ships.
Its `readAddress` takes the empty recipient of a creation for the zero address, so the length is checked first. It also takes
integers with leading zeros. That does no harm here: the bytes are tied to the leg's hash, and an operator who promises a
transaction that no chain takes pays the penalty.

## The account tables

One chain took 6,000 transfers a second among 3 million accounts for 50 s. The bytes are those that heap profiles
(`GODEBUG=memprofilerate=2048`, `/debug/pprof/heap?gc=1`) show in use under `accounts.(*Table).open`.

| rows | in the chain | in a sequencer |
| --- | --- | --- |
| 280,000 | 16.6 MB | 17.6 MB |
| 542,723 | 34.3 MB, 63 bytes a row | 34.5 MB, 64 bytes a row |

A row is 48 bytes, and its share of the index is 11 to 21, depending on when the index last doubled. By its format, a row also adds
23 to about 32 bytes to every checkpoint. Removing rows would forget nonces and balances, so there is an alert and no bound.

## Wycheproof's vectors

Of the 463 vectors, 231 are canonical DER with an r and an s of at most 256 bits; the rest test a parser that Keelhaul does not
have. Each runs with all four recovery ids in all eight lanes. IFMA, AVX2 and libsecp256k1 all give Wycheproof's verdict. The test
also counts what the assembly finished, since it hands hard cases to the library and could otherwise pass without running.
