# Wrong answers, and small holes

This file collects small fixes that an independent audit and a trial by new users led to. An empty block shows the empty
trie's root, a stale oracle answers only what cannot change, and the testing endpoints refuse web pages. All of these
decisions still hold.

Each problem was reproduced by a test before it was fixed. The exception is the bridge, whose tests need the new
interface.

## An empty block's root

go-ethereum's `ethclient` refuses a block that has no transactions, unless the block's `transactionsRoot` is the root of
the empty trie. There were two options.

- *Change `txRoot` in the header.* That would change the record's format and the hash of every empty block. A block
  whose positions are all void would also no longer commit to how many positions it has.
- *Change only what the chain shows* (chosen). A block that used no gas shows the empty trie's root. The bench computes
  such a block's `txRoot` from the block's list of hashes, and the audit still checks that list against the block's
  hash.

## A stale oracle

An oracle that could reach no settlement member reported for ever that it was ready, and gave the status `unknown` for a
promise that had been judged. The oracle cannot tell whether it is cut off or settlement has stopped, and the two cases
call for opposite behaviour. In the first case a gateway should move on to another oracle, and in the second case the
gateway has nowhere to go. There were three options.

- *Refuse everything.* Then an outage of settlement would also hide final verdicts, and the list of signers, without
  which no client can connect.
- *Answer everything, and let gateways poll for the freshest oracle.* That adds a mechanism, and still misleads anyone
  who asks an oracle directly.
- *Answer only what cannot change* (chosen). Gateways already skip an oracle that answers `unavailable`, so they needed
  no change. The cost is that balances, collateral and `pending` cannot be read from an oracle once settlement has been
  down for the time of eight blocks.

An answer from a settlement member does not prove that the oracle is up to date, because a member that is cut off
answers too. Only a new block proves that. The oracle measures the time since its last block with its own monotonic
clock, and not with the block's timestamp, so a wrong clock cannot make the oracle stale.

## The testing endpoints

Any web page could post to `/fault`. Go's `CrossOriginProtection` is not enough, because it lets every GET through, and
a GET can start a profile. It also does not detect DNS rebinding. The dashboard's rule, which allows only loopback,
would prevent fault tests across machines. So the endpoints refuse any request that a browser labels as sent by a page.
They also refuse any `Host` except an IP address, `localhost` or the node's configured name.

## The bridge

`verifyPayment` decodes the signed transaction with OpenZeppelin's `RLP`, which is part of a dependency that the library
already had. That decoder's `readAddress` reads the empty recipient of a contract creation as the zero address, so we
check the length first. The decoder also accepts integers with leading zeros. That does no harm here, because the bytes
are tied to the leg's hash, and an operator who promises a transaction that no chain accepts pays the penalty.

## The account tables

We measured how much memory an account takes. One chain received 6,000 transfers a second among 3 million accounts for
50 s. The bytes are those that heap profiles (`GODEBUG=memprofilerate=2048`, `/debug/pprof/heap?gc=1`) showed in use
under `accounts.(*Table).open`.

| rows | in the chain | in a sequencer |
| --- | --- | --- |
| 280,000 | 16.6 MB | 17.6 MB |
| 542,723 | 34.3 MB, 63 bytes a row | 34.5 MB, 64 bytes a row |

A row is 48 bytes, and its share of the index is 11 to 21 bytes, depending on when the index last doubled. According to
the format of checkpoints, a row also adds 23 to about 32 bytes to every checkpoint. Removing rows would forget nonces
and balances, so the tables have no bound, and an alert reports their growth.

## Wycheproof's vectors

Of the 463 test vectors, 231 are canonical DER with an r and an s of at most 256 bits. The other vectors test a parser
that Keelhaul does not have. Each usable vector runs with all four recovery IDs in all eight SIMD lanes. The IFMA
backend, the AVX2 backend and libsecp256k1 all give the result that Wycheproof expects. The test also counts the
signatures that the assembly finished. The assembly hands hard cases to the library, so without that count the test
could pass without running the assembly.
