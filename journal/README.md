# The journal

The journal records how Keelhaul came to be as it is. Each file covers one decision: the problem and how we knew of it,
every option with its numbers, why we chose one, and what failed, wrong guesses included. The logs of runs and of
independent checks are in [runs/](runs).

The journal is history. Each file opens by saying what was decided and whether that still holds, and after that opening,
"now" means the time of the decision. Constants, identifiers and test names are those of that time. For the current
version, read [the README](../README.md) and [the concepts and glossary](../docs/concepts.md).

A few terms recur:

- The *baseline* is commit `17f9d05`, the first that did the whole job. The *first version* is commit `670e5d2`.
- The *floor* is a program that moves the same bytes along the same path as Keelhaul, and does no other work.
- An *independent* tester, check or review is a model that did not write the code, and not a person.
- A *gap* is a time without any receipt. The *worst 10 s* is the p99 of a run's worst 10 s window.
- *Stolen* or *withheld* cores are CPU time that a virtual machine's host gave to other tenants.
- Names such as steady.json are [workloads](../workloads/README.md). Names such as Quay and Ferrow are their chains.

## Aims

- [main-job.md](main-job.md): Keelhaul is judged by verified receipts a second, at a p99 under 15 ms, with no promise
  broken.
- [prior-designs.md](prior-designs.md): We took escrow, deterministic verdicts and signed Merkle roots from other
  designs, and found none that makes a position durable before signing it and pays for a miss.

## Promises

- [receipt-format.md](receipt-format.md): A receipt is an EIP-712 promise with a Merkle proof, under one signature for
  each batch.
- [admission.md](admission.md): Requests are replicated first and decided after the commit, so a deposed leader has
  nothing to undo.
- [bound-bundles.md](bound-bundles.md): A leg commits to its bundle and terms in its access list, and the record pays
  for a split that its victim reports.
- [chains-clock.md](chains-clock.md): A chain follows a step of its host's clock only as far as the other roles have gone.
- [cutoff.md](cutoff.md): The election timeout is 120 ms. The cut-off went from 500 to 320 ms, and permits.md took it
  back to 500 ms.
- [late-entries.md](late-entries.md): An entry that commits too late is placed anew, so a stalled disk breaks no
  promise.
- [legs-first.md](legs-first.md): The leader sends legs to the chains before it signs. permits.md later made it
  wait for their acknowledgements.
- [permits.md](permits.md): A leader decides only with a majority's permit, and signs only once the chains have the
  legs. Some failures at the worst instant still break promises, and no design avoids that.
- [early-permits.md](early-permits.md): A timely acknowledgement is the permit, and the leader gives back what it cannot use.
- [quickest-leads.md](quickest-leads.md): The lead goes to where a receipt would be quickest, and clients leave a gateway that limps.
- [one-judge.md](one-judge.md): One rule, on what each replica could deliver, says when a leader makes way.
- [failover-at-full-load.md](failover-at-full-load.md): A new leader gets the backlog at a pace, and a restart reads old
  copies only after the elections.
- [absent-follower.md](absent-follower.md): A seal waits for a slow failover, so no block closes early in case of one.
- [one-way-to-an-unknown-outcome.md](one-way-to-an-unknown-outcome.md): Every kind of call stays unknown by one rule, and a tag in its fees tells a withdrawal from an equal one.
- [lag.md](lag.md): Lag is measured by a ping that a chain answers only once it holds its legs. cutoff.md later lowered
  the limit.
- [repeats.md](repeats.md): The signer caches recent Merkle trees for repeated requests. budgets.md later moved older
  repeats off the hot path.
- [prices.md](prices.md): The required fee rises with the cube of the excess load, which makes filling blocks expensive.
- [budgets.md](budgets.md): Each chain has a budget for penalties, in two pools, and losses stay charged until the chain
  is healthy.
- [waiting-in-the-book.md](waiting-in-the-book.md): One call is one request, which waits in the book if it must.
- [lower-penalties.md](lower-penalties.md): A request gets the penalty that is on sale, unless it insists on more.
- [conservation.md](conservation.md): Chains join without ether and leave emptied, and a successor proves its ether or stops.
- [cashbook.md](cashbook.md): No disk holds a payout without the ledger that made it, so a recovery never guesses.
- [withdrawals.md](withdrawals.md): A user takes ether off a chain by a promised transfer, which three bounds keep a hostile chain from faking.
- [operator-key.md](operator-key.md): The operator's key can be replaced, and signs typed data from a file, a remote signer or offline.
- [open-promises.md](open-promises.md): Any sequencer lists a sender's open promises from its batches, with no index on a receipt's path.
- [pages.md](pages.md): Members and chains store the cashbook before any payout, and the leader asks for snapshots that bound and heal it.
- [money.md](money.md): Payouts go through a queue that headers count, fees are split evenly, and a surety stops farming.
- [limits-at-the-call.md](limits-at-the-call.md): Clients fix a request's blocks and expiry when they are called.
- [named-blocks.md](named-blocks.md): Every request of the clients has a first and a last block, which outlasts its call.
- [cancel-and-replace.md](cancel-and-replace.md): The clients sign anew with the same nonces, and report what final blocks have.
- [behind-proxies.md](behind-proxies.md): Clients work behind proxies, and errors quote only a URL's origin.
- [limits-by-any-clock.md](limits-by-any-clock.md): Any clock can refuse an expiry, a first block dates a request, and
  `maxBlocksAhead` keeps a second for its way.
- [replacing-by-nonce.md](replacing-by-nonce.md): A higher fee for the same nonce goes ahead of a waiting request, and evicts nothing.
- [unknown-is-no-value.md](unknown-is-no-value.md): What no node can tell is left out, and a look-up says how far back it reaches.

## Replication and recovery

- [replication.md](replication.md): The sequencers embed etcd's Raft library, with our own storage and timers.
- [changing-replicas.md](changing-replicas.md): The list of replicas is an entry of their log, and an exhaustive search
  checks it together with lost disks.
- [certificates.md](certificates.md): One authority, whose key the operator keeps, lets a node of any role join and leave.
- [suspect-disks.md](suspect-disks.md): A restarted replica is suspect, and does not count until the others have brought
  it up to date.
- [destructive-calls.md](destructive-calls.md): Every call that removes or overwrites data was read. A node drops only
  what fails its checksum, is due for pruning, or has a replacement.
- [override.md](override.md): After the loss of a majority of disks, an override is encoded in the Raft term, and
  accounts are imported from the chains. eras.md replaced the term's date.
- [catching-up.md](catching-up.md): A replica is ready only near the leader's commit index. state-by-lifetime.md
  replaced this file's snapshots of live state, its shortcut and its catch-up budget.
- [state-by-lifetime.md](state-by-lifetime.md): Checkpoints are incremental, in files of our own and not in Pebble.
- [braids.md](braids.md): Replicas are linked by striped connections of eight TLS connections, because one was too slow
  for catching up.
- [resends.md](resends.md): The leader drops the frames of ended sessions, and tells gateways which frames are only
  late.
- [outage.md](outage.md): The refused nonces and broken promises after an outage were not wrong answers, so no code
  changed.
- [retries-and-lost-legs.md](retries-and-lost-legs.md): Repeats of an old batch share one signature and wait before they
  are declined. A restarted chain holds back its seals while a sequencer still has legs for them.
- [late-claims.md](late-claims.md): A late claim or split shows its old blocks by Merkle paths, which a member adds, and only a
  broken promise is opened.
- [who-pays-for-a-miss.md](who-pays-for-a-miss.md): A surety repays no promise from an outage of the sequencers, which settlement
  witnesses. Signed acknowledgements would have let a team farm penalties.
- [paying-after-a-loss.md](paying-after-a-loss.md): What an override or a successor has lost is paid, and only once.
- [successors.md](successors.md): Settlement never goes back. Anchors reveal a rollback, and an offline command makes a
  new group or a successor network.
- [safe-defaults.md](safe-defaults.md): A new network listens narrowly, serves HTTPS and keeps a week of the record, and an existing one still upgrades.
- [receipts-on-disk.md](receipts-on-disk.md): A gateway writes each receipt before its answer, and syncs it afterwards.
- [holes.md](holes.md): Damage is a hole, which is repaired by hash before any election.
- [failed-fsync.md](failed-fsync.md): A log writes again what it cannot prove durable.
- [copies.md](copies.md): Settlement's members keep the chains' blocks. A second node of each chain writes a third as
  much, but existing networks have none.
- [same-blocks.md](same-blocks.md): A node with a twin seals only blocks whose payments it knows, and waits out a split
  until just before the deadline.
- [one-rule-for-sealing.md](one-rule-for-sealing.md): A chain seals what the decided log shows complete, and otherwise waits until
  just before the deadline. Receipts wait for an fsync at their chains. Early permits are gone.
- [receipt-at-the-commit.md](receipt-at-the-commit.md): A receipt waits for no chain, unless its client asks. Legs gather for 25 ms, and are
  written once.
- [relayed-legs.md](relayed-legs.md): A chain that reaches no sequencer fetches signed legs through settlement's members.
- [standbys.md](standbys.md): Both nodes of a chain seal, with no election. Gateways hold requests while a lone one restarts.
- [eras.md](eras.md): Settlement issues the sequencers' eras, and an override starts an empty log.
- [waits-tried.md](waits-tried.md): Seven prototypes that end a wait were dropped as unsafe or unfinished.
- [silent-witnesses.md](silent-witnesses.md): Why no election passed over a silent witness, before there were intact majorities.
- [intact-majority.md](intact-majority.md): An anchor that is written beside the log, with the entries of each write, lets an
  intact majority restart by itself. Written after the log, it saves 82 MB/s and costs a receipt 1 ms.
- [needed-follower.md](needed-follower.md): A follower without which nothing can be committed catches up unpaced. Three paces had
  made it take up to 6 s.
- [lost-anchors.md](lost-anchors.md): Sequencers that have mostly lost their anchors wait for the operator, since no other node
  knows their last receipts.
- [witnesses.md](witnesses.md): Restarted sequencers and members hear most of their witnesses in one way, and stop if one returns
  and knows better.
- [one-bad-chain.md](one-bad-chain.md): Restarted sequencers with intact anchors do without silent chains, and believe a
  single chain as far as it has a proof.
- [pauses-have-one-writer.md](pauses-have-one-writer.md): Every tool that can pause a chain notes that for a recovery.
- [gaps.md](gaps.md): After a long stop, a chain's block numbers go on and its seals move later, so a stop of any length
  costs the same.

## Structure and formats

- [evm-engine.md](evm-engine.md): An engine of our own executes each leg as it arrives, which gives `pending` and early results.
- [evm-for-ever.md](evm-for-ever.md): An EVM chain prunes its states and blocks, and a lost engine is rebuilt from a copy.
- [evm-moving.md](evm-moving.md): A running EVM chain joins with its state, and can leave with it.
- [evm-5000.md](evm-5000.md): Executed gas is sold again, and a seal writes its own state, for 5,000 token transfers a second.
- [results-stream.md](results-stream.md): A stream of results, whose cursor lets any node tell its reader of a change.
- [must-succeed.md](must-succeed.md): A gateway tries a request's legs, and the book checks that no rival has come since.
- [usual-contracts.md](usual-contracts.md): Multicall3 and others in block 0, bounded traces and simulations, and estimates for a whole batch.
- [evm.md](evm.md): An unmodified geth executes an EVM chain's blocks, and the book learns only their credits.
- [filters-as-values.md](filters-as-values.md): Any node reads a filter, and only the one that answers the client moves it on.
- [chain-parts.md](chain-parts.md): A chain is a state machine, a store, an RPC and a salvage, each a package.
- [sequencer-parts.md](sequencer-parts.md): The sequencer is made of parts that own their fields, and has named states.
- [sequencer-parts.md](sequencer-parts.md): Each stage of a request is a package, and the sequencer has named states.
- [wire-format.md](wire-format.md): Messages are protobuf with fixed numbers, and a handshake agrees on a version.
- [releases.md](releases.md): New rules start by one transaction of the operator.
- [no-service-under-old-rules.md](no-service-under-old-rules.md): Old disks open, and admit nothing until the upgrade is finished.
- [silent-gateways.md](silent-gateways.md): Clients leave a silent gateway when another answers a probe.
- [spreading-clients.md](spreading-clients.md): Each client has its own order of gateways, and its own times to move.
- [calls-between-nodes.md](calls-between-nodes.md): Nodes call each other over mutual TLS, in place of tokens.
- [files.md](files.md): Each disk has a manifest with its members, and each edited file has one strict parser.

## Speed

- [batching.md](batching.md): Nodes send at once when idle, and otherwise after a short interval. wait-once.md replaced
  the intervals, and state-by-lifetime.md the checkpoints.
- [wait-once.md](wait-once.md): One thread polls a gateway's sockets, and the goroutine that delivers an event runs the
  event loop.
- [pipeline.md](pipeline.md): The stages of a request run side by side, which halves the median and leaves the tail.
- [entry-pace.md](entry-pace.md): Entries follow the leader's disk. A sweep of ten factors finds that the disk is the path.
- [recovery-overlaps.md](recovery-overlaps.md): The thread that has read some requests recovers their senders, while another
  goes on reading.
- [cost-of-a-gateway.md](cost-of-a-gateway.md): The roofline of a gateway's request, cheaper digits for recovery, and why clients
  send no hints.
- [gateway-garbage.md](gateway-garbage.md): A gateway reuses the memory of a call, so that it seldom collects garbage.
- [tail.md](tail.md): The slowest requests wait for fresh memory, and for threads that queue beside idle cores.
- [spells.md](spells.md): Each process logs the cause of a slow second. The spells were the disk and the host. Voters take turns at checkpoints.
- [one-request.md](one-request.md): A trace of single requests finds no large stage outside the commit. Frames leave sooner, and large messages reuse their memory.
- [load-generator.md](load-generator.md): The load is signed ahead, and its pacers stand in for each other.
- [memory-and-ticks.md](memory-and-ticks.md): Empty tables and spare heap took the memory. The slowest threads wait behind chains.
- [lanes.md](lanes.md): Senders are recovered and hashes computed in SIMD lanes, with our own assembly for AVX-512 and
  AVX2.
- [hints.md](hints.md): The leader and the chains confirm the keys that a gateway has recovered, many in one sum.
- [ways-in.md](ways-in.md): Wallets and both clients got cheaper. Eleven changes for the cost and the tail at full load
  gained nothing.
- [leaders-cost.md](leaders-cost.md): The sequencers' cost lies in small entries. The leader gets more threads, and the book none of its own.
- [book-stages.md](book-stages.md): Parsing, look-ups and closing run beside the book's pass, which still misses 2 µs.
- [many-accounts.md](many-accounts.md): Thirty million accounts load in parallel, and a removed chain's are forgotten.
- [book.md](book.md): The book uses flat hash tables and prefetches its keys.
- [chain-work.md](chain-work.md): Chains prefetch accounts and reuse memory, and the book cleans up after the receipts
  are sent.
- [runtime.md](runtime.md): Each node gets a share of the cores, and huge pages where they help. runtime-settings.md
  removed this file's other settings.
- [cold.md](cold.md): Nodes touched their memory ahead of use, because a host can take free memory back.
  runtime-settings.md removed that.
- [slack.md](slack.md): Messages ran on pooled coroutines, and background roles got long time slices.
  runtime-settings.md removed both.
- [runtime-settings.md](runtime-settings.md): Only huge pages, a heap ballast and a share of the cores gain enough to
  stay.
- [disk.md](disk.md): Background writes are rate-limited, and files are removed gradually. state-by-lifetime.md and
  log-has-the-disk.md replaced much of this.
- [reuse.md](reuse.md): Logs recycle their pruned files, which makes an fsync quicker. The gain in tail latency did not
  repeat.
- [the-disk-behind-the-receipt.md](the-disk-behind-the-receipt.md): The scrubbers' readahead was the disk's largest burst. Background
  pieces are written at random moments.
- [bytes-behind-the-receipt.md](bytes-behind-the-receipt.md): Every byte that the nodes write. Blocks are compressed, and checkpoints rarer.
- [fewer-bytes.md](fewer-bytes.md): Members take turns at a chain's checkpoints. What else they could save, and at what price.
- [the-write-path.md](the-write-path.md): What slows the fsync of a replica. A busy log fills its next file ahead, and the anchor still carries the entries.
- [where-the-time-goes.md](where-the-time-goes.md): The time, cores and bytes of a request on one machine, beside the least. The disk has a slow state, which limits only new bytes.
- [cost-behind-the-receipt.md](cost-behind-the-receipt.md): The time and memory of chains, members and oracles. Balances stay sorted.
- [log-has-the-disk.md](log-has-the-disk.md): Background writers back off when the disk is slow, and settlement writes
  its data once. holes.md removed the hard links that did so.
- [soak.md](soak.md): Long runs missed 15 ms mostly because the virtual machines slowed down. Old segments now leave the
  page cache.
- [bodies.md](bodies.md): Replicating digests instead of request bodies gained too little, so we removed it.
- [scale.md](scale.md): On separate machines, the bottleneck is the leader's link to its followers. A second trial of
  digests changed nothing.
- [sharing.md](sharing.md): Under heavy load gateways copy frames to the followers, which deliver legs and check senders.
  That beat followers that relay, and separate stores. one-path.md later deleted it.
- [one-path.md](one-path.md): The leader sends and checks every frame, at every load.
- [the-leaders-link.md](the-leaders-link.md): Followers could forward legs, which breaks more promises in an outage, and entries, which slows receipts. Both are patches.
- [machines.md](machines.md): Separate machines, up to 300,000 a second: the ceiling, a surge and losses of power.
- [where-the-time-goes-on-machines.md](where-the-time-goes-on-machines.md): On separate machines, receipts wait for the leader's links. A leader that placed entries anew at every cut-off lost a tenth of its rate.
- [wide-record.md](wide-record.md): The record takes a million promises a block, and `init --rate` sizes a network.
- [search.md](search.md): The bench starts a new network for each rate when it searches for the highest rate.
- [idle.md](idle.md): Idle nodes tick less often, and small machines run the nodes without the race detector.
- [many-chains.md](many-chains.md): Accounts and entries cost nothing for the chains that they do not concern, and each
  limit counts either blocks or time.

## Users and operators

- [registry.md](registry.md): The list of chains is versioned state of the record, and each node holds a snapshot that
  never changes. A chain leaves once the record provably has all its promises, judged.
- [subscriptions.md](subscriptions.md): Each subscriber has a cursor, and is served with pages from an oracle.
- [sequenced.md](sequenced.md): Followers sign and serve the stream of promises, and the leader only says how far they may.
- [pruned-index.md](pruned-index.md): Chains and members index pruned transactions, and fill their gaps from each other.
- [resolver.md](resolver.md): One resolver in the gateway says whether a request was paid, and says no only with proof.
- [cost-of-each-read.md](cost-of-each-read.md): What each read costs at two loads, and what bounds it.
- [finding-promises.md](finding-promises.md): Oracles index hashes and addresses in sorted files, and leaders keep their
  signatures.
- [limits.md](limits.md): A connection over its rate is slowed, and an address or key is refused. overload.md replaced
  this file's shedding.
- [overload.md](overload.md): A message is accepted only if it leaves as much capacity free as its client has waiting.
- [standing-queue.md](standing-queue.md): A flood queues fairly at the gateway, and only a queue that does not shrink is
  refused.
- [grants.md](grants.md): The leader grants what each gateway may have under way. That replaced the budgets of the next two files.
- [one-rate-for-all-gateways.md](one-rate-for-all-gateways.md): Gateways judge a cut by the leader's total rate, since by their own they outbid
  each other.
- [budget.md](budget.md): Only a flood cuts what a gateway may have under way, and a long round trip does not.
- [crowds.md](crowds.md): Idle subscribers sleep in groups, idle connections are closed first, and waiting for verdicts
  has rates of its own.
- [waiting-batches.md](waiting-batches.md): A client's batch that waits in the book gives up its turn, and other calls
  share a WebSocket meanwhile.
- [public-ports.md](public-ports.md): All work on a public port runs in turns that a fair queue hands out, so reads
  cannot stall a node.
- [memory-allowance.md](memory-allowance.md): When client memory is full, a node evicts from the address that holds the
  most.
- [adding-gateways.md](adding-gateways.md): A second certificate authority lets an operator add and remove gateways at
  run time.
- [dashboard.md](dashboard.md): A gateway polls the nodes only while someone views the dashboard, and shares the result.
- [wrong-answers.md](wrong-answers.md): A stale oracle answers only what cannot change, among other small fixes.
- [manual.md](manual.md): The manual is a guide for three jobs, and reference for the rest.
- [operating.md](operating.md): The operator's guide worked on separate machines, but systemd and Docker were not tried.
- [retired-keys.md](retired-keys.md): Clients accepted later deadlines than a retired key was registered for, so the
  registration is now 120 s longer.
- [ethereum-specification.md](ethereum-specification.md): The Ethereum methods were compared with their specification
  and with go-ethereum.

## Testing

- [ci.md](ci.md): `make test` runs lanes in three stages, and each real network waits for the cores that it names.
- [simulation.md](simulation.md): A seeded simulation drives the nodes' real logic, and found nine bugs in its first
  runs.
- [whole-nodes.md](whole-nodes.md): The shipped commands run on a simulated kernel. Its seeds found 9 of 20 old bugs.
- [cost-of-a-seed.md](cost-of-a-seed.md): Such a seed has no one large cost, and became only a little cheaper.
- [power-cuts.md](power-cuts.md): The storage code is tested on an in-memory file system that loses unsynced changes.
- [readability.md](readability.md): The packages are grouped by role, private words gave way to standard terms, and two
  new readers found statements that were false.
- [contradictions.md](contradictions.md): Where two documents disagreed, the stronger promise stands, and a shortfall of
  the code is a bug.
- [schedules-in-go.md](schedules-in-go.md): The checker plays and evaluates the fault schedules, which two Python
  scripts used to do.
- [bugs.md](bugs.md): This is the list of the bugs that tests, reviews and checks found in the first version, with their
  fixes.
- [bugs/README.md](bugs/README.md): This is the index of the bugs that were found later, with the state of each. Each
  has a file that says how it showed, what caused it, and what its fix cost.

## Runs and checks

These files decide nothing. Later figures replace earlier ones, and [the page on performance](../docs/performance.md)
has the latest figures.

- [runs/baseline.md](runs/baseline.md): The baseline, `17f9d05`, carried the load, but missed 15 ms by a factor of 20 to
  100.
- [runs/checks.md](runs/checks.md): The first four independent checks found nothing lost or unpaid, but some slow
  recoveries and broken promises.
- [runs/final.md](runs/final.md): The last check of the first version did not pass, and lists its 34 failures.
- [runs/first-figures.md](runs/first-figures.md): The first version met 15 ms in some short runs on one machine, and
  missed it in most soaks and on separate machines.
- [runs/recovery-figures.md](runs/recovery-figures.md): With late entries and incremental checkpoints, stalls broke no
  promise, and a restart took under 3 s.
- [runs/check-of-stalls.md](runs/check-of-stalls.md): An independent check of that work found three rare ways in which
  promises still break.
- [runs/check-of-the-answers.md](runs/check-of-the-answers.md): An independent check of named blocks, cancellations and late
  claims found no double payment, and five bugs, of which one is open.
- [runs/check-of-wake-ups.md](runs/check-of-wake-ups.md): An independent check of the poller and the event loop found
  eight bugs, which were fixed.
- [runs/check-of-overload-and-disk.md](runs/check-of-overload-and-disk.md): An independent check found three bugs in
  overload and in removing gateways, which were fixed, and none in the disk code.
- [runs/speed-figures.md](runs/speed-figures.md): The new hot path met its aims for memory and bytes written, and missed
  those for latency and cores.
- [runs/check-of-the-new-path.md](runs/check-of-the-new-path.md): An independent check of the new hot path failed in two
  ways. After the fixes, neither failure recurred and nothing was lost, but some limits on time were missed again.
- [runs/schedules-after-the-fixes.md](runs/schedules-after-the-fixes.md): At full load on a busy host, the fixed code
  lost nothing, and missed the limits on latency and on the return from an outage.
- [runs/figures-before-the-fixes.md](runs/figures-before-the-fixes.md): The version before the fixes met 15 ms in most
  short runs, and its throughput ended at 164,000 a second.
- [changes-of-the-fixes.md](changes-of-the-fixes.md): This lists what 400 fixes changed, up to commit 818bb0a. They more
  than doubled the median latency.
- [runs/right-answers-check.md](runs/right-answers-check.md): An independent check of 46,182 sends through faults found
  no loss or double payment, and nine other faults.
- [runs/changed-tests-check.md](runs/changed-tests-check.md): An independent check of the redesign's tests restored 15,
  one of which found a bug that had returned.
- [runs/check-of-intact-restarts.md](runs/check-of-intact-restarts.md): An independent check of restarts by an intact majority found
  nothing lost, and that a restart lifted the stop over lost history.
- [runs/one-history-check.md](runs/one-history-check.md): An independent check of recovery on real processes made 13
  finds, several of which gave two histories.
- [runs/old-scripts-check.md](runs/old-scripts-check.md): An independent check with 101 scripts of old bugs found no new
  loss or wrong answer, and a slower return from a long stop.
- [runs/scripts-of-the-reviews.md](runs/scripts-of-the-reviews.md): The scripts of the independent reviews found one wrong
  answer, and a killed network of 818bb0a opened with nothing missing.
- [runs/one-history-figures.md](runs/one-history-figures.md): The redesign takes about 4% more processor time, and
  settlement writes six times as much.
- [runs/rollups-and-evm-check.md](runs/rollups-and-evm-check.md): An independent check of changing chains, old programs and
  EVM chains found four bugs, and nothing promised that geth rejects.
- [runs/fresh-seeds.md](runs/fresh-seeds.md): An independent check with 2,141 seeds of whole nodes, and a review, found
  two bugs in recovery, and an excuse of the judge that no guarantee allowed.
- [runs/seeds-of-release-2.md](runs/seeds-of-release-2.md): An independent check with over 2,500 stories of whole nodes found
  one wrong answer, and two limits that the judge did not know.
- [runs/seeds-of-release-3.md](runs/seeds-of-release-3.md): An independent review of shared work, the stream and the book's
  stages, with fresh seeds and planted bugs, found five wrong answers, and no loss or fork.
- [runs/cost-of-release-5.md](runs/cost-of-release-5.md): The fixes add 2 to 3 ms to a receipt, and about one core.
- [runs/final-check-of-release-5.md](runs/final-check-of-release-5.md): A record at full load, the workloads, and the old scripts.
- [runs/final-check-of-release-6.md](runs/final-check-of-release-6.md): Seven schedules at full load, a public network among them, and what failed.
- [runs/figures-of-release-6.md](runs/figures-of-release-6.md): Release 6 in turn with release 5 and the baseline, and every workload that fits one machine.
- [runs/scripts-of-release-5.md](runs/scripts-of-release-5.md): Of 152 scripts of known bugs, 133 hold, and 17 could not run.
- [runs/further-finds-in-release-4.md](runs/further-finds-in-release-4.md): The reports of bugs 1703 and 1720 to 1733.
- [runs/seeds-of-release-4.md](runs/seeds-of-release-4.md): 119,000 fresh seeds of the cores passed, and four of 2,065 stories
  of whole nodes failed.
- [runs/review-of-changed-judges.md](runs/review-of-changed-judges.md): Which changed fault tests of releases 3 and 4 are as
  strict as before, and which guarantees became weaker.
- [runs/check-of-failover.md](runs/check-of-failover.md): An independent check of failover, standbys, changes of replicas
  and the upgrade found seven bugs, and no lost receipt or position given twice.
- [runs/check-of-money-and-terms.md](runs/check-of-money-and-terms.md): An independent check of payouts, bound bundles and
  the stream found a way to farm splits.
- [runs/check-of-removals.md](runs/check-of-removals.md): An independent check of chains that leave among faults found that
  one contract could cut every balance.
- [runs/check-of-the-cashbook.md](runs/check-of-the-cashbook.md): An independent check of the cashbook on real processes found
  five bugs, and no user who lost a wei in 40 random recoveries.
- [runs/check-of-late-claims.md](runs/check-of-late-claims.md): An independent check of late claims, sureties and the vault found
  five bugs, and no wrong payment on real processes.
- [runs/check-of-changes.md](runs/check-of-changes.md): An independent check of faults during an upgrade, changes of
  membership and payouts, with how its record judges each guarantee.
- [runs/check-of-sharing-and-crowds.md](runs/check-of-sharing-and-crowds.md): An independent check of shared work, upgrades,
  overload and crowds found no loss of a promise, one bug of the bench, and answers lost at a full gateway.
- [runs/check-of-the-new-path.md](runs/check-of-the-new-path.md): An independent check of receipts at the commit found no wrong
  answer, a crash of gateways, and two bugs of a chain's slow disk.
- [runs/figures-of-release-7.md](runs/figures-of-release-7.md): Release 7 in turn with release 6, at the full load: as quick, on a disk that stayed quick.
- [runs/machines-of-release-7.md](runs/machines-of-release-7.md): Release 7 on separate machines: where the time goes, floods, and the changes to the link and to overload.
- [runs/machines-of-release-6.md](runs/machines-of-release-6.md): Release 6 on separate machines: the ceiling, an hour at 100,000 a second, surges and losses of power.
- [runs/machines-of-release-4.md](runs/machines-of-release-4.md): On separate machines, release 4 served everything 2 s after a
  surge, and lost no receipt to losses of power once its stores had pruned.
- [runs/figures-of-release-2.md](runs/figures-of-release-2.md): Release 2 met 15 ms in two runs of three, did not carry
  twice the load, and failed two rules of the fault schedules.
- [runs/figures-of-release-3.md](runs/figures-of-release-3.md): Release 3 met 15 ms in three runs of three, but its p99
  at twice the load on one machine is worse than release 2's.
- [runs/figures-of-release-4.md](runs/figures-of-release-4.md): Release 4 meets 15 ms on a quiet host, and every workload
  had a clean audit. One run stalled for seconds with no fault.
- [runs/cost-of-release-7.md](runs/cost-of-release-7.md): Release 7 against release 6. The first fixes cost about 5%, and the last show no cost.
- [runs/schedules-of-release-7.md](runs/schedules-of-release-7.md): Three of the six fault schedules held their limits at full load.
- [runs/seeds-of-release-5.md](runs/seeds-of-release-5.md): Fresh seeds of whole nodes by commit, and what failed.
- [runs/check-of-the-last-fixes.md](runs/check-of-the-last-fixes.md): An independent check of release 6's last fixes, and of the tests that they changed.
- [runs/check-of-the-lead-and-overload.md](runs/check-of-the-lead-and-overload.md): An independent check of G16 and G58, and why refusals outlasted
  their cause.
- [runs/check-of-who-leads.md](runs/check-of-who-leads.md): An independent check of G58, with what held and what did not.
- [runs/check-of-the-write-path.md](runs/check-of-the-write-path.md): Power cuts down to the device, lost anchors, and a failover that fetches twice.
- [runs/check-of-the-evm-engine.md](runs/check-of-the-evm-engine.md): Random contracts under faults, with each early result compared to the final one.
- [runs/check-of-results-and-pruning.md](runs/check-of-results-and-pruning.md): Streams, trials and pruned reads against stock geth under faults, and two ways to a penalty.
- [runs/release-6-under-one-generator.md](runs/release-6-under-one-generator.md): Releases 5 and 6 at the full load, with the same load generator.
- [runs/cost-of-the-new-path.md](runs/cost-of-the-new-path.md): The new path against release 5, at the full load.
- [runs/failures-before-release-7.md](runs/failures-before-release-7.md): Each test that failed on the way to release 7, and why.
- [runs/twenty-rounds-and-the-scripts.md](runs/twenty-rounds-and-the-scripts.md): The tests that allow no refusal passed 30 rounds, and 267 scripts found no new bug.
- [runs/final-check-of-release-7.md](runs/final-check-of-release-7.md): No loss or wrong answer in 37 million promises, but three of four runs missed a limit.
- [runs/checks-of-the-last-fixes-of-release-7.md](runs/checks-of-the-last-fixes-of-release-7.md): What nine independent checks found, the tests that failed, and the leads that are left.
- [runs/check-of-exits-and-keys.md](runs/check-of-exits-and-keys.md): An independent check of withdrawals, open promises, the operator's key, and chains that join and leave.
- [runs/review-of-the-tests-of-release-7.md](runs/review-of-the-tests-of-release-7.md): Which tests and guarantees release 7 has changed, and what stands.
- [runs/review-of-judges-in-release-6.md](runs/review-of-judges-in-release-6.md): Which changed tests and judges had become looser,
  and which bugs were closed too soon.
- [runs/check-of-the-tests-of-the-new-path.md](runs/check-of-the-tests-of-the-new-path.md): Which tests the receipt at the commit
  and the intact majority made looser, and one rollback that is no longer noticed.
- [runs/review-of-the-tests-of-scale-and-features.md](runs/review-of-the-tests-of-scale-and-features.md): Which tests the work on scale
  and features made looser, and what holds the new arithmetic.

## Old words, for readers of old commits

Old commits use private words that the code, the documents and the journal have since replaced. Some files of the
journal keep an old word in their names, so that references to them stay valid.

| old word | present term |
| --- | --- |
| adoption (of accounts) | import of accounts; accounts chunk |
| ballot | hard state |
| beat, stand, standing | heartbeat |
| boot | incarnation |
| borrow, lender (on disk) | reference, source log |
| braid, strand | striped connection, stripe |
| breach | promise outcome |
| bringer | the goroutine that delivers the event |
| chores | cleanup |
| cleared | may replicate |
| condition (of a sequencer) | admin status |
| court | evidence |
| cut (in settlement) | pending block |
| desk | action API |
| door, room | load shedder, capacity |
| doubt | stall, unconfirmed leg or unknown outcome |
| errand | pending request |
| feed | subscription, leg source or record endpoint |
| fit | can lead |
| fold | apply a block; replay |
| frame (between nodes) | message envelope. A frame is now only a gateway's group of requests |
| gate | block window (admission), port guard (rate limits) or readiness check (settlement) |
| horizon, reach | look-back, max deadline lead |
| keeper | block writer |
| landing | inclusion |
| line | recovery queue |
| mark | commit cursor |
| marker | recovery barrier |
| mend | fix |
| mesh | transport |
| move | operator transaction |
| order, obey | admin request, handle |
| pace, path (in cryptography) | batch sizes, backend |
| pass (a credential) | node token |
| patience, rest | timeout, backoff, interval or delay |
| point | entry ID |
| ration | catch-up budget |
| reign | leader state |
| rota | endpoint pool |
| rouse | wake |
| ruling | block verdicts |
| sighting | chain status (nodes) or observation (bench) |
| spare (a file) | recycled file |
| stands still | stalls |
| stranger | unauthenticated client |
| survey | poll |
| ticket | frame ID |
| turn (of a gateway) | poll round; batch of requests |
| unhurried, trickle | rate-limited, paced writeback |
| view | settlement status |
| visit | public call on the event loop |
| vouched | force-trusted |
| warm | prefetch |
| the way of a receipt | the hot path |

## Old packages

All these paths are under `internal/`. `chain`, `gateway`, `oracle`, `record`, `sequencer` and `settlement` kept their places.

| old package | present package |
| --- | --- |
| `cold` | `platform/flatmap` |
| `fair` | `platform/fairqueue` |
| `lanes` | `platform/batchcrypto` |
| `limit` | `platform/ratelimit` |
| `mesh` | `platform/transport` |
| `replog` | `platform/raftlog` |
| `wallet` | `gateway/ethrpc` |
| `config` | `platform/config` and `core/genesis` |
| `accounts`, `ethtx`, `protocol`, `refusal`, `wire` | the same names under `core/` |
| `checkpoint`, `disk`, `heap`, `jsonrpc`, `node`, `poll` | the same names under `platform/` |
| `admin`, `admission` | the same names under `sequencer/` |
| `ledger` | `record/ledger` |
| `dashboard`, `monitor` | the same names under `ops/` |
| `audit`, `bench`, `demo`, `devnet`, `fuzztest`, `history`, `sim`, `workload` | the same names under `testing/` |
