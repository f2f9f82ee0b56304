# What 400 fixes changed, from 0ab025f to 818bb0a

"This version" below is commit 818bb0a. [The changelog](../CHANGELOG.md) has what has changed since.

This version fixes over 400 bugs, and puts safety before speed and availability. This page says what you may notice,
and what the fixes cost. The numbers in brackets are bugs, each of which has a file in [journal/bugs](bugs).
The README's [known issues](../README.md#known-issues) list what is still open.

**No disk of a sequencer, a settlement member or an oracle from an earlier version can be used.** A node refuses such a
disk, and does not erase it. Old and new nodes refuse each other too, so a running network cannot be upgraded. Let its
promises be judged, and start a new network. Once a member, an oracle or a chain has run this version, the earlier one
refuses its directory. If you have tried this version on such a network, and its members refused their disks, do not
empty the chains' directories. Rename `v2-chain-*.owner` to `chain-*.owner` in each, and go back.

That is about commit 0ab025f and those before it. **Commit 098f2fb, which had the first 187 of these fixes, can be
upgraded**, though not node by node, because its messages have version 7. Stop all nodes, and start them with this
version on the same disks. There is no way back: the settlement members of 098f2fb stop on a disk that this version has
written, without harming it. Its sequencers and oracles start on one, but must not be given it. A copy of a pruned
`record` directory from 098f2fb needs the marker file that the error names (190). Commit 3dca979, whose messages have
version 8, is upgraded in the same way: all nodes at once, and for good, since its chains cannot read what this version
adds to their logs (317). Commit e44c46c has the same version of the messages as this one, and can be upgraded node by
node.

Finish an upgrade from e44c46c before any override. Otherwise a restart just after the override can leave no leader,
while the old sequencers log `another sequencer has gone on since this disk's history ended`. Upgrade them, and keep
their disks (488).

## Formats

| format | before | now | what changed |
| --- | --- | --- | --- |
| Messages between nodes | 6 | 9 | Permits, acknowledged legs, commit cursors in heartbeats, proofs that a member is current, numbered requests, and more fields in most statuses. The handshake includes the hash of the genesis. A node token is valid for one call. |
| The book's rules, entries and checkpoint | 4 | 5 | A request's last block, the order of a gateway's requests, limits on accounts and on positions, the price after a spill, and the counting of losses. |
| The record, and the oracle's rules | 2 | 3 | See [readers of the record](#readers-of-the-record). |
| The checkpoint of the oracle's rules | 2 | 3 | It keeps the blocks that await statements, and every operator transaction. |
| Settlement's log | 1 | 3 | Version 2 went with the record's version, and is still read. An override's jump is recorded at once (146), and statements are stored with the entry that they depend on (255). |
| A chain's disk | 1 | 1 | Its log has new kinds of log record, and legs with only a hash (367), which a rebuild writes. Legs are stored with their deadline, and the entry that they depend on (255, 257), and a block keeps its later deadlines too (317). |
| Receipts and their EIP-712 domain | 1 | 1 | Nothing. |

## Wallets and clients

**Every request**

- A receipt takes longer. The leader first gets a [permit](permits.md) from a majority, and signs only once
  the chains have acknowledged the legs. That is two more round trips, and the 5 ms for which a chain lets legs gather.
  A slow chain delays only the receipts that name it, by up to 300 ms (16, 17, 19, 226).
- Blocks close 500 ms before their seal, instead of 320 ms. While a follower is paused, cut off or far behind, they
  close 3 s before (15, 16, 244).
- The new refusal `account_limit` turns away new addresses once the account tables are full (35).
- `expectedNonce` and `minGasPrice` in a bundle's refusal are now enough for the next attempt (102). The room that a
  large bundle leaves in a block costs the base fee (164, 218).
- A repeat never counts against its sender's rate, so `rate_limited` for a sender takes a round trip (130, 172).
- After it has stood still for 2 s or more, a gateway refuses what may have waited as `overloaded` (6, 198). In
  overload, light clients go first, and a read of the pending nonce can be refused too (26, 127).
- A WebSocket message that is not UTF-8 closes the socket (14, 222). An unknown member of a cursor is `malformed` (128).
- The limit of 128 running calls on a connection is now for each method, and further calls are queued (359).
- At its rate limit, a client's polls for verdicts wait for up to a second, and are refused before its other calls
  (358).
- `keelhaul_network` waits for up to 6 s for silent or distant nodes, if it has no recent list of signers (360).
  It asks a settlement member too whenever the oracle is behind the leader, which can take 750 ms longer (440).
  If none answers, the new field `signersLag` is true, and both clients say of an unlisted key's receipt that it cannot
  be checked yet.
- A gateway shows a verdict only once the leader has credited its payment, which a new field of the heartbeat says. That
  takes up to about 130 ms, and up to a second under load (357).
- The message of `unavailable` no longer says "not admitted", because wallets show a read's error as a send's (383).
- `keelhaul_getReceipt` takes `"latest"` (84), and `keelhaul_network` has `retiredSigners` (151).
- `keelhaul_getSettlementBlock` has `settlementBlockMs` (212).
- A read of `finalized` can take 200 ms longer, and fails while the chain cannot reach a majority of settlement
  (240).

**Wallets, at `/chain/NAME`**

- Sending a transaction that is promised or included fails with "already known", where it used to return the hash (60).
  While nobody can say whether its promise was kept, it gets `outcome_unknown` (153, 197).
- A transaction waits up to 3 s for the nonces before it, or for a credit to become final, so those refusals come that
  much later (97, 165).
- `latest` and Ethereum's receipts show a block only once settlement has accepted it. They come one round trip and up to
  100 ms later, and stand still while the chain cannot reach settlement (79). A chain that has restarted answers
  `unavailable` until it has caught up (78, 193).
- A sealed block of which settlement has not been heard, or a transaction in it, gets `unavailable` instead of null
  (425). A filter's poll that its chain does not answer gets `outcome_unknown` instead of `unavailable` (424).
- The answers of a batch that has a read count against its client's memory while they wait for each other (429).
- A resend of a transaction whose promise broke at its deadline gets `outcome_unknown` until its chain shows the block
  (436).
- A wallet's transaction that gets `chain_lagging` costs a read of its sender's nonce at the leader. If that nonce is
  promised and the chain does not answer, the transaction gets `outcome_unknown`, since it may be a bundle's leg (446).
- `eth_getTransactionByHash` waits for a promised transaction's block, and an unknown hash waits while no
  leader answers (12, 187).
- While a chain, settlement or the leader is away, the [reads with which wallets
  wait](../docs/api.md#wallets-ethereum-json-rpc-at-the-gateways-chainname) hang for up to four minutes, as does a batch that
  holds one, and then end in `outcome_unknown`. ethers reports their errors as a payment's, or does not survive them
  (248, 330, 353 to 355). Polls for a receipt also wait for the rate limit (356), within the same four minutes
  (416).
- A bundle, and the later calls of its senders, wait for an earlier transaction of one of them that waits for another
  with its nonce (363, 398).
- `eth_call` keeps to its gas limit and takes a state override, and `eth_getRawTransactionByHash` is new (377).
- While an address has too many connections, and polls that wait over HTTP, it loses its WebSockets last (392, 396,
  402, 405).
- `eth_sendBundle` never promises a later block than it was allowed (7). `eth_sendRawTransactionSync` asks again if its
  promise breaks (13, 85).
- New are `eth_subscribe`, filters, reads by position and `eth_getBlockReceipts` (12, 139). `eth_call` and
  `eth_estimateGas` check the sender's funds (12). A result may have 127 MiB instead of 64 (101).
- `eth_getTransactionByHash` fails with the new reason `promise_broken` for a transaction that has missed its block
  (13). A null from it, and "nonce too low", first wait until the chain has every promised leg (12, 249). For that, the
  leader's heartbeat carries each chain's commit cursor.

**The Go and TypeScript clients, and `keelhaul send`**

- After an attempt that may have taken effect, a refusal is no longer final. The client asks on for 10 s, which holds up
  its pipeline, and ends in [`outcome_unknown`](../docs/integrating.md#unknown-outcomes) (58, 209, 210).
- A bad answer goes to the next gateway. A request that gets only bad receipts ends in `outcome_unknown`, and no longer
  in `invalid_receipt` (80, 81).
- The new reason `already_included` says that a transaction is in a block (82). `keelhaul send` exits with 3 if it fails
  after the request was promised (57).
- Equal payments are different transactions, so `maxPriorityFeePerGas` is no longer the tip that is paid (59).
- A deadline that a retired key might not reach is rejected (5). One that looks too early is accepted once its promise
  is in the record, for which the client waits up to 3 s (156, 157).
- The SDK's `verifyReceipt` needs a whole `Network` to accept a retired key's old receipt (151, 217).
- A call may last over 10 s on a slow link (88, 208). `pruned` is final only when every node says so (93).
- A stream that starts late may begin with events from before it was opened (86, 212).
- The SDK runs a limited number of batches and look-ups at once, so a call that waits for its turn can take over 10 s
  in an outage. It sends claims in batches (261, 289, 290).
- Both clients poll for 16 verdicts at once, and stop for 1 s after `rate_limited` or `overloaded`. Claims have turns of
  their own, which Go's `Claim` now takes too (344, 345).
- A repeat whose promise has a penalty below its `minPenalty` ends in `already_known`, with the receipt in the error,
  and no longer in `outcome_unknown` (349). Like `already_included`, that reason means: do not pay again.
- `keelhaul send` exits with 3, and not 1, if the transactions may be promised, as after `outcome_unknown` (347).
- A client that reads verdicts or streams asks its nodes for `keelhaul_network` every 10 s, to learn the listed gateways
  (350).
- Look-ups of receipts check the times as requests do, and `keelhaul verify`, `Verify` and `verifyReceipt` reject a
  deadline that is before the last promised seal (370).
- `send`, `verify`, `verdict` and `claim` refuse an empty argument, and a second value for a flag that takes one. `send`
  refuses an empty `KEELHAUL_PRIVATE_KEY`, and a `--to` whose EIP-55 checksum is wrong (369).
- After a refusal that does not settle a request which may have run, both clients wait 1 s before they send it again.
  The SDK gives its turn up meanwhile (371, 373).
- A Go client has at most 48 requests or batches under way, and 8 reads of each chain. The others wait within their 10 s
  (382). Pending nonces count among the 48, with at most 32 for one chain (395). It makes at most 32 reads of the record
  and the chains at once, of which 8 for streams, and 8 of the slots. The SDK has 48 requests or batches under way, and
  no longer 64, and 8 reads each of slots, balances and events (400).
- `keelhaul_network` has `listedAt`, the settlement block of its list of signers (384).
- Requests and look-ups reject a receipt whose legs on one chain do not follow each other in one block (410).
- A listed gateway gets only `key` of the first URL's query. The SDK passes it a Bearer token only if that has the form
  of a key from `keelhaul key api`, or matches the new `apiKeyId` of `keelhaul_network` (411, 452).
- The example bridge takes receipts only from its deployer (412), which reads the verdict first (467).
- While a client has 32 or more recent waits for verdicts, they share two streams of events, which take about four
  calls a second. For that, a gateway's `keelhaul_getEvents` takes a list of beneficiaries (386, 449), so upgrade the
  gateways before the clients (486).
- In TypeScript, a pipeline that was idle asks for the pending nonce again, which takes a round trip (11).

## Operators

**Service waits in more cases**

- After most sequencers have restarted, they need an answer from settlement and from every chain, and not only from each
  other. Sequencers that lack promises elect no leader, and are not ready (69, 71, 194).
- A chain that restarts while most sequencers are away seals nothing for up to 15 s, instead of 1 s. While all are
  away, it seals only as far as it holds legs, and answers no reads (4, 192). A rebuild
  needs a majority of the sequencers, and waits for their logs (185, 189).
- A restarted sequencer or member is trusted only once it has applied its own log, and compared its book or record with
  the leader's. Until then, the loss of another replica stops service (385, 387).
- A sequencer's disk that holds entries of two histories can keep restarted sequencers from electing a leader, until it
  is emptied (435).
- No settlement member or oracle is ready while settlement has no majority (8, 76).
- Promising stops while settlement cannot keep up with the statements (66). A chain gets no promises before the genesis
  time (95), or for about as long as its clock was set back (148).
- Promising stops if settlement has gone back to a backup, and the sequencers have not. The promises since that backup
  are judged only if they are claimed. A sequencer's `/status` has the new field `rollback` (378). Promising
  also stays stopped while a key that was retired since is active again, which `revivedSigners` shows (439).
- Over links with a round trip of more than 75 ms, a failed campaign is repeated later, the second follower campaigns a
  round trip after the first, and blocks close earlier from a leader's first entry on (389, 401, 427).
- A leader steps down for a better linked follower at a round trip of about 450 ms, instead of 750 ms (391).
  That holds with a longer `election` timeout too. It first waits for 400 ms, and settlement's leader for 3 s (403, 404,
  448, 451).
  A follower counts as better linked if its round trip is half as long, even if that makes the election slow (304).
- A withdrawal waits for as long as the sequencers are down or have no leader (149).
- A backup of the sequencers needs an override even if no promise has followed it, once a request has been placed anew
  or a new leader has decided one, or a chain has been paused or resumed (255, 287, 342).
- A leader gives way if its links to the followers or from the gateways lag, or its host takes its cores away (20, 285,
  288). An operator's hand-over to a follower with a stalled disk holds requests up for under 3 s (297, 310).
- A unanimous election takes two more round trips. If two members' records contradict each other, nobody leads until
  the operator takes one away (331). Settlement's leader steps down if it hears the others over 1 s late (335, 380).
- A chain seals a block up to 2 s late while it is verifying legs, or receiving legs that a sequencer has
  announced. Once none has come for 500 ms, it seals without them (315, 379).
- A leader that hears no majority for 300 ms steps down (134). A gateway may take 12 s to stop (89, 199).

**Nodes stop instead of erasing**

- A node stops if it cannot read its disk, or if the disk is of another version or another node (49, 53, 140, 141). Each
  data directory has an empty file `NAME.node`.
- A replica stops if its book or its record differs from the leader's (70), or if it has no room for a checkpoint (176).
  Nodes with different genesis files refuse each other (72). A node that has read damaged data is not ready (9), nor is
  an oracle that holds blocks which settlement has lost (214).
- A member stops rather than drop entries that its record refers to (365), and so does a chain whose final blocks are
  not settlement's (364). For that, each member keeps up to 12 MiB of fingerprints for each chain.
- A member or an oracle copies the blocks beyond damage before it repairs its record. That start takes longer, and needs
  up to `retain_mib` of room until the node has caught up (420). Members that have all lost their state to damage
  exchange the damaged blocks, by a new transfer (442). A member that is far behind holds up to 64 blocks of its log in
  memory, which is about 400 MB at full load (455). If no member has a damaged block, a record starts anew beyond it
  (420, 442), and the node forgets its fingerprints (462). The record stream of a member without a state has one more
  number in its header (478).
- Settlement goes on from a record that is ahead of every Raft log, by a new kind of entry, at which a member of an
  earlier version stops (472). It makes no blocks while a disk has final ones beyond a block that all have lost (473).
- A chain posts again the final blocks that settlement has lost (422, 434). The runbook has new steps for a
  [restore from backups](../docs/recovery.md) (418, 421).
- A chain's rebuild keeps its transactions (52, 183). A member or an oracle with a new disk fetches up to `retain_mib`
  before it answers (51).
- The age of the record and of a chain's blocks is counted in settlement blocks, so a stop does not count toward
  `retain_for` (142, 184).
- A member or an oracle that was away until the others had pruned its next block keeps its old record under
  [`set-aside`](../docs/record.md#damage), until you delete it, unless they confirm that it is of their
  history (231, 272). For that, each has a new file `fingerprints/record` of up to 48 MiB, and a record stream that
  starts with a checkpoint has three more numbers in its header. The file `record.fingerprints` of earlier versions had
  no checksums, and is deleted (417).
- A node refuses a duration without a unit in `network.toml`, and a size above 2^40 MiB (266, 267).

**Settings and resources**

- The leader recovers every sender again, which takes it [about 1.6 cores](#speed) at full load on the machine that was
  measured (37). Each call that a gateway relays takes one more signature (40).
- `tuning.cutoff` is 500 ms by default, and at most 3 s (2, 16). `tuning.max_accounts` is new (35).
- With a password, `keelhaul init` encrypts the key of the gateways' authority too, and `admin add-gateway` then needs
  that password (40).
- A sequencer keeps the names of the gateways that have connected in a new file, `gateways-seen` (309).
- A removal of a gateway spreads from any sequencer or member that knows of it, also to the oracles (39).
- Clients' claims take turns at settlement, for which a forwarded action names its client (38). A gateway fetches up to
  16 pages of events at once, with the oracles' new method `keelhaul_getFullPages` (29).
- Members and oracles write a checkpoint, of about 12 MB at full load, every 15 blocks instead of 30 (30).
- An HTTP call between nodes names its receiver in the URL's query, and no other node answers it (375).
- Clients get a quarter of the limit on open files, instead of half (125, 200).
- While a follower catches up, the leader keeps twice `log_mib`, and at least 128 MiB (120). A flood of old repeats can
  take half of the leader's cores, instead of one (21).
- After an override, settlement records the promises that the surviving log holds, so the operator may pay for some
  that nobody signed (174). Its last entries are left out if a chain or settlement knows of a later, lost one (262).

**Commands**

- `init` refuses a directory that holds any part of a configuration (50). `key signer` works only in the operator's
  directory, and its password must open the old key (54, 167). A node refuses a host from which it was moved (166).
- `admin override` needs `--without NAME` to give up a sequencer that neither answers nor refuses the connection, as
  when its machine is off (340), or one that another sequencer hears. It waits 20 s even for a stopped sequencer that
  is not named (437).
- `admin replace` gives a TLS gateway a new certificate, so its clients need the new `gateways.crt` (138).
- `status` also fails for a lack of collateral, a slashed bond, a bad key file, another genesis and old addresses (54,
  105 to 107, 180, 181). `/status` has new fields for these.
- Of two `collateral` commands at once, one fails (62). So does the second of two runs of `archive` (55). To repeat a
  `collateral` command, give `--tag` with `--nonce` (216).
- `archive` and `replay` use every member's copy, and fail on a damaged record or another network's (103, 104, 144, 168,
  190).
- `archive` and `replay` fail on disks of two histories, and check their last block with a running member (431).
  `archive` also fails if it leaves out a directory's blocks (438). Both wait up to 10 s for each answer of a node
  (463).
- `archive` adds the blocks of an old backup, and then fails if the running network has later ones (103).
- An override leaves a file `last-override` in the configuration directory (146). A clock that is within 30 s of its
  date counts as right (390).
- `collateral add-signer` refuses a wrong checksum and the zero address (406). Client commands refuse `--url` together
  with `--dir` (407).
- A genesis is refused if its `claimWindow` is 2^63 or more, its `graceBlocks` is 2^30 or more, its grace period is
  over 292 years (408, 468), or one recipient's share of some chain's blocks is under 21,000 gas (409). A network that
  has such a genesis cannot be upgraded.
- Where settlement's blocks are over a second apart, members and `collateral` wait longer for an action's block (469).
- The alerts on losses count only nodes that are ready (169), and ChainRefusing fires in a stall of the disks (170).

## Readers of the record

In a network that this version creates, a rollup block's hash is [that of its Ethereum header](../internal/record/README.md#blocks) (12).
The genesis says so with `ethereumHashes`. Existing networks keep their hashes, and no verdict depends on them.

[record.md](../docs/record.md) specifies version 3, and the sample record was written anew.

- A block's header begins with 3. An operator transaction may end in a `tag`, which its signature covers (62).
  A member takes a transaction with an even tag only once it has the block that the tag names (475).
- A new action, the *hold*, makes a block skip the withdrawals. A block takes 4,095 actions of clients instead of 4,096
  (149).
- A rollup block counts for a promise however late the statement comes. An oracle must keep each block that awaits
  statements, and more promises are tracked (64).
- A settlement block can hold 65,536 rollup blocks instead of 4,096, and then takes up to 8 MB. The page
  `{list: "none"}` leaves them out (112). `timeMs` can fall after a clock was wrong (142).
- An answer that can change, such as `unknown`, `pending` or the refusal of a claim, waits for one exchange between the
  members. It is `unavailable` while settlement has no majority (73, 74, 150).
- `keelhaul_getVerdict` waits for that exchange before it answers `pruned` too (432).
- While one oracle is down, a gateway answers `unavailable` where it answered `pruned` (31, 155).
- `keelhaul_getRetiredSigners` is new (151). `keelhaul_getSigners` takes a block that the node must have (5), and
  `keelhaul_getEvents` takes a list of beneficiaries (173). A filtered page may end sooner. `keelhaul_collateral` has
  `settlementHash` (214), and a page of events has `ageMs` (252).
- In the record's stream, `rebuild` is the member's oldest block, which may be earlier than the look-back (51).

## Speed

The fixes more than double the median latency, and **the p99 at full load is now above 15 ms even on a quiet machine**
([48](bugs/048-p99-over-15-ms.md)). The likely cause is the two round trips of
[permits and acknowledged legs](permits.md), which were not measured apart from the other fixes. Throughput
and memory are as before.

`workloads/steady.json` (40,000 requests a second for a minute) ran three times on each version, alternately, on one
32-core virtual machine. No promise broke, and every audit was clean. "This version" in the table had most of the fixes
up to bug 233.

| run | previous version: p50, p99 | stolen cores | this version: p50, p99 | stolen cores |
| --- | --- | --- | --- | --- |
| 1 | 5.7 ms, 198 ms | 14.2 | 12.6 ms, 20.7 ms | 1.2 |
| 2 | 5.0 ms, 13.8 ms | 5.7 | 13.7 ms, 135 ms | 12.2 |
| 3 | 4.8 ms, 11.0 ms | 1.7 | 12.6 ms, 19.3 ms | 0.4 |

Most of the later fixes, up to bug 282, were measured in the same way against 098f2fb, with under one core stolen in
every run. They cost about 0.4 ms at the median, and the three sequencers take 1.6 cores more. The likely cause of both
is that the leader checks every sender again (37). No promise broke, and every audit was clean.

| run | 098f2fb: p50, p99 | sequencers' cores | 8ced380: p50, p99 | sequencers' cores |
| --- | --- | --- | --- | --- |
| 1 | 13.7 ms, 29.5 ms | 3.4 | 13.8 ms, 21.2 ms | 4.9 |
| 2 | 13.6 ms, 21.1 ms | 3.3 | 14.7 ms, 23.3 ms | 5.1 |
| 3 | 13.7 ms, 21.4 ms | 3.4 | 14.1 ms, 22.0 ms | 4.9 |

The fixes from bug 316 to bug 394 cost nothing that this workload shows. The host was busiest in the first two runs. No
promise broke, and every audit was clean.

| run | 3dca979: p50, p99 | sequencers' cores | 751abbd: p50, p99 | sequencers' cores |
| --- | --- | --- | --- | --- |
| 1 | 16.2 ms, 51.6 ms | 5.2 | 15.4 ms, 40.8 ms | 5.2 |
| 2 | 14.1 ms, 23.9 ms | 5.1 | 14.3 ms, 22.7 ms | 5.1 |
| 3 | 14.2 ms, 22.2 ms | 5.0 | 14.0 ms, 21.3 ms | 5.0 |
