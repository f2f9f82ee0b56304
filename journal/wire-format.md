# Messages that can change

## The problem

Any change of a message needed a stop of all nodes. Peers had to have the same version, an unknown tag ended the link, and
RLP refuses a list with one more field. So fixes hid messages in the fields of others, and `SettlementStatus` could not
change freely, because the same struct was the format of the book's log.

## The options

The plan was Protocol Buffers off the hot path, and RLP with a tail of optional fields on it.

| option | verdict |
| --- | --- |
| RLP that ignores further fields. | No field could ever be removed, and a field would be known only by its place. Not built. |
| Generated code. | It has no `common.Hash`, no named integers and no lists of plain structs. Each message would need a second struct and two conversions, or all its users would change. Not built. |
| **The wire format of Protocol Buffers, from the existing structs.** | Chosen. Package `protobuf` is about 650 lines on top of the library's `protowire`. A test exchanges bytes with generated code. |

We had guessed that keys and reflection would be too slow for the hot messages. But go-ethereum's RLP uses reflection too,
copies everything twice, and grows its lists as it goes. So there is one codec. These are medians of seven runs of
`BenchmarkCodecs`, in µs, on four cores of a busy machine:

| message | encode, RLP | encode, now | decode, RLP | decode, now |
| --- | --- | --- | --- | --- |
| `Submit`, 32 requests | 0.87 | 0.34 | 7.6 | 7.8 |
| `Raft`, one such frame | 1.04 | 0.74 | 12.5 | 8.7 |
| `Permit` | 0.19 | 0.06 | 0.33 | 0.14 |
| `Legs`, 8 transactions | 0.55 | 0.28 | 4.2 | 2.7 |
| `Answer`, 32 receipts | 4.9 | 3.4 | 29.5 | 10.3 |
| `Statements`, 0.5 MB | 20 | 9.2 | 350 | 427 |
| `PostBlocks`, 20,000 hashes | 237 | 19 | 2,120 | 195 |
| `SettlementStatus` | 1.5 | 1.3 | 9.0 | 4.2 |

To decode `Submit` and `Statements` is only to allocate and copy. In 15 alternating runs they took 10.7 and 376 µs with RLP,
and 9.9 and 363 now, with ranges that overlap. We take them for equal. A whole network's latency was not compared.

**What it costs.** RLP needed a byte for every field, which bounded what a message could allocate. Here an empty struct in
a list takes two bytes, so the decoder has a budget of 16 times the input, plus 1 MiB. A message also has more than one
encoding now, so nothing that is hashed uses this format. And a field that is absent looks like a zero, so a pointer that
its receiver relies on is marked `required`. We first decoded an absent amount as zero. The next new amount relied on nil,
so now all pointers are alike.

**What guards it.** `testdata/numbers.txt` in package `protocol` has every tag and field number that was ever used, and a
test fails if one changes its type or is used again. Checkpoints, a chain's blocks and the record are still streamed in
the formats of their disks. A release that changes one of those must go on reading the one before.

## The handshake

Each version is an ALPN name, so TLS agrees on one at no further round trip. A reply to the hello would have cost one, on
links that otherwise carry data one way. The dialler also offers the version before its oldest, and hangs up if the peer
takes it. That is how it can say "too old" rather than "too old, or of another network". Against 818bb0a, both nodes log why
they cannot talk.

The hello carries the dialler's list of members. Two replicas with different lists could each count a majority, so they
refuse each other.

`TestTheNextReleaseIsInstalledOneNodeAtATime` builds the source a second time, with a higher version, a new field in every
message and a new kind of message. Nine restarts under a light load refused and broke nothing, and the longest gap between
receipts was 111 ms, in one run.

## Not folded: the fair queues

An independent review counted seven. We compared four, and their logic differs. `fairqueue` shares time that is known only
afterwards. Settlement's queue takes one action from each client in turn, and reads no clock. The gateway's lanes are two
priorities that keep each client's order. The lanes of `jsonrpc` bound one connection's calls of a method, and know no
clients. One type for them would have a mode for each.
