# Bugs

Each file says who found a bug, how it showed, what caused it, how it was fixed and at what cost, and which test shows
it. Bugs 1 to 48 were collected from the journal and the documents, and independent testers found nearly all the others.
Many from 175 on were caused by an earlier fix, or were left over by one. The numbers are not those of the older
[list](../bugs.md).

A bug's file is the only place to edit: `go test ./docs -rewrite` writes this index, the
[known issues](../../docs/known-issues.md) and the README's list from these fields. Run it after a merge too, since it
overwrites any conflict in what it writes.

| field | what it holds |
| --- | --- |
| State | `fixed`, `partly fixed`, `open` or `limit`. A *limit* has a proof in its file that no fix exists, or lies in another program. It is no known issue, and the manual states it where a user would meet it. |
| Kind | For a bug that is open or partly fixed: `loss`, `wrong answer`, `broken promise`, `slow or stopped`, `missed answer`, `attack` or `weak test`. |
| Known issue | For such a bug: what a user can still meet, with the guarantees that it breaks. |
| In short | For such a bug, if its title no longer says what is left: one short sentence, for the README. |
| No test | For such a bug, if no test names it in `knownbug.Expect`: why none does. |

The command removes the last four from a bug that is no longer open.

<!-- generated by go test ./docs -rewrite -->

| number | bug | state |
| --- | --- | --- |
| 1 | [A chain that crashes during a rebuild forgets its highest promise](001-rebuild-forgets-highest-promise.md) | fixed |
| 2 | [An override can give a position twice, and cannot reopen a chain that lost its disk](002-override-limits.md) | fixed |
| 3 | [With five settlement members, a queued truncation can remove bytes that the record points at](003-queued-truncation-removes-record.md) | fixed |
| 4 | [A chain acknowledges legs before they are durable, and may seal without them](004-chain-seals-without-acknowledged-legs.md) | fixed |
| 5 | [Clients can accept a retired key's receipt that nobody can claim](005-retired-key-unclaimable.md) | fixed |
| 6 | [A request is refused, and is executed all the same](006-refused-and-executed.md) | limit |
| 7 | [`eth_sendBundle` promises a later block than `blockNumber` or `maxTimestamp` allows](007-bundle-gets-later-block.md) | fixed |
| 8 | [A settlement member reports ready while far behind](008-member-ready-while-behind.md) | fixed |
| 9 | [A node whose disk corrupts data still reports ready](009-corrupt-node-reports-ready.md) | fixed |
| 10 | [Impossible void positions, or impossible Raft messages, crash the sequencers](010-unchecked-peer-messages.md) | fixed |
| 11 | [The TypeScript client's two ways of sending do not share nonces](011-typescript-nonces-not-shared.md) | fixed |
| 12 | [Ethereum reads that are wrong or fail](012-ethereum-reads.md) | fixed |
| 13 | [A wallet waits for ever after its promise broke](013-wallet-waits-after-broken-promise.md) | partly fixed |
| 14 | [Small wrong answers](014-small-wrong-answers.md) | fixed |
| 15 | [Losing the leader while a follower is behind breaks promises, and can take over 3 s](015-leader-lost-while-follower-behind.md) | partly fixed |
| 16 | [Losing the leader just after a disk stall breaks promises](016-leader-lost-just-after-a-stall.md) | fixed |
| 17 | [Receipts that clients hold break when all sequencers vanish](017-held-receipts-break-when-all-die.md) | fixed |
| 18 | [A paused leader signs receipts for blocks that have sealed](018-paused-leader-signs-for-sealed-blocks.md) | fixed |
| 19 | [Promises are born broken after a leader dies in a stall, or all die](019-born-broken-after-a-death.md) | fixed |
| 20 | [An overload after an outage may never end](020-slow-leader-keeps-the-lead.md) | fixed |
| 21 | [Old repeats get `outcome_unknown` instead of their promise](021-old-repeats-declined.md) | partly fixed |
| 22 | [On slow disks almost nothing is served](022-slow-disks-serve-nothing.md) | partly fixed |
| 23 | [Deciding many late entries at once holds the event loop](023-late-entries-hold-the-event-loop.md) | fixed |
| 24 | [Service waits although a majority of the sequencers is up](024-majority-waits.md) | fixed |
| 25 | [`outcome_unknown` comes later than G16's 5 s](025-outcome-unknown-after-5s.md) | fixed |
| 26 | [Overload refuses light clients, and slowly](026-overload-refuses-light-clients.md) | partly fixed |
| 27 | [A slow reader of a checkpoint can fill the sender's disk](027-no-pruning-during-transfer.md) | fixed |
| 28 | [A replica that reads slowly is dialled again and again](028-slow-replica-redialled.md) | fixed |
| 29 | [Unfiltered subscribers can fall behind for good at full load](029-unfiltered-subscribers-fall-behind.md) | partly fixed |
| 30 | [The limits on restarts and on resuming after a stall are missed](030-limits-on-restarts.md) | partly fixed |
| 31 | [A relayed call waits for its whole deadline if one server errs and the next is paused](031-relayed-call-waits-for-paused-node.md) | fixed |
| 32 | [Suspending the machine, or a jump of a chain's clock, breaks promises](032-suspension-or-clock-jump.md) | fixed |
| 33 | [Four failures in long runs were never explained](033-never-explained.md) | partly fixed |
| 34 | [Whoever holds a bundle can land one leg alone, or make itself the beneficiary](034-one-leg-alone.md) | fixed |
| 35 | [Account tables grow without bound, until the sequencers run out of memory](035-account-tables-without-bound.md) | fixed |
| 36 | [One chain can stop all promising by reporting a promise that the sequencers lack](036-one-chain-stops-all.md) | fixed |
| 37 | [A compromised gateway can name false senders, and collect the penalties](037-gateway-names-false-senders.md) | fixed |
| 38 | [A dishonest operator, or a stolen signing key, takes all unreserved collateral at once](038-operator-takes-unreserved-collateral.md) | partly fixed |
| 39 | [A removed gateway keeps its HTTP connections, and a node with an old `network.toml` accepts it again](039-removed-gateway-accepted-again.md) | partly fixed |
| 40 | [Node tokens travel over plain HTTP and can be reused, and certificates never expire](040-node-tokens-can-be-reused.md) | fixed |
| 41 | [A watcher gains up to 192 ether of large penalties, and 1,500 of ordinary ones, from an outage that it can see](041-watcher-gains-from-outage.md) | open |
| 42 | [Anyone can raise the suggested fee cheaply, or get wallets refused that pay it](042-suggested-fee-can-be-raised.md) | open |
| 43 | [Some floods cost their sender little, and slow others](043-cheap-floods.md) | partly fixed |
| 44 | [The fault tests under load used a cut-off of 3 s, and excused `overloaded`](044-fault-tests-with-a-long-cutoff.md) | fixed |
| 45 | [The judges allowed more than the documents promise](045-judges-allow-too-much.md) | fixed |
| 46 | [Tests were relaxed after they had failed](046-tests-relaxed-after-failing.md) | fixed |
| 47 | [Some checks have never been run on this version](047-never-run.md) | partly fixed |
| 48 | [The p99 of 15 ms is not met](048-p99-over-15-ms.md) | open |
| 49 | [A settlement member or oracle that meets a record of another version erases it](049-upgrade-erases-record.md) | fixed |
| 50 | [`keelhaul init` overwrites the operator's only keys if genesis.json is missing](050-init-overwrites-keys.md) | fixed |
| 51 | [Replacing disks one at a time erases up to a week of the record](051-new-disks-erase-history.md) | fixed |
| 52 | [A chain that restarts on an old disk erases every transaction and Ethereum receipt](052-rebuild-erases-receipts.md) | fixed |
| 53 | [A chain that is started with another chain's `--data` erases that chain's history](053-chain-erases-another-chains-data.md) | fixed |
| 54 | [A signing key that was rotated on its host is destroyed by the next `ship`](054-ship-overwrites-rotated-key.md) | fixed |
| 55 | [Two `keelhaul archive` runs that overlap damage a finished archive file](055-archive-twice-at-once.md) | fixed |
| 56 | [`admin replace` silently undoes another edit that runs at the same time](056-replace-loses-concurrent-edits.md) | fixed |
| 57 | [`keelhaul send --out` pays, then fails on a bad path, and the receipt is lost](057-send-out-loses-receipt.md) | fixed |
| 58 | [A caller who resends after `nonce_too_high` pays twice if a gateway was paused](058-paid-twice-after-nonce-too-high.md) | fixed |
| 59 | [A new `Send` of an equal payment returns the receipt of an earlier one](059-same-call-gets-old-receipt.md) | fixed |
| 60 | [Twenty awaited ethers payments all succeed, and only eight are made](060-ethers-payments-collapse.md) | fixed |
| 61 | [Both pipelines read the caller's call after `Send` has returned](061-send-keeps-callers-call.md) | fixed |
| 62 | [With one settlement member cut off, `collateral deposit` confirms deposits that never happen](062-deposit-confirmed-but-lost.md) | fixed |
| 63 | [The TypeScript SDK accepts a forged receipt that can never be claimed](063-typescript-accepts-unclaimable-receipt.md) | fixed |
| 64 | [Kept promises are judged broken if the sequencers are down for over 390 blocks](064-late-statement-judged-broken.md) | fixed |
| 65 | [If settlement's leader loses its links to the chains, kept promises are paid as broken](065-settlement-leader-cut-from-chains.md) | fixed |
| 66 | [With slow commits, settlement makes blocks but records no statement](066-slow-settlement-records-nothing.md) | fixed |
| 67 | [A chain with a long backlog keeps other chains' blocks out of the record](067-backlog-starves-other-chains.md) | fixed |
| 68 | [With a gas limit above 22 billion, the book promises a block that settlement can never accept](068-block-too-long-for-settlement.md) | fixed |
| 69 | [Restored sequencers sign a sequence number again if the chain that knows it starts late](069-sequence-signed-twice.md) | fixed |
| 70 | [Putting a newer disk back after a restore leaves the sequencers with different books](070-newer-disk-splits-the-books.md) | fixed |
| 71 | [A newer disk cannot be put back after a restore](071-newer-disk-cannot-be-put-back.md) | fixed |
| 72 | [A sequencer with a stale genesis.json joins unnoticed](072-other-genesis-joins.md) | fixed |
| 73 | [One settlement member that is cut off makes both clients hang, and call honored promises `unknown`](073-cut-off-member-hangs-clients.md) | fixed |
| 74 | [While one settlement member is paused, gateways call recorded promises `unknown`, and take verdicts back](074-paused-member-takes-verdicts-back.md) | fixed |
| 75 | [An oracle that follows a lagging member stays behind and ready for good](075-oracle-stays-with-lagging-member.md) | fixed |
| 76 | [An oracle that restarts while one member is cut off reports ready too early](076-oracle-ready-before-caught-up.md) | fixed |
| 77 | [A follower that the leader cannot hear stays ready](077-unheard-follower-ready.md) | fixed |
| 78 | [A chain on an empty disk answers reads before it has caught up](078-stale-reads-while-catching-up.md) | fixed |
| 79 | [A chain on an empty or old disk seals a different block under a number that it has already shown](079-shown-block-rewritten.md) | fixed |
| 80 | [One bad answer from one gateway is final](080-bad-answer-is-final.md) | fixed |
| 81 | [The TypeScript SDK reports `invalid_receipt` for a valid promise if it cannot refetch the signers](081-invalid-receipt-for-made-payment.md) | fixed |
| 82 | [After `outcome_unknown`, a resend tells the user to sign again once 70 s have passed](082-late-resend-says-sign-again.md) | fixed |
| 83 | [A wallet that repeats a transaction whose promise was replaced gets "nonce too low" early](083-wallet-repeat-refused-early.md) | fixed |
| 84 | [After a wallet resends a transaction whose promise broke, `getReceipt` still gives the old promise](084-wallet-receipt-says-broken.md) | fixed |
| 85 | [`eth_sendRawTransactionSync` reports success with a `keelhaulReceipt` for a broken promise](085-sync-returns-the-broken-receipt.md) | fixed |
| 86 | [A stream of all future events skips those that happen while its first call fails over](086-stream-skips-at-start.md) | fixed |
| 87 | [A burst makes the TypeScript SDK time out its own calls](087-typescript-starves-its-calls.md) | fixed |
| 88 | [On a slow but working link, no payment gets its receipt, and a stream hangs](088-slow-link-gets-no-receipts.md) | fixed |
| 89 | [On SIGTERM a gateway exits without answering calls that it has forwarded](089-sigterm-drops-forwarded-calls.md) | fixed |
| 90 | [An HTTP client that closes its sending side gets its transaction executed, but no answer](090-half-closed-client-unanswered.md) | fixed |
| 91 | [`WaitVerdict` fails with `claim_expired` in an outage, for a promise that was honored](091-wait-verdict-fails-in-outage.md) | fixed |
| 92 | [`keelhaul verify --network F --tx` calls honest receipts invalid after an outage of settlement](092-offline-verify-rejects-honest-receipt.md) | fixed |
| 93 | [One settlement member's corrupt disk ends the Go client's calls](093-no-failover-from-corrupt-member.md) | fixed |
| 94 | [A claim in the last block of its window is paid, but the call answers `claim_expired`](094-last-block-claim-refused-but-paid.md) | fixed |
| 95 | [Before `genesisTimeMs`, the network gives receipts that the clients reject](095-receipts-before-the-genesis-time.md) | fixed |
| 96 | [A nearly idle gateway refuses almost half of a client's requests as `overloaded`](096-light-load-overloaded.md) | fixed |
| 97 | [Concurrent transfers from one viem account are refused as "nonce too high"](097-parallel-wallet-sends-refused.md) | fixed |
| 98 | [A chain resets its own gateway's connections, so ordinary reads fail](098-relayed-reads-evicted.md) | fixed |
| 99 | [After the sequencers were away for 30 s, the book counts honored promises as lost](099-losses-that-were-never-paid.md) | fixed |
| 100 | [If a settlement block covers more than eight slots, healthy senders get `sender_recovering`](100-short-slots-stop-senders.md) | fixed |
| 101 | [A nearly full block can never be read with its transactions](101-full-block-unreadable.md) | fixed |
| 102 | [The refusal of a bundle names a nonce or a price with which the next request is refused again](102-bundle-refusals-mislead.md) | fixed |
| 103 | [On a damaged record, `archive` says "up to date" and `replay` judges only a part](103-damaged-record-archived-as-up-to-date.md) | fixed |
| 104 | [`keelhaul archive` says that blocks were pruned, though two members hold them](104-archive-says-pruned-falsely.md) | fixed |
| 105 | [After a `replace`, `status` reports health although one host has the old addresses](105-status-misses-stale-addresses.md) | fixed |
| 106 | [`status` reports health while every request is refused for lack of collateral](106-status-healthy-without-collateral.md) | fixed |
| 107 | [`status` reports a stopped network as healthy if another runs on the same ports](107-status-reports-another-network.md) | fixed |
| 108 | [If one follower's fsync is slow, no leader is elected](108-slow-fsync-no-leader.md) | partly fixed |
| 109 | [A leader that is cut off from the gateways keeps the lead](109-leader-cut-from-gateways.md) | fixed |
| 110 | [A silent source of a checkpoint stops service for over 5 s](110-silent-checkpoint-source.md) | fixed |
| 111 | [A disk stall on an oracle or a settlement member freezes its whole HTTP port](111-stall-freezes-http-port.md) | fixed |
| 112 | [After a stop, service stays down for a minute for each day of the stop](112-long-stop-keeps-service-down.md) | fixed |
| 113 | [`keelhaul up` cannot resume a network in which a chain is paused](113-up-never-resumes-with-paused-chain.md) | fixed |
| 114 | [A small `tuning.silence_limit` stops every promise](114-silence-limit-stops-service.md) | fixed |
| 115 | [Resent wallet transactions are requested again strictly one at a time](115-resends-answered-one-by-one.md) | fixed |
| 116 | [One unreadable spot in the leader's old log keeps a follower from catching up](116-unreadable-log-blocks-catch-up.md) | fixed |
| 117 | [A chain on an empty or old disk stays down for as long as one follower is cut off](117-rebuild-stuck-on-follower.md) | fixed |
| 118 | [A chain on an empty disk never comes back if one old block is damaged on settlement's leader](118-chain-rebuild-asks-only-the-leader.md) | fixed |
| 119 | [Once a network has been stopped for hours, a chain that later loses its disk can never rebuild](119-rebuild-after-long-stop.md) | fixed |
| 120 | [With a small `log_mib`, a follower fetches checkpoint after checkpoint](120-small-log-catch-up.md) | fixed |
| 121 | [While one chain is down, the sequencers' `copies` log grows without bound](121-dead-chain-fills-disks.md) | fixed |
| 122 | [A follower whose disk stalls grows without bound](122-stalled-follower-memory.md) | fixed |
| 123 | [Lowering `log_mib` does not bring back sequencers whose disks are full](123-full-disk-does-not-recover.md) | fixed |
| 124 | [After `log_mib` is lowered, the log stays at about 200 MiB](124-lowering-log-mib-frees-little.md) | fixed |
| 125 | [A stranger's idle connections to a node's two ports crash it](125-two-ports-take-all-descriptors.md) | fixed |
| 126 | [Whoever runs an oracle can crash all three sequencers with its node token](126-oracle-token-kills-nodes.md) | fixed |
| 127 | [Reads of the pending nonce bypass the load shedder, and drive its capacity below zero](127-nonce-flood-wedges-gateway.md) | fixed |
| 128 | [A subscription keeps up to 1 MiB of its parameters, uncharged](128-subscriptions-keep-uncharged-memory.md) | fixed |
| 129 | [A stranger's 40 TLS handshakes a second keep a restarted follower or gateway out for 17 s or more](129-costly-handshakes-lock-out-peers.md) | fixed |
| 130 | [Anyone can use up a sender's rate at a quiet gateway, by repeating its requests](130-repeats-use-up-senders-rate.md) | fixed |
| 131 | [In the TypeScript SDK, one call with `data: null` ends the process](131-typescript-bad-call-kills-process.md) | fixed |
| 132 | [One wrong field in `keelhaul_network` crashes the program that uses the Go client](132-go-panics-on-lying-gateway.md) | fixed |
| 133 | [`keelhaul verdict` and `claim` ignore Ctrl-C and SIGTERM while they wait for standard input](133-commands-ignore-signals.md) | fixed |
| 134 | [A leader that can send but no longer hears its followers leaves a gap of up to 0.7 s](134-deaf-leader-gap.md) | fixed |
| 135 | [A wallet's repeat can wait 8 s for `outcome_unknown`](135-wallet-answer-after-5s.md) | fixed |
| 136 | [When a gateway sends a frame again, a sender's earlier request can be admitted after its later one](136-resend-admits-out-of-order.md) | fixed |
| 137 | [A subscriber that reads steadily is disconnected as if it had read nothing for 10 s](137-steady-subscriber-disconnected.md) | fixed |
| 138 | [`admin replace` moves a TLS gateway without a certificate for its new host](138-replace-breaks-https-gateway.md) | fixed |
| 139 | [Standard Ethereum reads that need no EVM do not exist at /chain/NAME](139-ethereum-methods-missing.md) | fixed |
| 140 | [An oracle or member that once cannot open `fold.checkpoint` erases its record](140-unreadable-file-erases-record.md) | fixed |
| 141 | [A chain that once cannot open `accounts.v1` erases all its transactions](141-unreadable-file-erases-chain.md) | fixed |
| 142 | [If one settlement member's clock is a week ahead for a moment, every node erases the record's history](142-one-members-clock-erases-record.md) | fixed |
| 143 | [The receipt of a final transaction turns from `pruned` to null](143-pruned-transaction-reads-null.md) | limit |
| 144 | [`keelhaul archive` says "up to date" if the directory holds an earlier network's archive](144-archive-of-old-network-says-up-to-date.md) | fixed |
| 145 | [Restored sequencers give a position twice if its chain is silent for a moment](145-restored-sequencers-give-position-twice.md) | fixed |
| 146 | [A third override within about an hour signs a lost sequence number again](146-later-override-repeats-numbers.md) | fixed |
| 147 | [`admin hand-over --to` deposes the leader for a sequencer whose key is not active](147-hand-over-to-inactive-key.md) | fixed |
| 148 | [After a chain's fast clock is corrected, the sequencers promise a block that is over a minute away](148-far-promises-after-chain-clock-step.md) | fixed |
| 149 | [A withdrawal falls due while the sequencers are down, and a promise that is recorded afterwards has no reserve](149-late-statement-has-no-reserve.md) | fixed |
| 150 | [After a key rotation, a settlement member that is cut off refuses a valid claim](150-cut-off-member-refuses-valid-claim.md) | fixed |
| 151 | [After a key rotation, `keelhaul verify` calls the old key's receipts invalid](151-old-receipts-invalid-after-rotation.md) | fixed |
| 152 | [A gateway whose clock is slow confirms a wallet's resend of a broken promise](152-slow-gateway-confirms-broken-resend.md) | fixed |
| 153 | [While one oracle is behind, a wallet's resend of a broken promise is confirmed](153-wallet-resend-trusts-lagging-oracle.md) | fixed |
| 154 | [A gateway whose clock is slow executes a bundle whose last block has sealed](154-slow-gateway-executes-expired-bundle.md) | fixed |
| 155 | [While one oracle restarts, the gateway passes on the other's `pruned`](155-pruned-final-while-oracle-restarts.md) | fixed |
| 156 | [While the clock of settlement's leader is 35 s slow, clients call honest receipts invalid](156-slow-member-clock-voids-receipts.md) | fixed |
| 157 | [After a sequencer outage of four minutes, the documented resend calls a payment that was made an "invalid receipt"](157-resend-after-outage-invalid-receipt.md) | fixed |
| 158 | [With `salt: null` or `maxBlocksAhead: 3n`, the TypeScript SDK pays, and then throws a TypeError](158-typescript-pays-then-throws.md) | fixed |
| 159 | [`keelhaul send --out FILE | head -1` pays, and dies before it writes the receipt](159-send-piped-loses-receipt.md) | fixed |
| 160 | [One bad request in a pipeline fails the valid payments of its batch](160-one-bad-call-fails-its-batch.md) | fixed |
| 161 | [A bundle in which one leg has a sufficient tip is never repriced](161-bundle-with-tip-never-repriced.md) | fixed |
| 162 | [When a gateway is down, the Go client and the commands print the user's API key](162-errors-quote-api-key.md) | fixed |
| 163 | [After a long disk stall and the leader's death, a request gets a second promise before 60 s are over](163-stall-shortens-repeat-window.md) | fixed |
| 164 | [After a large bundle has spilled into the next block, the base fee is refused although the first block has room](164-spill-closes-block-with-room.md) | fixed |
| 165 | [A wallet sees a payment in its balance, and cannot spend it](165-received-funds-not-spendable.md) | fixed |
| 166 | [After a node is moved off a host that stays in use, `ship` starts it there again](166-ship-starts-moved-node-twice.md) | fixed |
| 167 | [A `key signer` that fails on a full disk leaves an empty signing key](167-failed-key-signer-leaves-empty-key.md) | fixed |
| 168 | [`replay --archive` prints old totals if `--data` names no record](168-replay-ignores-unreadable-record.md) | fixed |
| 169 | [BondSlashed and PromisesBroken fire for an old incident](169-alerts-fire-for-old-losses.md) | fixed |
| 170 | [While the sequencers' disks stall, no alert says that no promise is made](170-stall-raises-no-alert.md) | fixed |
| 171 | [The runbook's Prometheus never scrapes gateways that serve TLS](171-tls-gateways-never-scraped.md) | fixed |
| 172 | [A sender that is over its rate cannot get its existing promise again](172-sender-rate-refuses-repeats.md) | fixed |
| 173 | [With the oracles 4 ms away, 2,000 idle subscribers delay everyone's events by 4 to 20 s](173-idle-subscribers-delay-events.md) | fixed |
| 174 | [An override drops promises that the surviving disks hold](174-override-drops-surviving-promises.md) | fixed |
| 175 | [A follower decides a late entry with its old block windows, and stops](175-follower-decides-with-old-windows.md) | fixed |
| 176 | [A follower with no room for a checkpoint fetches it again and again](176-full-follower-retries-its-fetch.md) | fixed |
| 177 | [A block whose promises are already honored reads as null at its chain](177-honored-block-reads-null.md) | fixed |
| 178 | [A miss that becomes final exactly at its deadline is not charged to the chain's budget](178-miss-at-deadline-uncounted.md) | fixed |
| 179 | [A machine that is shipped to under two names refuses most of its nodes after a reboot](179-machine-with-two-names.md) | fixed |
| 180 | [`status` reports health for a node that still listens at its old peer port](180-status-misses-new-peer-port.md) | fixed |
| 181 | [`status` reports health although a sequencer cannot decrypt its new key](181-status-misses-unopenable-key.md) | fixed |
| 182 | [`keelhaul up` stops a network whose launch is over five minutes ahead](182-up-stops-before-launch-time.md) | fixed |
| 183 | [One bad bit erases a chain's later transactions, if settlement has pruned their blocks](183-one-bit-erases-chain-history.md) | fixed |
| 184 | [One host's clock erases a chain's history, if a sequencer runs on that host too](184-one-hosts-clock-erases-chain.md) | fixed |
| 185 | [A rebuild asks only the sequencers that have pinged, and loses transactions that the others hold](185-rebuild-asks-only-first-sequencer.md) | fixed |
| 186 | [A disk stall on a chain that prunes freezes its whole HTTP port](186-stall-freezes-chains-port.md) | fixed |
| 187 | [`eth_getTransactionByHash` denies a landed transaction while the sequencers do not answer](187-landed-transaction-reads-null.md) | fixed |
| 188 | [viem's `watchEvent` fails for ever after its chain restarts](188-viem-watcher-dead-after-chain-restart.md) | fixed |
| 189 | [A rebuild gives up on the sequencers' logs before it has their newest transactions](189-rebuild-times-out-before-newest.md) | fixed |
| 190 | [`replay` and `archive` take another network's disk without a warning](190-replay-takes-another-networks-disk.md) | fixed |
| 191 | [While settlement is down, polls for receipts keep every other read of a chain waiting](191-receipt-polls-starve-reads.md) | fixed |
| 192 | [After a power cut of a chain and the sequencers, the chain seals without the last receipt's leg](192-chain-trusts-restarted-sequencers.md) | fixed |
| 193 | [A restarted chain takes back blocks that it has shown, if it hears only a deposed settlement leader](193-restarted-chain-believes-deposed-leader.md) | fixed |
| 194 | [Restored sequencers that have noticed a lost promise sign its number again after a rolling restart](194-restart-forgets-the-witness.md) | fixed |
| 195 | [After a chain's false report, an override leaves the sequencers unable to elect, for good](195-false-report-wrecks-the-override.md) | fixed |
| 196 | [After a stall of the sequencers' disks, followers stop with "two different histories"](196-follower-stops-after-stall.md) | fixed |
| 197 | [While a chain is cut off from settlement, the resend of a broken promise is "already known"](197-already-known-for-broken-promise.md) | fixed |
| 198 | [A busy gateway that was paused executes requests whose clients have left](198-paused-gateway-forwards-old-requests.md) | fixed |
| 199 | [On SIGTERM a gateway drops the receipts of a client that is behind in reading](199-sigterm-resets-unread-answers.md) | fixed |
| 200 | [With 4,096 open files, a burst of reads makes a gateway reset its clients](200-read-burst-resets-clients.md) | fixed |
| 201 | [Behind a load balancer, a wallet's concurrent transfers are refused as "nonce too high"](201-gap-filled-at-other-gateway.md) | fixed |
| 202 | [Refused wallet transactions get past the rate limit several times over](202-credit-wait-multiplies-requests.md) | fixed |
| 203 | [After a lost connection to a chain, a block filter skips blocks and no call fails](203-resent-filter-poll-skips-blocks.md) | fixed |
| 204 | [Four addresses switch off the wait for nonce gaps for every wallet](204-held-slots-taken.md) | fixed |
| 205 | [Held transactions lose the order in which they were sent](205-held-transactions-lose-their-order.md) | limit |
| 206 | [Lookups of promised transactions hold up a WebSocket's sends until the next block](206-lookups-hold-up-websocket.md) | fixed |
| 207 | [`keelhaul send --out PIPE` and `verify --network PIPE` ignore SIGTERM](207-named-pipe-ignores-signals.md) | fixed |
| 208 | [One paused gateway holds a pipeline for two minutes](208-large-batch-waits-for-paused-gateway.md) | fixed |
| 209 | [A payment ends in `malformed`, and is made all the same](209-paid-but-malformed-after-401.md) | fixed |
| 210 | [After pruning, a resend says that a payment that was made was never included](210-pruned-payment-called-not-included.md) | fixed |
| 211 | [The advice of `keelhaul send` makes a payment that `--min-penalty` forbade](211-resend-hint-drops-limits.md) | fixed |
| 212 | [A new stream skips events if settlement's clock steps ahead before its first page](212-stream-skips-after-clock-step.md) | fixed |
| 213 | [A host name outside ASCII makes the operator's commands panic](213-host-outside-ascii.md) | fixed |
| 214 | [After a restore, an oracle that holds the lost history stays ready](214-oracle-of-lost-history-stays-ready.md) | fixed |
| 215 | [Posts that followers relay fill the links between members, and settlement stops](215-relayed-posts-choke-settlement.md) | fixed |
| 216 | [A deposit that is repeated as advised is confirmed, though another took its nonce](216-repeated-deposit-confirmed-but-lost.md) | fixed |
| 217 | [A retired key can sign a promise of a coming block, and `keelhaul verify` accepts it](217-retired-key-forges-for-ever.md) | fixed |
| 218 | [After two large bundles have spilled, the base fee is refused although the first block has room](218-second-spill-refuses-base-fee.md) | fixed |
| 219 | [A node waits up to 5 ms for each line of its log](219-logging-waits-for-its-file.md) | fixed |
| 220 | [A bundle that uses one nonce twice is told that the nonce is spent](220-duplicate-nonce-called-spent.md) | fixed |
| 221 | [`eth_call` and `eth_estimateGas` refuse a transaction whose `data` is null](221-null-data-refused.md) | fixed |
| 222 | [Invalid UTF-8 in a binary WebSocket message comes back in a text message](222-binary-frame-echoed-as-text.md) | fixed |
| 223 | [After a long stop, a few readers of one settlement block make the oracles' answers wait or fail](223-catch-up-block-reads-stop-proofs.md) | fixed |
| 224 | [`status` reports health although a changed password no longer opens a sequencer's key](224-status-misses-changed-password.md) | fixed |
| 225 | [Promises are born broken when a majority of the sequencers restarts](225-two-restarts-break-promises.md) | fixed |
| 226 | [One slightly slow chain delays the receipts of all chains](226-slightly-slow-chain-delays-all.md) | fixed |
| 227 | [After a pause, a gateway executes old requests that queue behind new ones](227-old-requests-pass-behind-new-ones.md) | fixed |
| 228 | [After a pause, a gateway executes old requests that did not fit into its sockets](228-large-backlog-counts-as-new.md) | fixed |
| 229 | [On a slow uplink with a deep queue, a large request always ends in `outcome_unknown`](229-probe-aborts-slow-upload.md) | fixed |
| 230 | [A client at 40% of its rate gets `rate_limited` if its transfers arrive out of order](230-gap-checks-spend-the-rate.md) | fixed |
| 231 | [After a restore, an oracle that holds the only copy of the lost blocks erases them once the members prune](231-oracle-erases-lost-history.md) | fixed |
| 232 | [An operator who has retired every key can never withdraw its escrow](232-withdrawal-never-leaves-after-retirement.md) | fixed |
| 233 | [On a busy machine, a gateway that was paused executes requests whose clients have left](233-second-stall-hides-the-first.md) | fixed |
| 234 | [An early version erases the disk of a chain that was stopped during a rebuild](234-early-version-erases-chain.md) | fixed |
| 235 | [A chain that starts on a damaged and nearly full disk fills it](235-set-aside-fills-disk.md) | fixed |
| 236 | [A request that waits behind a younger one outlives its time limits](236-old-request-expires-late.md) | fixed |
| 237 | [The wait for a credit uses up the client's rate](237-credit-wait-spends-the-rate.md) | fixed |
| 238 | [`eth_sendRawTransactionSync` times out early for a client that has closed its sending side](238-half-closed-sync-times-out.md) | fixed |
| 239 | [When settlement stops, reads that wait for a proof keep out all other reads](239-proof-waits-fill-read-slots.md) | fixed |
| 240 | [`finalized` is behind a block that an oracle has already judged](240-finalized-lags-a-verdict.md) | fixed |
| 241 | [Ethereum's methods for uncles are missing](241-uncle-methods-missing.md) | fixed |
| 242 | [After a long outage, a new stream may never find its start](242-stream-start-hits-rate-limit.md) | fixed |
| 243 | [An offline check calls a retired key's genuine receipt forged, if the network names no settlement block](243-retired-key-without-settlement-block.md) | fixed |
| 244 | [Restarting a follower under load closes blocks early, which refuses bundles](244-restart-closes-blocks-early.md) | fixed |
| 245 | [Promises that break in a long outage raise no alert](245-losses-in-an-outage-raise-no-alert.md) | fixed |
| 246 | [Anyone who asks for a pruned block can hold up a member's next block](246-record-reader-holds-up-blocks.md) | fixed |
| 247 | [A disk of a lost history can be elected, and then stops the healthy replicas](247-foreign-disk-stops-the-majority.md) | fixed |
| 248 | [While a chain restarts or pauses, ethers says "not admitted" of a payment that is made](248-ethers-told-not-admitted-but-paid.md) | fixed |
| 249 | [A promised leg of a bundle gets "nonce too low" when a wallet sends it again](249-bundle-leg-resend-not-already-known.md) | fixed |
| 250 | [The dashboard says "missed" of a transaction that has landed under a new promise](250-dashboard-shows-old-broken-promise.md) | fixed |
| 251 | [After one gateway dies, both clients keep going back to it](251-client-returns-to-dead-gateway.md) | fixed |
| 252 | [With no fault, a new stream can skip the events of its first 200 ms](252-stream-skips-first-200ms.md) | fixed |
| 253 | [A stream that is opened during a long outage of settlement ends in `pruned`, though it has missed nothing](253-new-stream-pruned-after-outage.md) | fixed |
| 254 | [`eth_getTransactionCount` at `{"blockNumber": "pending"}` leaves out promised transactions](254-pending-object-nonce.md) | fixed |
| 255 | [Sequencers restored from a backup sign the last sequence numbers again, for other blocks](255-restore-signs-same-numbers-again.md) | fixed |
| 256 | [If only settlement's leader has a lagging link from the chains, kept promises are paid as broken](256-lagging-link-to-settlement-leader.md) | fixed |
| 257 | [After a long outage, a chain that has every leg waits for the sequencers until the deadline has passed](257-restarted-chain-waits-past-deadline.md) | fixed |
| 258 | [After a power cut of 20 to 30 s, a chain does not wait for the sequencers, and held receipts break](258-power-cut-of-22s.md) | fixed |
| 259 | [After a disk stall of over 18 s, senders whose leg missed its block get promises that must break](259-long-stall-sells-behind-missed-leg.md) | fixed |
| 260 | [The dashboard calls a retired key's genuine receipt invalid](260-dashboard-rejects-retired-key.md) | fixed |
| 261 | [A burst from many accounts makes the TypeScript SDK time out its own calls](261-typescript-burst-of-many-accounts.md) | fixed |
| 262 | [An override can record a promise that was never made, under the number of a lost one](262-override-records-a-promise-never-made.md) | fixed |
| 263 | [A leader whose link from the gateways lags keeps the lead, and no request is answered](263-leader-with-lagging-gateways-keeps-lead.md) | fixed |
| 264 | [While its chain is paused, the resend of a payment that is in a block is reported as refused](264-landed-resend-not-already-known.md) | fixed |
| 265 | [Lowering `retain_mib` makes every settlement member erase nearly its whole record](265-lowered-retain-erases-too-much.md) | fixed |
| 266 | [Setting `retain_mib` to the largest number erases all history](266-huge-retain-erases-history.md) | fixed |
| 267 | [`retain_for = 2592000` is taken for 2.6 milliseconds, and erases the record](267-retain-for-without-unit.md) | fixed |
| 268 | [Lowering `retain_mib` does not bring back a member or an oracle whose disk is full](268-full-record-disk-stays-down.md) | fixed |
| 269 | [Lowering `retain_mib` erases a chain's old blocks and frees none of their space](269-lowered-retain-frees-nothing.md) | fixed |
| 270 | [`keelhaul status` is green although a node's TLS files would fail at the next restart](270-status-misses-broken-tls-key.md) | fixed |
| 271 | [`keelhaul status` is green for a gateway that reaches no node's HTTP port](271-status-misses-gateway-without-reads.md) | fixed |
| 272 | [Each long outage of a member or an oracle leaves a whole record on its disk](272-outages-fill-disk-with-old-records.md) | fixed |
| 273 | [One flipped bit in the length of a file's last log record loses a chain's transactions](273-bad-length-at-end-of-file.md) | fixed |
| 274 | [One flipped bit in a block's length still makes `replay` and `archive` stop early without an error](274-one-bit-still-shortens-replay.md) | fixed |
| 275 | [`keelhaul archive` says "up to date" although an older file of the archive is cut short or missing](275-archive-misses-damaged-files.md) | fixed |
| 276 | [`keelhaul up` kills a gateway that is still answering its last calls](276-up-kills-draining-gateway.md) | fixed |
| 277 | [Over its rate limit, ethers says `rate_limited` of a payment that is made](277-ethers-rate-limited-but-paid.md) | fixed |
| 278 | [After its clock is set back, a gateway that had restarted eight times has its node tokens refused](278-gateway-locked-out-after-clock-correction.md) | fixed |
| 279 | [A chain that restarts near a deadline seals at once, without asking the sequencers for its legs](279-late-start-seals-before-asking.md) | fixed |
| 280 | [Restarted sequencers wait for a long dead chain, if they had restarted once soon after it died](280-restart-waits-for-long-dead-chain.md) | fixed |
| 281 | [After a pause, a gateway executes the old requests of a client that closed its WebSocket politely](281-backlog-after-polite-close.md) | fixed |
| 282 | [`eth_getTransactionByHash` gives up early for a client that has closed its sending side](282-half-closed-lookup-gives-up.md) | fixed |
| 283 | [While one gateway lags, a leader that loses the healthy one keeps the lead](283-lagging-gateway-pins-the-leader.md) | fixed |
| 284 | [While one gateway lags, the lead goes straight back after a hand-over](284-lagging-gateway-undoes-hand-over.md) | fixed |
| 285 | [A leader whose links from the gateways lag keeps the lead, unless it was a follower when the lag began](285-leader-keeps-lead-after-shared-lag.md) | fixed |
| 286 | [If settlement's answers arrive late, promises get short deadlines](286-lagging-status-shortens-deadlines.md) | fixed |
| 287 | [Sequencers restored from a backup make promises of requests that they had refused](287-restore-promises-refused-requests.md) | fixed |
| 288 | [A leader that hears its followers later and later keeps the lead](288-deaf-leader-with-growing-lag.md) | fixed |
| 289 | [The TypeScript SDK's claims wait for their turn until the claim window has closed](289-typescript-claims-wait-past-their-window.md) | fixed |
| 290 | [In the TypeScript SDK, look-ups on a halted chain hold up promises on other chains](290-typescript-halted-chain-holds-all-turns.md) | fixed |
| 291 | [A cancelled call sends the Go client's other calls back to a silent gateway](291-cancelled-call-returns-to-dead-gateway.md) | fixed |
| 292 | [`keelhaul status` is green although a host's settings would fail at the next restart](292-status-misses-unloadable-settings.md) | fixed |
| 293 | [Lowering `retain_for` erases old blocks and frees none of their space](293-lowering-retain-for-frees-nothing.md) | fixed |
| 294 | [An oracle that keeps a longer history than the members erases all of it after one outage](294-long-retention-oracle-erased-after-outage.md) | fixed |
| 295 | [`admin override` reports a failure, and takes effect later](295-override-fails-yet-takes-effect.md) | fixed |
| 296 | [A configuration directory from a backup gives a new gateway the name of a running one](296-restored-directory-reissues-gateway-name.md) | fixed |
| 297 | [On slow disks `admin hand-over` often fails](297-hand-over-fails-on-slow-disks.md) | fixed |
| 298 | [An override that is run a second time records promises that were never made](298-repeated-override-records-promise-never-made.md) | fixed |
| 299 | [After a pause, a gateway executes the batch of a client that closed its WebSocket, if a read came before it](299-batch-after-polite-close.md) | fixed |
| 300 | [`keelhaul archive` does not miss its first file once the members have pruned block 1](300-archive-misses-lost-first-file.md) | fixed |
| 301 | [After a chain's restart, ethers is still told "not admitted" of a payment that is made](301-ethers-websocket-still-pays-twice.md) | fixed |
| 302 | [Restored sequencers promise requests that they had refused, if the chains were restarted too](302-restarted-chains-forget-refusals.md) | fixed |
| 303 | [A leader that is cut off from every gateway keeps the lead, if the gateways are over 1 s from the followers](303-cut-off-leader-stays-if-gateways-lag.md) | fixed |
| 304 | [A leader that hears its followers seconds late keeps the lead, if they are over 120 ms from each other](304-deaf-leader-stays-on-distant-links.md) | fixed |
| 305 | [A leader whose links from the gateways lag by 2 to 4 s keeps the lead, and answers nobody](305-leader-with-lag-under-4s-serves-nobody.md) | fixed |
| 306 | [Cancelling a group of calls sends the Go client back to a silent gateway](306-cancelled-group-returns-to-dead-gateway.md) | fixed |
| 307 | [An oracle erases history that only it has, if the members' limits were low for a while](307-oracle-erased-after-members-limits-return.md) | fixed |
| 308 | [`keelhaul status` is green although a gateway is missing from its host's `network.toml`](308-status-misses-node-absent-from-its-file.md) | fixed |
| 309 | [A configuration directory from a backup reissues the name of a stopped gateway, without a warning](309-stopped-gateways-name-is-reissued.md) | fixed |
| 310 | [`admin hand-over` to a follower whose disk has just stalled stops all promising for over 3 s](310-hand-over-to-stalled-follower.md) | fixed |
| 311 | [In the TypeScript SDK, resends for a halted chain hold up other chains for as long as it is down](311-typescript-resends-hold-all-turns.md) | fixed |
| 312 | [At the public rate limit, the TypeScript SDK's polls crowd out its claims](312-typescript-claims-starve-at-public-rate.md) | fixed |
| 313 | [The TypeScript SDK sends a gateway more claims at once than it relays, and some expire](313-typescript-claims-swamp-the-gateway.md) | fixed |
| 314 | [A restarted chain that hears settlement late waits past the deadline of the legs that it holds](314-late-status-makes-chain-miss-deadline.md) | fixed |
| 315 | [A flood of handshakes on the peer ports broke two promises](315-handshake-flood-broke-promises.md) | fixed |
| 316 | [A chain's basis from a lost or invented term outranks the log even after an override](316-basis-outranks-override.md) | fixed |
| 317 | [A restarted chain waits out the later deadlines of a block](317-later-deadlines-of-a-block.md) | fixed |
| 318 | [A chain that has lost its disk cannot rebuild while no signing key is active](318-no-rebuild-without-active-key.md) | fixed |
| 319 | [A member or an oracle stops if it cannot write `record.fingerprints`](319-unwritable-fingerprints.md) | fixed |
| 320 | [Each kill of a chain that is setting records aside leaves another copy of them](320-kill-during-set-aside.md) | fixed |
| 321 | [`up` kills a gateway that an earlier run left behind while it drains](321-leftover-gateway-killed-early.md) | fixed |
| 322 | [`status` misses a gateway whose new `https = true` has no certificate](322-https-without-certificate.md) | fixed |
| 323 | [A step of the leader's clock closes chains for as long as the step was](323-clock-step-closes-chains.md) | fixed |
| 324 | [An override that is run again lets two empty disks outvote the only intact one](324-repeated-override-discards-best-disk.md) | fixed |
| 325 | [A follower that is cut off silences the alert for a chain that gets no promises](325-stale-follower-silences-chain-alert.md) | fixed |
| 326 | [The runbook's Prometheus never scrapes gateways that have certificates from a public authority](326-public-certificates-never-scraped.md) | fixed |
| 327 | [After a stolen key has slashed the bond, the runbook's key change waits five minutes for each key, and fails](327-key-change-hangs-after-slash.md) | fixed |
| 328 | [The TypeScript SDK drops the API key in a transport's header](328-sdk-drops-transport-headers.md) | fixed |
| 329 | [A repeat with a higher `minPenalty` gets an error that explains nothing](329-repeat-with-higher-min-penalty.md) | fixed |
| 330 | [If a chain fails at the wrong instant, ethers' `wait()` ends the whole process](330-ethers-wait-unhandled-rejection.md) | limit |
| 331 | [A member's disk of a lost history is elected if another member restarts too, and overwrites final blocks](331-lost-history-wins-after-a-restart.md) | fixed |
| 332 | [`status` is green although the two followers cannot reach each other](332-status-misses-cut-between-followers.md) | fixed |
| 333 | [A `--testing` network that is opened to the public as the runbook says can be stopped by anyone](333-opened-test-network-keeps-fault-switch.md) | fixed |
| 334 | [`replay --archive` of a directory without an archive prints "0 broken, 0 paid", and exits 0](334-replay-of-wrong-archive-prints-zeros.md) | fixed |
| 335 | [Settlement's leader keeps the lead while it hears the others 4.6 s late, and reads of verdicts fail](335-deaf-settlement-leader-stays.md) | fixed |
| 336 | [An override under a sequencer whose clock is fast closes every chain for as long](336-override-trusts-leaders-clock.md) | fixed |
| 337 | [A failover of settlement can add a block](337-settlement-failover-adds-a-block.md) | fixed |
| 338 | [A leader that has lost a gateway hands over to the same slow follower for ever](338-hand-over-retries-the-slow-follower.md) | fixed |
| 339 | [The audit counts a refusal for full account tables as service](339-audit-counts-account-limit-as-service.md) | fixed |
| 340 | [An override gives up the only intact disk if its sequencer is paused or slow](340-override-skips-a-paused-sequencer.md) | fixed |
| 341 | [A trusted replica that an override left out can outvote the best log](341-trusted-replica-outvotes-the-best-log.md) | fixed |
| 342 | [Sequencers that are restored from a backup undo a confirmed pause](342-restore-undoes-a-pause.md) | fixed |
| 343 | [A backup that is copied over the data directory stops the node](343-backup-over-a-full-directory-stops-the-node.md) | fixed |
| 344 | [Claims wait behind polls that fail slowly, until their window has closed](344-claims-wait-behind-failing-polls.md) | fixed |
| 345 | [Claims of recorded promises keep all verdicts from being read](345-needless-claims-stop-all-verdicts.md) | fixed |
| 346 | [The Go example claims hidden promises too late](346-go-example-claims-too-late.md) | fixed |
| 347 | [`keelhaul send` exits with 1 for a request that is promised](347-send-exits-1-though-promised.md) | fixed |
| 348 | [Both clients say that a nonce is promised, if a bundle uses it twice](348-clients-call-duplicate-nonce-promised.md) | fixed |
| 349 | [A repeat with a higher `minPenalty` is told that its outcome is unknown, and gets no receipt](349-repeat-with-min-penalty-stays-unknown.md) | fixed |
| 350 | [A client that only watches never learns the listed gateways](350-watcher-never-learns-listed-gateways.md) | fixed |
| 351 | [On a satellite link, the Go client and the commands reach no gateway](351-go-client-fails-on-satellite-link.md) | fixed |
| 352 | [A burst of the SDK makes a gateway close a subscription of the same address](352-sdk-burst-evicts-own-subscriber.md) | fixed |
| 353 | [ethers' `wait()` says "not admitted" of a payment that was made](353-ethers-wait-says-not-admitted.md) | fixed |
| 354 | [An outage of settlement ends a process that waits with ethers](354-settlement-outage-ends-ethers-process.md) | fixed |
| 355 | [Subscribing with ethers while a chain restarts ends the process](355-subscribe-during-restart-ends-ethers-process.md) | fixed |
| 356 | [The rate limit ends ethers' waits, or its process](356-rate-limit-ends-ethers-process.md) | fixed |
| 357 | [A payment that reads `honored` cannot be spent yet](357-honored-payment-not-spendable.md) | fixed |
| 358 | [A client's polls for verdicts use up the rate that its payments need](358-verdict-polls-get-payments-refused.md) | fixed |
| 359 | [Reads of verdicts that wait hold up everything else on a WebSocket](359-verdict-reads-hold-up-websocket.md) | fixed |
| 360 | [A gateway that is far from the other nodes serves no client](360-distant-gateway-serves-no-client.md) | fixed |
| 361 | [The runbook moves a chain without a pause, and without its disk](361-runbook-moves-a-chain-without-its-disk.md) | fixed |
| 362 | [In a backlog, ethers' `wait()` says "not admitted" of a payment that is promised](362-ethers-wait-fails-in-backlog.md) | fixed |
| 363 | [A wallet's transaction that waits for a rival is overtaken by the bundle sent after it](363-rival-is-overtaken.md) | fixed |
| 364 | [A chain's newer disk that is put back after a restore shows lost payments as final](364-put-back-chain-shows-lost-payments.md) | fixed |
| 365 | [A member's newer disk that is put back after a restore destroys the only copy of the lost blocks](365-put-back-member-destroys-lost-blocks.md) | fixed |
| 366 | [A sequencer's disk of a lost history is elected if that history had an override](366-lost-override-disk-is-elected.md) | fixed |
| 367 | [With ordinary call data, one lost sector costs a chain the rest of its log file](367-call-data-hides-the-records-beyond-a-lost-sector.md) | fixed |
| 368 | [A member's disk of a lost history is elected if the block to compare is pruned](368-pruned-lost-record-is-elected.md) | fixed |
| 369 | [`keelhaul send --tx ""` confirms a payment that it never made, and `verify --tx ""` calls any receipt valid](369-empty-tx-flag-confirms-another-payment.md) | fixed |
| 370 | [Look-ups and `keelhaul verify` accept a new promise whose claim window closed long ago](370-lookup-accepts-unclaimable-receipt.md) | fixed |
| 371 | [A client's resends for a halted chain get its payments on healthy chains refused](371-resends-use-up-the-rate.md) | fixed |
| 372 | [A gateway that lies about the base fee takes the balance of a call that sets a tip](372-tipped-call-pays-what-the-gateway-says.md) | fixed |
| 373 | [In the SDK, a call for a healthy chain uses up its time in the queue behind a halted chain's resends](373-typescript-call-expires-in-queue.md) | fixed |
| 374 | [The SDK keeps every account that has ever sent](374-sdk-never-frees-pipelines.md) | fixed |
| 375 | [A gateway with an old `network.toml` answers reads of one chain with another chain's data](375-stale-address-answers-from-another-chain.md) | fixed |
| 376 | [A reader of events is stuck for good if the gateway's link to the oracles is slow](376-reader-stuck-on-slow-link.md) | fixed |
| 377 | [`eth_call` ignores its gas limit, and viem's `stateOverride` and `getRawTransaction` fail](377-trials-and-raw-transactions.md) | fixed |
| 378 | [The sequencers go on selling promises after settlement has gone back to a backup](378-restored-settlement-gets-promises.md) | fixed |
| 379 | [A healthy chain seals no block for 4 s, waiting for legs that cannot come](379-seal-two-seconds-late.md) | limit |
| 380 | [A settlement leader that hears the others 1 to 2.5 s late keeps the lead, and makes half as many blocks](380-settlement-slow-under-lagging-leader.md) | fixed |
| 381 | [After `remove-gateway`, `status` no longer names the nodes that lack the new `network.toml`](381-status-hides-old-files.md) | fixed |
| 382 | [A burst from many accounts makes the Go client turn plain refusals into `outcome_unknown`](382-go-burst-evicts-its-own-calls.md) | fixed |
| 383 | [`cast send` says "not admitted" of a payment that is made](383-cast-says-not-admitted-but-pays.md) | fixed |
| 384 | [In the first 10 s without oracles and settlement, a new client pays, and then calls the honest receipt invalid](384-new-client-rejects-its-honest-receipt.md) | fixed |
| 385 | [A member on a disk of a lost history is ready, gives false verdicts, and can be elected](385-lost-member-is-ready-before-it-is-compared.md) | fixed |
| 386 | [At over half of its rate, a client that waits for each verdict at a gateway reads none, and has payments refused](386-needless-claims-get-payments-refused.md) | fixed |
| 387 | [A sequencer on a disk of a lost history can be elected, and then stops the healthy ones](387-lost-sequencer-is-trusted-before-it-is-compared.md) | fixed |
| 388 | [A leader that is stopped for 85 ms of every 100 keeps the lead, and proposes nothing](388-throttled-leader-proposes-nothing.md) | fixed |
| 389 | [If one follower's messages are late, no leader is elected](389-no-election-over-a-slow-link.md) | partly fixed |
| 390 | [Two overrides in one second date the era 12 days ahead](390-repeated-override-dated-days-ahead.md) | fixed |
| 391 | [A leader that hears its followers 700 ms late keeps the lead, and requests wait for over 3 s](391-leader-stays-at-700-ms.md) | fixed |
| 392 | [While one chain is down, waiting polls cost their address its connections to other chains](392-halted-chain-closes-other-chains-sockets.md) | fixed |
| 393 | [Queued calls keep ten times the memory that they are charged for](393-queued-polls-keep-uncharged-memory.md) | fixed |
| 394 | [A bundle overtakes the transaction behind one that waits for a rival](394-bundle-overtakes-behind-rival.md) | fixed |
| 395 | [A Go client with many new senders times out while it waits to read their nonces](395-go-burst-times-out-in-nonce-turns.md) | fixed |
| 396 | [At an address with 100 idle connections, wallets fail payments that are made](396-idle-connections-outlive-a-paying-wallet.md) | fixed |
| 397 | [`keelhaul send` refuses its own advice for a bundle's unknown outcome](397-second-tx-flag-is-refused.md) | fixed |
| 398 | [One sender's nonce gap holds up a whole WebSocket, and gets other senders' bundles refused](398-strangers-gap-refuses-bundles.md) | fixed |
| 399 | [Waiting polls that offer HTTP/2 still cost their address its WebSockets](399-h2c-polls-still-cost-websockets.md) | fixed |
| 400 | [A burst of `Verdict` calls makes the gateway reset the Go client's own requests](400-go-verdict-burst-evicts-payments.md) | fixed |
| 401 | [With round trips of 140 to 220 ms between the sequencers, a failover can take over 3 s](401-failover-over-3s-between-regions.md) | fixed |
| 402 | [At an address with 100 idle WebSockets, wallets fail payments that are made](402-idle-websockets-outlive-a-paying-wallet.md) | fixed |
| 403 | [When all links between the members become slow at once, settlement deposes its leader](403-slow-links-depose-settlements-leader.md) | fixed |
| 404 | [With an election timeout of 1 s, a leader that lags holds requests up for over 3 s](404-long-timeout-lagging-leader-stays.md) | fixed |
| 405 | [While one chain is silent, its polls cost their address its WebSockets to other chains](405-silent-chain-closes-other-sockets.md) | fixed |
| 406 | [`collateral add-signer` registers a mistyped address, or the zero address](406-mistyped-signer-is-registered.md) | fixed |
| 407 | [A client command ignores `--url` if `--dir` is given too](407-dir-overrides-url.md) | fixed |
| 408 | [The largest `claimWindow` lets the operator withdraw while promises can be claimed](408-endless-claim-window-wraps.md) | fixed |
| 409 | [`status` calls a chain healthy whose genesis lets it accept no transaction](409-share-holds-no-transfer.md) | fixed |
| 410 | [The clients accept a receipt that reorders or splits a bundle's legs on one chain](410-clients-accept-a-reordered-bundle.md) | fixed |
| 411 | [The clients send a proxy's secrets to the listed gateways](411-listed-gateways-get-a-proxys-secrets.md) | fixed |
| 412 | [The example bridge credits a deposit under anyone's receipt, however old](412-example-bridge-takes-any-receipt.md) | fixed |
| 413 | [The SDK's `waitForVerdict` throws a `TypeError` for a null receipt](413-sdk-throws-a-type-error.md) | fixed |
| 414 | [A burst of sends from very many accounts stalls the SDK](414-sdk-stalls-in-a-burst-from-many-accounts.md) | fixed |
| 415 | [`eth_createAccessList` refuses a boolean third parameter](415-access-list-refuses-a-flag.md) | fixed |
| 416 | [A poll's waits add up to more than ethers' 300 s](416-a-polls-waits-add-up.md) | fixed |
| 417 | [A wrong fingerprint of a pruned block makes one history pass for two](417-wrong-fingerprint-stops-a-member.md) | fixed |
| 418 | [After a restore of the whole network the lost numbers are signed again, and the override is refused](418-restored-network-repeats-numbers.md) | limit |
| 419 | [`status` calls a running gateway down once `network.toml` has changed its `https`](419-gateway-before-https-is-down.md) | fixed |
| 420 | [One bad bit makes a member or an oracle erase all its later blocks](420-damage-erases-later-blocks.md) | fixed |
| 421 | [The runbook has the operator empty the members' disks that hold the lost blocks](421-runbook-empties-the-newer-disks.md) | fixed |
| 422 | [After settlement is restored from a backup, the chains never reopen](422-restored-settlement-strands-the-chains.md) | fixed |
| 423 | [When only the leader's link to a chain is reset, that chain's requests get `chain_lagging` for a moment](423-reset-link-closes-a-healthy-chain.md) | fixed |
| 424 | [A filter's poll that got no answer used up blocks, which were never reported](424-failed-filter-poll-skips-blocks.md) | fixed |
| 425 | [An honored payment and its block read as null if the chain hears settlement late](425-honored-payment-reads-null.md) | fixed |
| 426 | [A wallet's repeat of an honored payment gets "nonce too low" once its block is pruned](426-repeat-of-pruned-payment-refused.md) | fixed |
| 427 | [When all links between the sequencers become slow at once, there are no receipts for 7 s or more](427-sudden-delay-on-all-links.md) | fixed |
| 428 | [The documented limits on a leader's round trip are shorter than the real ones](428-documented-round-trips-too-short.md) | fixed |
| 429 | [A poll that waits keeps the other answers of its batch in memory, uncharged](429-waiting-poll-keeps-its-batch-uncharged.md) | fixed |
| 430 | [A member's newer disk takes the other history's entries before it stops](430-put-back-member-takes-foreign-entries.md) | fixed |
| 431 | [`replay` and `archive` take a lost history for the record](431-replay-trusts-first-of-two-histories.md) | fixed |
| 432 | [Just after a claim, a node that is a moment behind calls the promise `pruned`](432-fresh-claim-reads-pruned.md) | fixed |
| 433 | [With viem's `fallback`, a payment that is made can end in "Try increasing the nonce"](433-viem-fallback-says-raise-the-nonce.md) | limit |
| 434 | [After settlement's newer disks are put back, a chain posts no block, and kept promises are paid](434-put-back-settlement-gets-no-blocks.md) | fixed |
| 435 | [A sequencer of a lost history takes the leader's entries, and can be elected with them](435-lost-sequencer-keeps-foreign-entries.md) | fixed |
| 436 | [After a long outage of its chain, a payment that is called missed lands, and a new one pays twice](436-broken-payment-lands-and-is-paid-again.md) | fixed |
| 437 | [An override takes any refused connection for a stopped sequencer, and gives up its disk](437-override-trusts-a-refused-connection.md) | fixed |
| 438 | [`archive` leaves out a directory that ends before a gap, and exits 0](438-archive-leaves-out-a-directory.md) | fixed |
| 439 | [A restore makes a retired signing key active again, and `status` is green](439-restore-revives-a-retired-key.md) | fixed |
| 440 | [While an oracle's disk stalls, the receipts of a new key are called invalid](440-new-keys-receipts-called-invalid.md) | fixed |
| 441 | [A chain's rebuild gives up intact final blocks that no member remembers](441-rebuild-withdraws-true-blocks.md) | fixed |
| 442 | [Once the record is pruned, one bad bit on each member still ends settlement](442-pruned-members-cannot-repair-each-other.md) | limit |
| 443 | [`archive` and `replay` believe another network that runs at the same addresses](443-archive-trusts-another-network.md) | fixed |
| 444 | [After a restore, a kept promise that is claimed late is judged broken, and paid](444-kept-promise-is-paid-after-a-restore.md) | fixed |
| 445 | [After a restore, repeating `retire-signer` voids that key's lost receipts](445-restore-retires-a-key-before-its-claims.md) | limit |
| 446 | [A wallet's resend of a promised bundle leg gets `chain_lagging`](446-bundle-leg-resend-gets-chain-lagging.md) | fixed |
| 447 | [After a restore, clients call a lost receipt invalid until it is claimed](447-lost-receipt-is-called-invalid.md) | fixed |
| 448 | [A leader whose lag comes and goes never makes way](448-jittery-leader-never-makes-way.md) | fixed |
| 449 | [A client's feeds use up the rate that its payments need](449-feeds-get-payments-refused.md) | fixed |
| 450 | [After a restore, a chain whose disk is incomplete never reopens](450-incomplete-chain-never-reposts.md) | fixed |
| 451 | [With a long election timeout, a delay on all links deposes the sequencers' leader](451-long-timeout-needless-election.md) | fixed |
| 452 | [The SDK passes no Bearer key of the operator's own making to a listed gateway](452-own-bearer-key-is-dropped.md) | fixed |
| 453 | [Just after an override, a disk that it gave up keeps restarted sequencers from serving](453-survivor-blocks-election-after-override.md) | fixed |
| 454 | [A member with a short record makes damaged members give up the blocks that would repair them](454-short-record-undoes-the-repair.md) | fixed |
| 455 | [Members that repair each other slowly after a power cut drop the last blocks of their logs](455-slow-repair-drops-the-logs-blocks.md) | fixed |
| 456 | [A delay that comes and goes on all links deposes the leader](456-jitter-on-all-links-deposes-the-leader.md) | fixed |
| 457 | [A filter's poll is refused as `overloaded` after it has used up its blocks](457-filter-poll-refused-after-it-ran.md) | fixed |
| 458 | [A stream of the SDK throws a bare `TypeError` for a wrong `signal`](458-stream-throws-a-bare-type-error.md) | fixed |
| 459 | [A member that mends its record ignores the checkpoint that it has salvaged](459-mend-ignores-the-salvaged-checkpoint.md) | fixed |
| 460 | [A power cut can leave blocks without fingerprints for good](460-power-cut-leaves-blocks-without-fingerprints.md) | fixed |
| 461 | [The blocks beyond damage are deleted before their new copies are durable](461-salvage-is-deleted-before-a-sync.md) | fixed |
| 462 | [A damaged disk of a lost history keeps that history's fingerprints](462-damaged-disk-remembers-a-lost-history.md) | fixed |
| 463 | [`archive` and `replay` take a slow member for one that is down](463-archive-skips-a-slow-member.md) | fixed |
| 464 | [After a long outage, most polls of a batch get `rate_limited`](464-batched-polls-end-rate-limited.md) | fixed |
| 465 | [Over a distant link, one Go client still opens over 100 connections](465-dials-outlast-their-turns.md) | fixed |
| 466 | [A bundle overtakes a wallet's transaction that needs a second request](466-bundle-overtakes-a-second-request.md) | fixed |
| 467 | [The example relayer presents a broken promise when it repeats a request](467-example-relayer-presents-a-broken-promise.md) | fixed |
| 468 | [A genesis with a very long grace period is accepted, and gives no promises](468-endless-grace-period-overflows.md) | fixed |
| 469 | [With rare settlement blocks, the operator's transactions end in `outcome_unknown`](469-rare-settlement-blocks-time-commands-out.md) | fixed |
| 470 | [The resend of a broken payment is told not to repeat it, and the payment is never made](470-resend-is-told-not-to-repeat.md) | fixed |
| 471 | [In an outage, the SDK's `waitForVerdict` ignores its signal for a minute](471-wait-ignores-its-signal.md) | fixed |
| 472 | [If the best Raft log ends before the record, settlement stops for good](472-log-behind-the-record-ends-settlement.md) | fixed |
| 473 | [One bad bit in each member's Raft log makes settlement replace final blocks](473-damaged-logs-replace-final-blocks.md) | fixed |
| 474 | [After the newer disks are put back, the sequencers take a new key for a retired one](474-new-key-is-called-retired.md) | fixed |
| 475 | [After a restore, anyone can send the lost `retire-signer` again, which voids that key's lost receipts](475-lost-retirement-is-sent-again.md) | fixed |
| 476 | [The runbook's move of a chain stops half way, with the chain paused and down](476-chain-move-stops-half-way.md) | fixed |
| 477 | [After a restore, a damaged chain gives up final payments that its backup has](477-damaged-chain-drops-final-payments.md) | fixed |
| 478 | [A member gives up its old blocks while the others are still repairing](478-slow-repair-gives-up-good-blocks.md) | fixed |
| 479 | [A restart during a record's new start drops the blocks that were already copied](479-restart-during-a-new-start.md) | fixed |
| 480 | [A silent chain gets bundles refused that name only other chains](480-silent-chain-refuses-other-bundles.md) | fixed |
| 481 | [A bundle and the transaction whose gap it fills wait for each other](481-bundle-and-gap-wait-for-each-other.md) | fixed |
| 482 | [Go clients that are used one at a time get their host's WebSockets reset](482-dropped-clients-keep-connections.md) | fixed |
| 483 | [A rolling restart of the members ends their wait for a lost block](483-rolling-restart-ends-the-wait.md) | fixed |
| 484 | [Short stalls between the followers keep a leader that serves nobody](484-stalls-between-followers-keep-a-lagging-leader.md) | fixed |
| 485 | [While the oracles are down, a client's feed takes the rate that its payments need](485-feed-takes-the-rate-in-an-outage.md) | fixed |
| 486 | [At a gateway of an earlier version, a client has no feed](486-no-feed-at-an-older-gateway.md) | limit |
| 487 | [A newer disk that is put back while settlement waits loses its later blocks](487-put-back-disk-loses-later-blocks.md) | fixed |
| 488 | [During an upgrade, a restart just after an override leaves no leader](488-no-leader-after-override-during-upgrade.md) | fixed |
| 489 | [One paused gateway locks a Go process out of its balancer](489-stuck-handshakes-lock-out-a-process.md) | fixed |
| 490 | [A silent chain holds up a bundle for another chain, behind a repeated bundle](490-bundle-behind-a-stuck-bundle.md) | fixed |
| 491 | [A waiting bundle keeps back the transaction that fills a gap](491-waiting-bundle-keeps-a-gap-open.md) | fixed |
| 492 | [A bundle for another chain overtakes its sender's earlier transaction](492-other-chains-bundle-overtakes-a-rival.md) | fixed |
| 493 | [A disk that is put back while the other members run can still make the leader replace final blocks](493-leader-resumes-from-a-followers-part.md) | fixed |
| 494 | [The runbook's last resort for an incomplete chain promises too much](494-runbook-overstates-the-last-resort.md) | fixed |
| 495 | [A follower that was cut off lowers the leader's wait, and the leader replaces final blocks](495-follower-lowers-the-leaders-wait.md) | fixed |
| 496 | [An edit of network.toml changes the quorum, and one sequencer signs alone](496-edited-file-changes-the-quorum.md) | fixed |
| 497 | [One tab in network.toml ships another host's signing key](497-pack-ships-another-hosts-keys.md) | fixed |
| 498 | [A public network gives every new key 1,000 ether](498-everyone-has-ether.md) | fixed |
| 499 | [The genesis accepts mistakes that can never be corrected](499-genesis-accepts-mistakes.md) | fixed |
| 500 | [Commands that edit network.toml erase the operator's comments](500-edits-erase-comments.md) | fixed |
| 520 | [With a long timeout, a candidate between regions undoes its own election](520-candidate-undoes-its-own-election.md) | fixed |
| 521 | [A replica on an empty disk that lists only itself leads alone](521-lone-replica-on-an-empty-disk.md) | fixed |
| 522 | [Members that go back with their anchors fork the record, although other nodes know better](522-members-go-back-with-their-anchors.md) | fixed |
| 540 | [A member of a new Raft group that loses its checkpoint replays its log from the genesis](540-new-group-replays-from-the-genesis.md) | fixed |
| 541 | [A member on a new machine, whose file lists no other member, founds a second record](541-lone-member-founds-a-second-record.md) | fixed |
| 600 | [A member whose record is cut short while it runs can call a verdict `pruned`](600-damaged-member-calls-a-verdict-pruned.md) | fixed |
| 630 | [`pending` counts a leg that its sender has seen to miss](630-pending-counts-a-missed-leg.md) | fixed |
| 631 | [A transaction that waits in the book reads as null, and then lands](631-waiting-transaction-reads-as-null.md) | fixed |
| 632 | [A request that waits in the book holds up its client's unrelated requests](632-waiting-request-holds-up-its-client.md) | fixed |
| 633 | ["Next block only" gets a later block when the cut-off moves](633-next-block-after-the-cut-off-moves.md) | fixed |
| 634 | [Blocks that close during a wait are called full](634-closed-blocks-called-full.md) | fixed |
| 635 | [`exposure_limit` gives advice that does nothing in a batch](635-exposure-limit-gives-useless-advice.md) | fixed |
| 670 | [A chain's false report of a far number or term outlasts an override](670-false-report-outlasts-an-override.md) | fixed |
| 671 | [A flood that waits for its answers is shed only after several seconds](671-steady-flood-is-shed-late.md) | fixed |
| 690 | [A rollback of all data directories that crosses no settlement block goes unnoticed](690-short-rollback-goes-unnoticed.md) | fixed |
| 700 | [A successor puts a part of a lost final block in its place, and calls the undone promises honored](700-successor-replaces-a-final-block.md) | fixed |
| 701 | [A second recovery gives the sequence numbers and the eras of a lost settlement group again](701-second-recovery-repeats-numbers.md) | limit |
| 730 | [A leader that has just been paused promises sealed blocks of a distant chain](730-old-report-of-a-distant-chain.md) | fixed |
| 760 | [A wallet's call is told that it was refused, although it won a promise](760-refused-after-winning-a-promise.md) | fixed |
| 761 | [A client of release 1 stops when the list of chains changes](761-old-clients-reject-changed-chains.md) | limit |
| 800 | [An edit of network.toml during an upgrade keeps the old release from starting](800-an-edit-closes-the-way-back.md) | fixed |
| 801 | [A network with zones cannot get a gateway on a new host](801-no-gateway-on-a-new-host-of-a-zone.md) | fixed |
| 802 | [After an outage of settlement, the node that lacks legs can win with its short block](802-short-block-wins-after-an-outage.md) | fixed |
| 803 | [Clients go back to a paused gateway at the one moment when it refuses everything](803-clients-come-back-to-refusals.md) | fixed |
| 804 | [After a recovery, the sequencers wait for founders that were removed](804-recovery-waits-for-removed-sequencers.md) | fixed |
| 805 | [An interrupted add-standby leaves a local standby that never starts](805-interrupted-add-standby.md) | fixed |
| 806 | [A local network that was stopped amid a change of replicas does not resume](806-up-waits-for-a-replica-without-a-vote.md) | fixed |
| 807 | [A chain whose two nodes are cut off on different sides goes on getting promises that break](807-split-chain-sells-sure-penalties.md) | fixed |
| 820 | [An interrupted change of the chains cannot be finished on a local network](820-interrupted-change-of-chains.md) | fixed |
| 821 | [`add-chain` with a wrong zone registers the chain, and then fails](821-wrong-zone-adds-half-a-chain.md) | fixed |
| 822 | [A removed chain's copies stay on the members' disks for ever](822-removed-chains-copies-stay.md) | fixed |
| 823 | [A stop of six minutes ends every running client of release 1](823-short-stop-ends-old-clients.md) | fixed |
| 840 | [The receipt of a request that has waited can leave before its legs](840-waited-receipt-leaves-before-its-legs.md) | fixed |
| 860 | [A chain denies a promised leg that its disk has damaged](860-damaged-open-leg-is-denied.md) | fixed |
| 930 | [Refusals went on after a surge had ended](930-refusals-outlast-a-surge.md) | fixed |
| 980 | [A leader whose disk is full leaves a promise that is born broken](980-full-disk-keeps-early-permits.md) | fixed |
| 981 | [A follower that was paused gives an early permit for a block that has sealed](981-paused-follower-gives-an-early-permit.md) | fixed |
| 990 | [A successor refuses the receipts of an added sequencer](990-successor-forgets-added-sequencer.md) | fixed |
| 991 | [A short partition between a chain's two nodes breaks its promises](991-partition-between-twins-breaks-promises.md) | fixed |
| 992 | [A rebuilt node of a chain denies final transactions](992-rebuilt-twin-denies-transactions.md) | fixed |
| 993 | [Restarted replicas wait out a back-off although all are back](993-back-off-delays-restart.md) | fixed |
| 1010 | [A bound transfer to the deposit vault is paid as a split](1010-bound-deposit-farms-splits.md) | fixed |
| 1011 | [A deposed leader can hide a new promise from a look-up](1011-deposed-leader-hides-a-promise.md) | fixed |
| 1040 | [A gateway calls a new chain unknown after an outage of the sequencers](1040-new-chain-called-unknown.md) | fixed |
| 1041 | [Under heavy load, a gateway drops the receipts of requests that have waited](1041-shared-batch-loses-its-tree.md) | fixed |
| 1042 | [Just after a chain's removal, a wallet's resend of a paid leg is refused](1042-resend-refused-after-removal.md) | fixed |
| 1043 | [Finishing an upgrade closes every chain for up to a slot](1043-finishing-an-upgrade-closes-chains.md) | fixed |
| 1044 | [A wallet's resend of a promised leg is refused if the leader falls silent](1044-resend-refused-on-a-silent-leader.md) | fixed |
| 1070 | [A bench that falls behind reports an outage of a network that serves](1070-bench-blames-gateways-for-its-own-lag.md) | fixed |
| 1071 | [Calls lose their answers when too many busy connections are closing](1071-too-many-closing-connections-lose-answers.md) | fixed |
| 1100 | [A look-up says `broken` for a transaction that has a newer promise](1100-broken-hides-a-newer-promise.md) | fixed |
| 1101 | [Another's chain can run without the surety that it should need](1101-chain-escapes-its-surety.md) | fixed |
| 1102 | [A chain's two nodes seal different blocks if one misses a payout](1102-cut-off-twin-misses-a-payout.md) | partly fixed |
| 1103 | [Three fault tests allow more than they should](1103-three-judges-allow-too-much.md) | fixed |
| 1104 | [On a busy host, the rolling upgrade refused a few requests](1104-upgrade-refuses-on-a-busy-host.md) | fixed |
| 1120 | [On a busy host, requests waited 2 s in a gateway while the leader had room](1120-budget-starves-a-gateway.md) | fixed |
| 1130 | [A successor repeats or loses payouts, and gives bonds and sureties to the escrow](1130-successor-misplaces-ether.md) | fixed |
| 1131 | [Ether that is sent to the deposit vault unannounced is lost](1131-vault-swallows-ether.md) | fixed |
| 1132 | [A removed chain's balances are lost](1132-removed-chain-loses-balances.md) | fixed |
| 1133 | [An added chain repeats the genesis allocation](1133-added-chain-makes-ether.md) | fixed |
| 1134 | [A founding or changed chain has another's fee recipient, and no surety](1134-recipient-without-a-surety.md) | fixed |
| 1140 | [A resend of a paid request gets `unknown_chain` once its chain is forgotten](1140-paid-resend-gets-unknown-chain.md) | fixed |
| 1141 | [A look-up's stage goes back from `included` to `promised`](1141-included-goes-back-to-promised.md) | fixed |
| 1142 | [Batches that wait in the book take all of a client's turns](1142-waiting-batches-take-all-turns.md) | fixed |
| 1143 | [Too many relayed reads cost a client its connection, and its other answers](1143-relayed-reads-cost-a-connection.md) | fixed |
| 1144 | [The first read of an account 128 full blocks back could get `unavailable`](1144-first-deep-read-times-out.md) | fixed |
| 1160 | [A wallet's spent nonce gets `outcome_unknown` during a chain's restart](1160-spent-nonce-unknown-in-a-restart.md) | fixed |
| 1161 | [A file that loses its end under a running node is repaired one block a second](1161-cut-file-is-repaired-one-block-a-second.md) | fixed |
| 1180 | [A gateway that has just started refuses some requests](1180-restarted-gateway-refuses.md) | fixed |
| 1200 | [Polls of one filter that overlap report the same blocks](1200-overlapping-polls-repeat-blocks.md) | fixed |
| 1240 | [A wallet's first call got "already known" after all sequencers had restarted](1240-first-call-already-known.md) | fixed |
| 1241 | [After a short partition, a chain's blocks become final a second late](1241-finality-resumes-late.md) | fixed |
| 1242 | [A gateway on a slow link found no promise for a transaction that had one](1242-slow-link-hides-a-promise.md) | fixed |
| 1250 | [A contract that destroys itself cuts every balance of a leaving chain](1250-destroyed-contract-cuts-all-balances.md) | fixed |
| 1251 | [A successor makes ether without asking](1251-successor-doubles-a-removed-chain.md) | fixed |
| 1252 | [remove-chain raises false alarms](1252-false-alarms-of-remove-chain.md) | fixed |
| 1260 | [A silent gateway keeps a finished Node.js program alive](1260-silent-gateway-keeps-node-alive.md) | fixed |
| 1261 | [A shared WebSocket that fails is not tried again while requests wait](1261-shared-websocket-is-dialed-once.md) | fixed |
| 1262 | [Polls of one filter can stall a chain's reads, and an unknown filter's logs panic](1262-lock-of-a-filter-stalls-reads.md) | fixed |
| 1300 | [A leader that woke from a pause made a chain with a standby seal short](1300-resumed-leader-makes-a-chain-seal-short.md) | fixed |
| 1301 | [A backup whose link dropped reported success without an EVM chain's blocks](1301-cut-backup-succeeds.md) | fixed |
| 1302 | [A new member counted as caught up without its copy of an added chain](1302-new-member-lacked-an-added-chain.md) | fixed |
| 1303 | [`remove-member` removed a chain's last copy](1303-last-copy-of-a-chain-removed.md) | fixed |
| 1304 | [After a failed fsync, a restarted node took unwritten data for durable](1304-failed-fsync-is-taken-for-durable.md) | fixed |
| 1305 | [A payout was refused with `block_full`, and made all the same](1305-refused-payout-is-made.md) | fixed |
| 1306 | [A payout that the client reported as refused was made afterwards](1306-refused-payout-is-made-later.md) | fixed |
| 1307 | [The example bridge credited a deposit that reverted](1307-bridge-credits-reverted-deposit.md) | fixed |
| 1308 | [A successor never paid undone promises that only an archive had](1308-undone-promises-in-an-archive-are-unpaid.md) | fixed |
| 1309 | [`recover` took its own old result for one that had never run](1309-recover-takes-its-old-result-for-unstarted.md) | fixed |
| 1310 | [A moved member's old directory and anchor proved a false end](1310-moved-members-anchor-proves-a-false-end.md) | limit |
| 1311 | [The escrow could leave a successor before old receipts were claimed](1311-escrow-leaves-a-successor-before-old-claims.md) | fixed |
| 1312 | [A successor said "the fund is spent" while its escrow was full](1312-fund-ignores-later-deposits.md) | fixed |
| 1313 | [A second recovery ignored the copies of inherited blocks](1313-second-recovery-ignores-inherited-blocks.md) | fixed |
| 1314 | [A deposit that was repeated in a successor was paid twice](1314-deposit-repeated-in-a-successor.md) | fixed |
| 1315 | [A new group lacked the blocks that only an archive had](1315-new-group-drops-archived-blocks.md) | fixed |
| 1316 | [An oracle that lost the oldest file of its record called those blocks pruned](1316-lost-first-file-reads-as-pruned.md) | fixed |
| 1317 | [A `set-chain` during a long outage of the chain overrode all later ones for as long again](1317-set-chain-in-an-outage-outlasts-later-ones.md) | fixed |
| 1318 | [A chain that missed settlement around a `set-chain` paid its fees to the old recipient](1318-cut-off-chain-pays-the-old-recipient.md) | fixed |
| 1319 | [`remove-chain` destroyed ether in a contract that the credits had missed](1319-removal-overlooks-a-contracts-ether.md) | fixed |
| 1320 | [A transfer to the fee vault of a simulated chain was promised and lost](1320-transfer-to-fee-vault-is-lost.md) | fixed |
| 1321 | [A bundle that had landed was told to name a later block](1321-paid-bundle-gets-block-full.md) | fixed |
| 1322 | [A bound leg that was promised or final got `bundle_required`](1322-bound-leg-gets-bundle-required.md) | fixed |
| 1323 | [After an override, the repeat of a final request was refused](1323-paid-request-refused-after-an-override.md) | fixed |
| 1324 | [Two equal payouts were both confirmed, and one was made](1324-equal-payouts-confirmed-one-made.md) | fixed |
| 1325 | [A request whose penalty was paid later got `expired`](1325-admitted-request-called-expired.md) | fixed |
| 1326 | [After `recover`, every pruned transaction read as null](1326-recover-forgets-pruned-transactions.md) | fixed |
| 1327 | [One flipped bit made pruned transactions read as null](1327-damaged-index-denies-transactions.md) | fixed |
| 1328 | [Pruning on a full disk made final transactions read as null](1328-pruning-on-a-full-disk-denies-transactions.md) | fixed |
| 1329 | [`remove-standby` removed a chain's only working node](1329-remove-standby-took-the-working-node.md) | fixed |
| 1330 | [A chain that was cut off from settlement answered `latest` without a final payment](1330-latest-is-older-than-the-final-block.md) | fixed |
| 1331 | [A look-up went final, null, final while an oracle restarted](1331-look-up-null-while-the-archive-is-away.md) | fixed |
| 1332 | [A successor gave null for inherited promises](1332-successor-denies-inherited-promises.md) | fixed |
| 1333 | [A request for the next block only was executed in a later one](1333-a-request-for-the-next-block-only-was.md) | partly fixed |
| 1334 | [A waiting request with a first block lost its last](1334-a-waiting-request-with-a-first-block-lost.md) | fixed |
| 1335 | [In the SDK, a second `outcome_unknown` had no `options`](1335-second-unknown-loses-options.md) | fixed |
| 1336 | [`eth_sendBundle` ignored `revertingTxHashes` on an EVM chain](1336-bundle-that-permits-no-revert.md) | fixed |
| 1337 | [A gateway that was cut off hid an added chain from clients](1337-a-gateway-that-was-cut-off-hid-an.md) | fixed |
| 1338 | [`keelhaul payout --json` exited with 1 after it had paid](1338-payout-made-but-exits-1.md) | fixed |
| 1339 | [The flags that `send` printed for a resend failed once the chain had left](1339-resend-fails-after-chain-left.md) | fixed |
| 1340 | [The stream of receipts skipped its first promises](1340-the-stream-of-receipts-skipped-its-first-promises.md) | fixed |
| 1341 | [After a lost disk, `eth_getLogs` from `earliest` lacked the older events](1341-earliest-after-a-lost-disk.md) | fixed |
| 1342 | [With a standby, a filter was called forgotten while its node was only slow](1342-filter-forgotten-beside-a-standby.md) | fixed |
| 1343 | [A filter of final logs lost events](1343-filter-of-final-logs.md) | fixed |
| 1344 | [A subscription to logs ignored its range](1344-subscription-ignores-its-range.md) | fixed |
| 1345 | [A statement had a penalty without its promise](1345-statement-drops-a-claimed-promise.md) | fixed |
| 1346 | [A statement said `pruned` although an archive had its period](1346-statement-pruned-although-archived.md) | fixed |
| 1347 | [A statement gave an honored promise the status `unknown`](1347-statement-calls-a-promise-unknown.md) | fixed |
| 1348 | [A look-up gave the old promise of a leg that was promised anew](1348-look-up-gives-the-older-promise.md) | fixed |
| 1349 | [A broken transaction read as null after 72 s](1349-broken-transaction-reads-null.md) | fixed |
| 1350 | [Without settlement, the resend of a final payment got `unavailable`](1350-final-payment-gets-unavailable.md) | fixed |
| 1351 | [A replaced transaction was told to wait a slot or two](1351-replaced-transaction-gets-sender-recovering.md) | fixed |
| 1352 | [A refusal's `expectedNonce` counted a leg that had missed](1352-expected-nonce-counts-a-missed-leg.md) | fixed |
| 1353 | [`keelhaul_slots` said `finalBlock: 0` while no leader was heard](1353-final-block-zero-without-a-leader.md) | fixed |
| 1354 | [A chain's new node took pruned blocks for lost ones](1354-new-node-takes-pruned-blocks-for-lost.md) | fixed |
| 1355 | [The wait for a credited payout failed with `pruned` after 16 more](1355-credited-payout-ends-in-pruned.md) | fixed |
| 1356 | [A request that spent a pending payout was refused if over 64 waited](1356-spend-of-the-65th-payout-is-refused.md) | fixed |
| 1357 | [The `latest` balance of an EVM chain could not be spent at once](1357-latest-balance-cannot-be-spent.md) | fixed |
| 1358 | [`status` was green while links that a failover needs were cut](1358-status-green-with-spare-links-cut.md) | fixed |
| 1359 | [`status` was green with a `network.toml` with which no node could restart](1359-status-green-though-none-can-restart.md) | fixed |
| 1360 | [Nothing warned that the gateways' certificates for HTTPS expire](1360-https-certificates-expired-unannounced.md) | fixed |
| 1361 | [`recover` took the predecessor's archive for the successor's](1361-predecessors-archive-forces-a-successor.md) | fixed |
| 1362 | [A deposit whose nonce was used was awaited for ever, and blocked the next](1362-dead-deposit-blocks-the-next.md) | fixed |
| 1363 | [`remove-chain` called the pending payouts of a chain that was down lost](1363-removal-calls-pending-payouts-lost.md) | fixed |
| 1364 | [A contract's `pending` nonce was always 0](1364-pending-nonce-of-a-contract.md) | fixed |
| 1365 | [`follow chain --account` showed ether that a contract had paid out](1365-follower-shows-spent-ether.md) | fixed |
| 1366 | [The suggested fee ignored the price of unpaid gas](1366-suggested-fee-ignores-unpaid-gas.md) | fixed |
| 1367 | [A call after its contract's promised creation was estimated as a transfer](1367-estimate-ignores-a-promised-creation.md) | fixed |
| 1368 | [An EVM chain estimated a transaction that it would refuse](1368-estimate-of-a-refused-transaction.md) | fixed |
| 1369 | [`eth_estimateGas` passed transactions that every send refuses](1369-trial-passes-what-sends-refuse.md) | fixed |
| 1370 | [A bundle that asked for its quoted blocks expired](1370-a-bundle-that-asked-for-its-quoted-blocks.md) | fixed |
| 1371 | [A minimum penalty of zero was read as the whole penalty](1371-a-minimum-penalty-of-zero-was-read-as.md) | fixed |
| 1372 | [The advice of too_early was wrong on slow chains](1372-the-advice-of-tooearly-was-wrong-on-slow.md) | partly fixed |
| 1373 | [A quote ignored the tip and the minimum penalty](1373-a-quote-ignored-the-tip-and-the-minimum.md) | fixed |
| 1374 | [verify rejected a penalty between a minimum and a cap](1374-verify-rejected-a-penalty-between-a-minimum-and.md) | fixed |
| 1375 | [The repeat of a request with a small penalty ended as unknown](1375-the-repeat-of-a-request-with-a-small.md) | fixed |
| 1376 | [A chain's removal wrote an action that the specified rules skip](1376-long-action-was-not-specified.md) | fixed |
| 1377 | [A full page of events kept the `settlementBlock` and `ageMs` of its first reader](1377-kept-page-has-a-frozen-age.md) | fixed |
| 1378 | [A client that hung up got other clients' pages of events refused](1378-reader-that-hangs-up-fails-others.md) | fixed |
| 1379 | [A contract's reason for a revert was taken for an outage of geth](1379-revert-is-taken-for-an-outage.md) | fixed |
| 1380 | [Indexers did not know the error for too many logs](1380-indexers-and-the-range-error.md) | fixed |
| 1381 | [Twenty `OPTIONS *` requests hung an HTTPS gateway until its restart](1381-options-hangs-an-https-gateway.md) | fixed |
| 1382 | [Each request with oversized headers froze an HTTPS gateway for half a second](1382-long-headers-freeze-an-https-gateway.md) | fixed |
| 1383 | [Slow downloads of a chain's state filled its disk](1383-slow-downloads-fill-a-chains-disk.md) | fixed |
| 1384 | [After a 15 s outage of a chain's node, its reads stayed down](1384-reads-stay-down-after-an-outage.md) | fixed |
| 1385 | [`remove-sequencer` left the removed machine's signing key active](1385-removed-sequencer-kept-its-key.md) | fixed |
| 1386 | [`verify` called a receipt valid that had a second, forged `promise`](1386-verify-accepts-a-doubled-member.md) | fixed |
| 1387 | [`recover` panicked on a successor that had added a chain](1387-recover-panics-after-an-added-chain.md) | fixed |
| 1388 | [`recover apply` wrote a successor that no node could load](1388-successor-without-a-chains-node.md) | fixed |
| 1389 | [A successor kept its chains closed for the length of a lost gap](1389-successor-closed-for-a-lost-gap.md) | fixed |
| 1390 | [A page of actions that held a payout could not be read](1390-page-with-a-payout-panics.md) | fixed |
| 1391 | [With 100,000 funded addresses, the oracle never became ready](1391-large-alloc-stopped-the-oracle.md) | fixed |
| 1392 | [A node whose files had filled its disk could not start with a lower `retain_mib`](1392-full-disk-cannot-be-pruned.md) | fixed |
| 1393 | [A removed standby that still ran kept its chain from becoming final](1393-removed-standby-stopped-its-chain.md) | fixed |
| 1394 | [A new sequencer that died without a vote kept the restarted voters down](1394-dead-learner-kept-sequencers-down.md) | fixed |
| 1395 | [A new member that died without a vote kept the restarted voters down](1395-dead-learner-kept-settlement-down.md) | fixed |
| 1396 | [One chain with a standby counts as most chains, and can keep settlement down](1396-one-chain-counts-as-most-chains.md) | fixed |
| 1397 | [One block with many logs stopped subscriptions and filters](1397-many-logs-stop-subscriptions.md) | fixed |
| 1398 | [While geth worked on one slow read, the chain's node answered nobody](1398-slow-read-blocks-a-chains-port.md) | fixed |
| 1399 | [One `eth_createAccessList` every 5 s made other clients' estimates fail](1399-access-list-shuts-out-estimates.md) | fixed |
| 1400 | [A free `eth_call` of 28 bytes wrote 4 MB to geth's log](1400-free-reads-fill-the-log-of-geth.md) | fixed |
| 1401 | [A frozen geth went unnoticed, and its promises broke](1401-stalled-log-freezes-geth.md) | fixed |
| 1402 | [Gas that was never used kept out transfers at any fee](1402-unused-gas-keeps-out-transfers.md) | fixed |
| 1403 | [With any `Upgrade` header, a chain's downloads were free of the rate limit](1403-upgrade-header-makes-downloads-free.md) | fixed |
| 1404 | [An idle WebSocket kept half a MiB of parsed headers](1404-parsed-headers-escape-the-memory-limit.md) | fixed |
| 1405 | [Slow readers held twice the memory limit](1405-slow-readers-held-twice-the-memory-limit.md) | fixed |
| 1406 | [One address's look-ups took half a core at every sequencer](1406-look-ups-storm-the-sequencers.md) | fixed |
| 1407 | [Downloads took no turns](1407-downloads-took-no-turns.md) | fixed |
| 1408 | [`remove-chain` hung if its gateway died](1408-removal-hangs-on-a-dead-gateway.md) | fixed |
| 1409 | [A wait for a payout never ended at a gateway that was cut off](1409-payout-wait-hangs-at-cut-off-gateway.md) | fixed |
| 1410 | [The stream of receipts never ended](1410-the-stream-of-receipts-never-ended.md) | fixed |
| 1411 | [Look-ups held up payments in the SDK](1411-lookups-held-up-payments-in-the-sdk.md) | fixed |
| 1412 | [A repeat with the options that the client had returned never ended in `expired`](1412-expired-request-stays-unknown.md) | fixed |
| 1413 | [`pack` shipped a removed standby's key to its chain's host](1413-pack-shipped-a-standbys-key.md) | fixed |
| 1414 | [The public dashboard showed a node's private addresses and paths](1414-dashboard-showed-addresses.md) | fixed |
| 1415 | [`keelhaul up` failed once an added EVM chain's geth had lost its directory](1415-up-failed-without-geths-directory.md) | fixed |
| 1416 | [geth could not start in a directory with a long path](1416-geth-cannot-start-in-a-long-directory.md) | fixed |
| 1417 | [With a long election timeout, one silent leader broke promises](1417-long-election-timeout-breaks-promises.md) | fixed |
| 1418 | [A node that did not know of its standby won with blocks that lacked legs](1418-node-that-does-not-know-its-standby-seals-short.md) | fixed |
| 1419 | [`remove-member` left a majority that could not copy a chain](1419-majority-that-cannot-copy-a-chain.md) | fixed |
| 1420 | [`remove-standby` was accepted while no peer could reach the other node](1420-remove-standby-behind-a-firewall.md) | fixed |
| 1421 | [`admin pause` failed once more chains were paused than the genesis had](1421-pause-failed-after-add-chain.md) | fixed |
| 1422 | [After `init --https`, `collateral deposit` and `remove-chain` failed](1422-operator-commands-fail-with-https.md) | fixed |
| 1423 | [The rolling restart refused an EVM chain's requests](1423-restart-of-geth-refused-requests.md) | fixed |
| 1424 | [The restart of a chain refused the requests that waited](1424-the-restart-of-a-chain-refused-the-requests.md) | fixed |
| 1425 | [Penalties that a surety had repaid were subtracted from it again](1425-repaid-loss-eats-a-new-surety.md) | fixed |
| 1426 | [At `max_accounts`, an EVM chain refused every contract call](1426-account-limit-refuses-calls.md) | partly fixed |
| 1427 | [A request that had waited over 2 s was never repriced](1427-a-request-that-had-waited-over-2-s.md) | fixed |
| 1428 | [The receipts of a failover could not be fetched again](1428-receipts-of-a-failover-are-not-kept.md) | fixed |
| 1429 | [400 look-ups at once gave receipts without signatures](1429-concurrent-look-ups-lose-signatures.md) | fixed |
| 1430 | [While a follower was cut off, look-ups took 500 ms and lost their signatures](1430-cut-off-follower-costs-signatures.md) | fixed |
| 1431 | [No command could pay out, deposit or send to a chain named `Quay`](1431-chain-with-capitals.md) | fixed |
| 1432 | [A blob transaction was refused as `too_large`](1432-blob-refused-as-too-large.md) | fixed |
| 1501 | [Ether that a contract sent to the deposit vault was lost for good](1501-contract-burns-ether-in-deposit-vault.md) | limit |
| 1502 | [`remove-chain` ended a chain's contracts with no stop, and its copies were erased](1502-removal-ends-contracts-unannounced.md) | fixed |
| 1503 | [A successor left valid receipts unpaid](1503-successor-leaves-receipts-unpaid.md) | fixed |
| 1504 | [A receipt that an override had lost lapsed after five minutes](1504-lost-receipts-lapse-after-five-minutes.md) | fixed |
| 1505 | [A successor can undo final transactions, and misplace ether](1505-successor-undoes-and-misplaces.md) | limit |
| 1506 | [After a power cut, damage to the last second of a member's Raft log passed for a torn write](1506-damage-passes-for-a-torn-write.md) | fixed |
| 1507 | [Two processes under one node's name can give a position twice](1507-two-processes-under-one-name.md) | fixed |
| 1508 | [A surety repaid promises that the operator had lost](1508-surety-pays-for-the-operators-losses.md) | partly fixed |
| 1509 | [A chain's disk has no copy in the first moments of an upgrade from 818bb0a](1509-a-chains-disk-has-no-copy-in-the.md) | limit |
| 1510 | [A promise that an override had lost looked like none](1510-lost-promise-reads-null.md) | fixed |
| 1511 | [`pending` counted a leg that its chain had lost](1511-pending-nonce-counts-a-lost-leg.md) | fixed |
| 1512 | [A repair takes one member's verdicts on trust](1512-a-repair-takes-one-members-verdicts-on-trust.md) | partly fixed |
| 1513 | [Small departures from Ethereum's nodes](1513-small-departures-from-ethereum.md) | limit |
| 1514 | [The audit passed over a chain that did not add up its accounts](1514-audit-passes-over-a-chain.md) | fixed |
| 1515 | [Full disks stopped all members at once, with promises open](1515-full-disks-stopped-all-members.md) | fixed |
| 1516 | [Some stores grow without bound](1516-some-stores-grow-without-bound.md) | open |
| 1517 | [Anyone with ether can fill the account tables](1517-anyone-with-ether-can-fill-the-account-tables.md) | partly fixed |
| 1518 | [A hostile chain can take penalties, and fill the sequencers' tables](1518-hostile-chain-takes-penalties.md) | partly fixed |
| 1520 | [One hostile sequencer could order an override, and use up the eras](1520-one-sequencer-orders-overrides.md) | partly fixed |
| 1521 | [A stolen key does harm after its retirement, and the operator's cannot be changed](1521-stolen-key-binds-after-its-retirement.md) | partly fixed |
| 1522 | [Only gateways can serve TLS](1522-only-gateways-can-serve-tls.md) | fixed |
| 1523 | [An override breaks the promises whose legs it drops](1523-an-override-breaks-the-promises-whose-legs-it.md) | limit |
| 1524 | [A geth that loses its disk closes its chain for long](1524-a-geth-that-loses-its-disk-closes-its.md) | fixed |
| 1527 | [An override can keep chains closed for over 45 s](1527-an-override-can-keep-chains-closed-for-over.md) | open |
| 1529 | [A genesis with an escrow of 1,000 wei, or a `largePenalty` above `maxPenalty`, was accepted](1529-absurd-collateral-in-a-genesis.md) | fixed |
| 1530 | [A simulated successor once called a promise honored whose leg had not landed](1530-simulated-successor-honored-a-lost-leg.md) | partly fixed |
| 1532 | [The simulation's judge reads for so long that the record is pruned meanwhile](1532-judge-outlasts-the-record.md) | fixed |
| 1535 | [Requests are refused for 25 s after a stall](1535-requests-are-refused-for-25-s-after-a.md) | limit |
| 1553 | [The operator states a leaving chain's balances, and users cannot leave by themselves](1553-operator-states-a-leaving-chains-balances.md) | partly fixed |
| 1555 | [Ether that a successor counts as an advance exists twice](1555-an-advance-exists-twice.md) | limit |
| 1557 | [Splits and hidden receipts must be reported within minutes](1557-splits-and-hidden-receipts-lapse.md) | limit |
| 1558 | [A binding is ignored until release 3 is in force](1558-a-binding-is-ignored-until-release-3-is.md) | fixed |
| 1559 | [A promise that was pruned looked like none](1559-pruned-promise-reads-null.md) | fixed |
| 1562 | [`keelhaul send` left its bundles unbound](1562-send-leaves-bundles-unbound.md) | fixed |
| 1563 | [The sequencers take an EVM chain's credits on trust](1563-evm-credits-are-taken-on-trust.md) | partly fixed |
| 1565 | [A promise is broken and paid, and its transaction lands afterwards](1565-broken-promise-may-still-land.md) | limit |
| 1568 | [A receipt could not be fetched again while its signer was down](1568-receipt-needs-its-signer.md) | fixed |
| 1569 | [A successor forgot pauses and `finish-upgrade`](1569-successor-forgets-pauses-and-the-release.md) | fixed |
| 1570 | [`pending` ignored promises on an EVM chain, and cannot always be spent on a slow one](1570-pending-credit-on-a-slow-chain.md) | partly fixed |
| 1573 | [An offline check accepts a key that was retired after its list of signers was saved](1573-offline-checks-trust-an-old-list.md) | limit |
| 1574 | [`memory_mib` does not bound what clients hold](1574-memorymib-does-not-bound-what-clients-hold.md) | fixed |
| 1575 | [A call gets `exposure_limit` in a batch, and a receipt alone](1575-a-batch-has-another-default-penalty.md) | fixed |
| 1576 | [A long split of a chain with a standby breaks promises](1576-split-chain-breaks-promises.md) | limit |
| 1577 | [A receipt waited for only one of the two nodes of its chain](1577-receipt-waits-for-one-node-of-two.md) | fixed |
| 1578 | [G35 excused a rollback of under 50 ms](1578-g35-excused-a-short-rollback.md) | fixed |
| 1579 | [G35 excused sequencers that passed over a late chain](1579-g35-excused-a-late-chain.md) | fixed |
| 1580 | [G35 excused members that passed over a silent witness](1580-g35-excused-a-silent-witness.md) | fixed |
| 1584 | [A look-up is `unavailable` in a stall or in overload](1584-look-up-needs-the-leaders-log.md) | partly fixed |
| 1586 | [G11 excused a wrong `pending` while the leader did not hear the chain](1586-pending-needs-the-leader-to-hear-the-chain.md) | fixed |
| 1588 | [Chains that lie can keep restarted sequencers down](1588-lying-chains-keep-sequencers-down.md) | fixed |
| 1589 | [A waiting request can be admitted after its client has left](1589-a-waiting-request-can-be-admitted-after-its.md) | limit |
| 1590 | [Sixteen accounts could keep everybody's partial payouts out](1590-others-block-partial-payouts.md) | fixed |
| 1591 | [Busy addresses keep newcomers out of a full gateway](1591-busy-addresses-keep-newcomers-out-of-a-full.md) | partly fixed |
| 1593 | [After a long split of a chain's two nodes, the judge passed any missed leg](1593-after-a-long-split-of-a-chains-two.md) | fixed |
| 1594 | [A pause of all sequencers until the deadlines breaks decided promises](1594-a-pause-of-all-sequencers-until-the-deadlines.md) | limit |
| 1595 | [The judge passed a promise for a sealed block if most sequencers died in a stall](1595-the-judge-passed-a-promise-for-a-sealed.md) | fixed |
| 1596 | [Changes of replicas amid faults excused every wait and miss](1596-changes-of-replicas-excused-everything.md) | fixed |
| 1597 | [A successor can misplace ether once most members have lost data](1597-a-successor-can-misplace-ether.md) | fixed |
| 1598 | [A failed read of the record ended a seed as passed](1598-a-failed-read-passed-a-seed.md) | fixed |
| 1599 | [A final block that no disk has is gone](1599-what-no-disk-has-is-gone.md) | limit |
| 1600 | [A sender is refused until finality, although its legs land](1600-a-sender-is-refused-though-its-legs-land.md) | fixed |
| 1601 | [A wallet's "nonce too low" takes about ten round trips to its chain](1601-nonce-too-low-takes-many-round-trips.md) | partly fixed |
| 1602 | [A network that is ready and has served may refuse again for seconds](1602-a-settled-network-still-refuses.md) | open |
| 1603 | [The schedule `changes` is judged more loosely than the guarantees say](1603-the-schedule-changes-is-judged-loosely.md) | fixed |
| 1604 | [The load generator takes back the nonces of a doomed bundle at once](1604-the-load-generator-repairs-nonces-at-once.md) | fixed |
| 1605 | [The model of overload passed a wait of 350 ms in silence](1605-overload-model-passed-350-ms.md) | fixed |
| 1606 | [With the race detector, the test of overload passes though the queue never refuses](1606-overload-test-is-lenient-with-the-race-detector.md) | open |
| 1607 | [The test of a failover on slow disks did not have the shipped cut-off](1607-the-test-of-a-failover-on-slow-disks.md) | fixed |
| 1608 | [After the loss of most disks, an applied index of the log may be used again](1608-an-unseen-index-is-used-again.md) | limit |
| 1609 | [No test had the boundaries at which a leader makes way](1609-boundaries-of-leadership-untested.md) | fixed |
| 1610 | [The audit allowed the highest gas limit that a chain ever had](1610-audit-used-the-highest-gas-limit.md) | fixed |
| 1611 | [The judge took two of five replicas for a majority](1611-two-of-five-excused-as-a-majority.md) | fixed |
| 1700 | [The SDK signed a payment without a recipient, and its ether was lost](1700-call-without-to-burns-its-value.md) | fixed |
| 1701 | [The SDK's documented repeat of a payout got `malformed`](1701-payout-repeat-is-malformed.md) | fixed |
| 1702 | [In the SDK, the repeat of a paid request with `bind` got `malformed`](1702-repeat-with-bind-is-malformed.md) | fixed |
| 1703 | [A payout that a successor had lost could never be repeated](1703-lost-payouts-nonce-can-never-pay.md) | fixed |
| 1720 | [`recover` overlooked intact disks in deep directories](1720-recover-overlooks-deep-directories.md) | fixed |
| 1721 | [A successor called the receipts of a deleted key invalid](1721-deleted-keys-void-old-receipts.md) | fixed |
| 1722 | [An archive oracle pruned after a succession](1722-archive-oracle-prunes-after-a-succession.md) | fixed |
| 1723 | [A successor dropped an EVM chain's open legs, and so split bundles](1723-successor-drops-an-evm-chains-open-legs.md) | fixed |
| 1724 | [A repeat got its old, broken receipt, and was then executed](1724-waiting-repeat-gets-its-broken-receipt.md) | fixed |
| 1725 | [`follow record` ran on after a succession, and called an undone payment honored](1725-outsiders-outlive-a-succession.md) | fixed |
| 1726 | [A claimed promise that was paid was looked up as `promised`](1726-claimed-promise-reads-as-promised.md) | fixed |
| 1727 | [An archive with a gap made look-ups of fresh promises `unavailable`](1727-gap-in-an-archive-hides-fresh-promises.md) | fixed |
| 1728 | [`status` was green while an interrupted `remove-chain` kept a chain's ether frozen](1728-status-green-with-a-closed-chain.md) | fixed |
| 1729 | [A new group in a successor undid a `resume`](1729-new-group-undoes-a-resume.md) | fixed |
| 1730 | [A restart of the sequencers dropped the suggested price](1730-a-restart-of-the-sequencers-dropped-the-suggested.md) | fixed |
| 1731 | [A gateway that stopped hung up on a call of a slow chain](1731-a-gateway-that-stopped-hung-up-on-a.md) | fixed |
| 1732 | [On a slightly quick chain, a wallet's transaction had fewer than 8 blocks](1732-quick-chain-gives-too-few-blocks.md) | fixed |
| 1733 | [A promise was listed in the statements of two adjacent periods](1733-claimed-promise-is-in-two-statements.md) | fixed |
| 1740 | [After a stall of over half the grace period, requests are refused for a moment longer](1740-refusals-after-a-long-stall.md) | open |
| 1741 | [An EVM chain that missed settlement's last block never sealed for a successor](1741-evm-chain-never-seals-for-a-successor.md) | fixed |
| 1742 | [An EVM block that was sealed in an outage of settlement could keep a former gas limit](1742-evm-block-with-a-former-gas-limit.md) | fixed |
| 1743 | [Final blocks of an EVM chain went back to a discarded header](1743-final-evm-block-shows-a-discarded-header.md) | fixed |
| 1744 | [A pause of settlement's leader made reads of `latest` unavailable](1744-paused-member-fails-latest-reads.md) | fixed |
| 1750 | [After `recover`, a sender's latest payment was forgotten](1750-recover-forgets-latest-payments.md) | fixed |
| 1751 | [While one oracle is down, an unknown hash is `unavailable` once the record is pruned](1751-absent-oracle-is-taken-for-an-archive.md) | partly fixed |
| 1752 | [`send --penalty` accepted any penalty](1752-penalty-flag-accepted-any-penalty.md) | fixed |
| 1760 | [A successor took a pending payout for another that the chain had credited](1760-pending-payout-taken-for-another.md) | fixed |
| 1761 | [`recover` could take the open legs of the twin that had fewer](1761-recover-takes-the-wrong-twins-open-legs.md) | fixed |
| 1762 | [A node could start in the middle of an interrupted recovery](1762-node-starts-in-an-interrupted-recovery.md) | fixed |
| 1763 | [The repeat of a paid deposit exited with the code of a refusal](1763-repeated-deposit-exits-as-refused.md) | fixed |
| 1770 | [`finish-upgrade` could return before the sequencers applied the new rules](1770-finish-upgrade-returned-early.md) | fixed |
| 1771 | [A repeated `set-chain` was recorded twice](1771-set-chain-recorded-twice.md) | fixed |
| 1772 | [`collateral deposit --nonce` took another payer's deposit for its own](1772-deposit-of-another-payer.md) | fixed |
| 1773 | [`remove-chain` hung if the chain's node died during the removal](1773-remove-chain-hung-when-the-chain-died.md) | fixed |
| 1774 | [A number with a leading zero was read as octal](1774-leading-zero-was-octal.md) | fixed |
| 1775 | [After going back to release 4 and forward again, pruned blocks count as lost](1775-going-back-made-pruned-blocks-missing.md) | fixed |
| 1780 | [While geth was paused, calls were told that their execution took too long](1780-paused-geth-blames-the-call.md) | fixed |
| 1781 | [After a fault, a filter silently repeated blocks at another gateway](1781-filter-repeats-at-another-gateway.md) | fixed |
| 1782 | [An EVM chain's blocks do not show the gas limit that `set-chain` has set](1782-evm-header-shows-another-gas-limit.md) | limit |
| 1790 | [remove-chain destroyed more ether than --abandon allowed](1790-removechain-destroyed-more-ether-than-abandon-allowed.md) | fixed |
| 1791 | [After an outage, two equal payouts were confirmed and one was made](1791-after-an-outage-two-equal-payouts-were-confirmed.md) | fixed |
| 1792 | [A revoked API key made a paid repeat read as refused](1792-a-revoked-api-key-made-a-paid-repeat.md) | fixed |
| 1793 | [The wait for a credited payout denied it](1793-the-wait-for-a-credited-payout-denied-it.md) | fixed |
| 1794 | [The SDK signed a payment with a memo and no recipient](1794-the-sdk-signed-a-payment-with-a-memo.md) | fixed |
| 1795 | [The wait for a payout that a successor had lost never ended](1795-the-wait-for-a-payout-that-a-successor.md) | fixed |
| 1796 | [A bundle's repaid penalty was subtracted from a surety again](1796-a-bundles-repaid-penalty-was-subtracted-from-a.md) | fixed |
| 1797 | [Overlapping calls put one payout into the record ten times](1797-overlapping-calls-put-one-payout-into-the-record.md) | fixed |
| 1798 | [An idle Go pipeline counted its blocks from before a gap](1798-an-idle-go-pipeline-counted-its-blocks-from.md) | fixed |
| 1799 | [The SDK signed a value that was no number as zero](1799-the-sdk-signed-a-value-that-was-no.md) | fixed |
| 1800 | [An archive that lost its oldest files with their mark called those blocks pruned](1800-archive-loses-its-start-mark.md) | fixed |
| 1801 | [A node could not start on a full btrfs, so it could not prune](1801-full-btrfs-cannot-be-pruned.md) | fixed |
| 1810 | [`keelhaul recover` dropped legs that an intact chain had acknowledged](1810-recover-drops-acknowledged-legs.md) | fixed |
| 1811 | [The judge forgot the faults of a standby that was replaced later](1811-judge-forgot-a-replaced-standby.md) | fixed |
| 1820 | [A late seal left an EVM block no time to execute](1820-late-seal-leaves-no-time-to-execute.md) | fixed |
| 1821 | [A successor limited the key that was in use, once a change of key had begun](1821-fund-limits-the-key-in-use.md) | fixed |
| 1822 | [A successor closed the window of a receipt that an override had lost](1822-successor-closes-an-overrides-window.md) | fixed |
| 1823 | [In a successor, a deposit that was never made was reported as made](1823-successor-confirms-another-payers-deposit.md) | fixed |
| 1824 | [A dead member counted as having space](1824-dead-member-counts-as-having-space.md) | fixed |
| 1825 | [A window that a successor had opened again never closed](1825-reopened-window-never-closes.md) | fixed |
| 1826 | [Restarted voters forgot the learner](1826-restarted-voters-forget-the-learner.md) | fixed |
| 1827 | [The only current replica never won if the others took it for a learner](1827-newest-replica-never-wins.md) | fixed |
| 1828 | [A sudden rise in latency to settlement stops a chain's finality](1828-rise-in-latency-ends-finality.md) | fixed |
| 1830 | [After a pause of its node, a filter skipped a block](1830-after-a-pause-of-its-node-a-filter.md) | fixed |
| 1831 | [A payment to a contract from a factory was estimated as a transfer](1831-a-payment-to-a-contract-from-a-factory.md) | fixed |
| 1832 | [After a pause of its gateway, viem lost a filter's changes](1832-paused-gateway-makes-a-filter-skip.md) | fixed |
| 1833 | [While a standby still ran release 4, a filter gave nothing at another gateway](1833-half-upgraded-chain-gives-empty-polls.md) | fixed |
| 1834 | [After a chain went back to release 4, the polls of its filters hung](1834-going-back-hangs-filters.md) | fixed |
| 1835 | [After a restart of a lone node, another gateway denies a filter that is still kept](1835-second-gateway-denies-a-kept-filter.md) | fixed |
| 1836 | [On an idle chain with small blocks, a large call is always `underpriced` at the suggested price](1836-large-call-is-always-underpriced.md) | fixed |
| 1837 | [After an override, a final transaction was called `missed`](1837-landed-leg-missed-after-override.md) | fixed |
| 1838 | [A successor called a payment `missed` whose ether the recipient held](1838-paid-leg-missed-in-successor.md) | fixed |
| 1839 | [A bundle's leg was called `missed` while a request for it waited](1839-waiting-leg-called-missed.md) | fixed |
| 1840 | [In a successor, the repeat of a credited payout was told that it was not made](1840-tagged-repeat-denies-a-credited-payout.md) | fixed |
| 1841 | [An admitted request whose expiry outlasts the oracles' retention gets `expired`](1841-admitted-request-expired-after-pruning.md) | fixed |
| 1842 | [A broken transaction reads as null while the archive oracle is away](1842-broken-transaction-null-without-archive.md) | fixed |
| 1850 | [Restarted members wait for an added chain that has never run](1850-restarted-members-wait-for-an-added-chain-that.md) | fixed |
| 1851 | [With the operator gone, restarted members judged nothing and took no claim](1851-absent-operator-stops-all-claims.md) | fixed |
| 1852 | [Sequencers that go back with their network.toml ignore an added chain](1852-old-file-hides-an-added-chain.md) | fixed |
| 1853 | [Empty members pass over silent witnesses after 3 s, and found a second record](1853-empty-members-pass-over-witnesses.md) | fixed |
| 1854 | [A chain shows a final block before it has saved the attestation](1854-killed-chain-forgets-its-attestation.md) | fixed |
| 1855 | [One dead chain keeps restarted sequencers down, although all gateways kept running](1855-running-gateways-cannot-vouch.md) | fixed |
| 1860 | [The renewal of a gateway's certificate could lose a receipt](1860-the-renewal-of-a-gateways-certificate-could-lose.md) | fixed |
| 1861 | [Members pass over a chain whose attestation they cannot check](1861-members-pass-over-a-chain-whose-attestation-they.md) | fixed |
| 1862 | [A moved node stays out for as long as its old process exists](1862-a-moved-node-stays-out-for-as-long.md) | fixed |
| 1880 | [A vault was accepted in `alloc`, and as a fee recipient](1880-vault-in-alloc-or-as-fee-recipient.md) | fixed |
| 1881 | [A third recovery revived blocks that the first had undone](1881-third-recovery-revives-undone-blocks.md) | fixed |
| 1882 | [A damaged `notes.json` failed every backup](1882-damaged-notes-fail-a-backup.md) | fixed |
| 1883 | [A successor from an old backup keeps its chains closed while they catch up](1883-old-backup-keeps-chains-closed.md) | open |
| 1884 | [One payment in a lost block voided all of a beneficiary's undone receipts](1884-one-lost-payment-voids-all-claims.md) | fixed |
| 1885 | [A removed chain's returned balances voided their owners' claims in a successor](1885-returned-balance-voids-claims.md) | fixed |
| 1886 | [A successor listed the kept legs of an old undone bundle as missed](1886-successor-calls-kept-legs-missed.md) | fixed |
| 1887 | [One advance made a successor destroy a removed chain's balances, or a deposit](1887-an-advance-destroys-balances-and-deposits.md) | fixed |
| 1900 | [The wait for a payout takes an equal payout of another call for its own](1900-wait-takes-another-calls-payout.md) | fixed |
| 1901 | [A repeat with its tag denies a payout that a repeat without the tag has made](1901-tagged-repeat-denies-an-untagged-one.md) | fixed |
| 1902 | [A request whose promise an override has lost gets `expired`](1902-expired-after-an-override.md) | fixed |
| 1903 | [An old payment on a removed chain reads as null](1903-removed-chains-payment-reads-null.md) | fixed |
| 1904 | [A leg that does not fit the open block waits for its quoted block until it has expired](1904-spilled-leg-waits-beyond-its-expiry.md) | fixed |
| 1905 | [In a browser, the SDK reports payments as refused that are made](1905-browser-resend-reads-as-refused.md) | fixed |
| 1906 | [The Go client gives one payout another's tag](1906-payout-gets-anothers-tag.md) | fixed |
| 1907 | [In a partition, an EVM chain's pending balance omits a promised payment](1907-evm-pending-balance-omits-a-promise.md) | fixed |
| 1908 | [While its chain is down, a bound leg whose nonce is spent gets `bundle_required`](1908-spent-nonce-gets-bundle-required.md) | fixed |
| 1909 | [A new stream of receipts that is slow to start ends with `pruned`, or stalls](1909-new-stream-ends-pruned.md) | fixed |
| 1910 | [After a power cut, `keelhaul_slots` gives the `finalBlock` 0](1910-slots-say-final-block-zero.md) | fixed |
| 1920 | [Redirects, handshakes and malformed requests cost nothing](1920-redirects-handshakes-and-malformed-requests-cost-nothing.md) | fixed |
| 1921 | [A poll of an EVM chain's logs has no bound in bytes](1921-a-poll-of-an-evm-chains-logs-has.md) | fixed |
| 1922 | [Large batches that wait take all of a client's turns](1922-large-batches-that-wait-take-all-of-a.md) | partly fixed |
| 1923 | [An address with over 50 WebSockets loses some when a chain falls silent](1923-an-address-with-over-50-websockets-loses-some.md) | open |
| 1924 | [A silent gateway can hold a finished Node.js program for 10 s](1924-a-silent-gateway-can-hold-a-finished-nodejs.md) | partly fixed |
| 1940 | [A seed's story differs between two clones of one commit](1940-a-seeds-story-differs-between-two-clones-of.md) | fixed |
| 1941 | [After a power cut, the members waited for a chain that had been removed](1941-after-a-power-cut-the-members-waited-for.md) | fixed |
| 1942 | [A repeat waited for another request's chain, and a judge lacked a chain that leaves mute](1942-two-fresh-seeds-of-whole-nodes-fail-for.md) | fixed |
| 1943 | [A judge left a damaged leader running, and blamed its answer to a late resend](1943-a-judge-left-a-damaged-leader-running.md) | fixed |
| 1960 | [After a power cut, a new geth never started again](1960-geth-never-starts-after-a-power-cut.md) | fixed |
| 1961 | [`keelhaul verdict` did not warn that a carried leg may still land](1961-verdict-omits-may-still-land.md) | fixed |
| 1962 | [A deposit that a successor had kept confirmed a new, equal one](1962-kept-deposit-confirms-another.md) | fixed |
| 1963 | [The repeat of a whole balance's payout got `nonce_too_low` although it was made](1963-whole-balance-payout-denied.md) | fixed |
| 1964 | [A missed leg read `open` again once its block was pruned](1964-missed-leg-reads-open-again.md) | fixed |
| 1965 | [After a full disk, the retry of `backup` was refused with "not empty"](1965-backup-refuses-its-retry.md) | fixed |
| 1966 | [A key that was drawn and never registered could not be retired](1966-unregistered-key-cannot-be-retired.md) | fixed |
| 1967 | [A successor's plan said that no verdict would be lost](1967-plan-hides-lost-verdicts.md) | fixed |
| 1968 | [A successor from a backup reopened a chain that release 4's tool had paused](1968-pause-of-release-4-has-no-note.md) | fixed |
| 1980 | [The twin that lacks a leg seals an empty block before its deadline](1980-the-twin-that-lacks-a-leg-seals-an.md) | fixed |
| 1981 | [A rebuild drops the legs that a chain has acknowledged](1981-a-rebuild-drops-the-legs-that-a-chain.md) | fixed |
| 1982 | [A gateway's first filter gets `outcome_unknown` on a healthy network](1982-a-gateways-first-filter-gets-outcomeunknown-on-a.md) | fixed |
| 1983 | [One pruned hash ends a subscription to receipts](1983-one-pruned-hash-ends-a-subscription-to-receipts.md) | fixed |
| 2000 | [A successor counted a lost withdrawal twice, and refused every request](2000-lost-withdrawal-stops-a-successor.md) | fixed |
| 2001 | [One pruned payout made a successor destroy a removed chain's balances](2001-pruned-payout-destroys-balances.md) | fixed |
| 2002 | [A successor cut a removed chain's balances by an advance, and collected that too](2002-settled-advance-still-cuts-balances.md) | fixed |
| 2003 | [A second successor took an inherited advance from the escrow](2003-second-successor-burns-escrow.md) | fixed |
| 2004 | [A successor landed one deposit twice](2004-successor-lands-a-deposit-twice.md) | fixed |
| 2005 | [A successor's own penalty went back to the escrow](2005-advance-takes-a-new-penalty.md) | limit |
| 2006 | [One penalty in a pruned block voided two claims](2006-one-lost-penalty-voids-two-claims.md) | fixed |
| 2007 | [A stranger's penalty voided the claims of a removed chain's owners](2007-strangers-penalty-voids-claims.md) | fixed |
| 2030 | [A repeat with its tag takes another process's untagged payout for its own](2030-tagged-repeat-takes-an-untagged-payout.md) | fixed |
| 2031 | [A gateway denies a filter while another restores thousands of old ones](2031-filter-denied-while-old-ones-are-restored.md) | fixed |
| 2032 | [A broken promise reads as null while an oracle that prunes later restarts](2032-broken-promise-null-while-an-oracle-restarts.md) | fixed |
| 2033 | [A stream that is opened just after an override ends with `pruned`](2033-new-stream-after-an-override.md) | fixed |
| 2034 | [One small call in each block keeps a large call `underpriced`](2034-large-call-underpriced-beside-one-user.md) | fixed |
| 2035 | [The repeat of a bundle from beyond the index is `unavailable` for ever](2035-old-bundle-unavailable-for-ever.md) | fixed |
| 2050 | [The surcharge got a client's retry after `underpriced` refused](2050-surcharge-refuses-an-honest-retry.md) | fixed |
| 2051 | [A quote left out the price of a new account](2051-quote-omits-the-price-of-an-account.md) | fixed |
| 2052 | [`POST /chain/.` was never refused beyond the address's rate](2052-redirects-are-never-refused.md) | fixed |
| 2053 | [`bench --config` did not trust the generated certificates](2053-bench-ignores-the-trust-file.md) | fixed |
| 2054 | [Turning HTTPS on for running members broke commands and the loop of restarts](2054-https-cannot-be-turned-on-for-running-members.md) | fixed |
| 2070 | [The old process of a moved node never stops](2070-the-old-process-of-a-moved-node-never.md) | fixed |
| 2072 | [A gateway requires an entry that only one sequencer had](2072-a-gateway-requires-an-entry-that-only-one.md) | fixed |
| 2073 | [A member that only lags disputes a true block](2073-a-member-that-only-lags-disputes-a-true.md) | open |
| 2080 | [In a successor, the repeat of a credited payout said that it was not made](2080-successor-denies-a-made-payout.md) | fixed |
| 2081 | [A prepaid advance gave a user's balance on another chain to the escrow](2081-prepaid-advance-takes-later-ether.md) | fixed |
| 2082 | [A successor cut a removed chain's balance by an advance that lost balances should pay](2082-set-off-skips-lost-balances.md) | fixed |
| 2083 | [A withdrawal whose payout was pruned counted twice in a successor](2083-covered-withdrawal-counts-twice.md) | fixed |
| 2084 | [A second recovery cancelled a withdrawal for an advance whose window had closed](2084-second-recovery-cancels-a-withdrawal.md) | fixed |
| 2085 | [A prepaid advance takes the penalty of another promise of the predecessor](2085-advance-takes-another-old-penalty.md) | fixed |
| 2100 | [A moved member's old process reports for its successor in an election](2100-old-process-reports-in-an-election.md) | fixed |
| 2101 | [A leader with a damaged archive does not hand over](2101-damaged-leader-stays.md) | fixed |
| 2102 | [A pruned block beside a dead standby reads as a silent chain](2102-pruned-beside-a-dead-standby.md) | fixed |
| 2103 | [geth can outlive a parent that is killed](2103-geth-outlives-its-parent.md) | fixed |
| 2104 | [With HTTPS, a successor that gives a chain a node never starts](2104-https-successor-never-starts.md) | fixed |
| 2105 | [`status` is green beside an oracle that restarted members cannot hear](2105-oracle-without-a-certificate.md) | fixed |
| 2120 | [`send --wait` did not warn that a carried leg may still land](2120-send-wait-did-not-warn-that-a-carried.md) | fixed |
| 2121 | [A verdict's event left out what a lost block had paid](2121-a-verdicts-event-left-out-what-a-lost.md) | fixed |
| 2122 | [A subscription to receipts took its client's rate for events](2122-a-subscription-to-receipts-took-its-clients-rate.md) | fixed |
| 2123 | [A payout was called not made if its tag had been through JSON](2123-a-payout-was-called-not-made-if-its.md) | fixed |
| 2124 | [A wallet that pads its gas got one promise in each slot](2124-a-wallet-that-pads-its-gas-got-one.md) | fixed |
| 2125 | [Without an oracle, a late request stops its sender for 10 s](2125-without-an-oracle-a-late-request-stops-its.md) | partly fixed |
| 2126 | [An estimate that waits gets its wallet's next transaction refused](2126-an-estimate-that-waits-gets-its-wallets-next.md) | fixed |
| 2127 | [Small points in which the manual was untrue or silent](2127-small-points-in-which-the-manual-was-untrue.md) | fixed |
| 2140 | [A successor owed a penalty again that it had prepaid](2140-repeated-penalty-becomes-a-debt.md) | fixed |
| 2141 | [Eight addresses could keep others' long reports out of the record](2141-eight-addresses-keep-long-reports-out.md) | fixed |
| 2142 | [A successor returned a removed chain's surety a second time](2142-surety-comes-back-twice.md) | fixed |
| 2143 | [A successor refunded a set-off twice, out of another user's ether](2143-set-off-is-refunded-twice.md) | fixed |
| 2144 | [A successor paid a penalty twice if its payout had waited for a chain that was down](2144-backdated-payout-pays-a-penalty-twice.md) | fixed |
| 2145 | [A finished withdrawal whose payout was pruned counted twice in a successor](2145-finished-withdrawal-counts-twice.md) | fixed |
| 2146 | [An advance takes the balance of a chain that was removed after its payout](2146-advance-takes-a-chain-removed-later.md) | fixed |
| 2147 | [A successor returned the rest of a balance that its owner had paid out already](2147-late-balance-comes-back-twice.md) | fixed |
| 2148 | [A successor called a promise honored whose deadline the old record showed as missed](2148-successor-honors-a-missed-deadline.md) | fixed |
| 2150 | [A successor took a guarantor's returned surety](2150-successor-takes-a-returned-surety.md) | fixed |
| 2151 | [The refund of a set-off was cut by a payout that had another source](2151-later-payout-cuts-a-refund.md) | fixed |
| 2152 | [A successor pauses a chain that release 4's tool has resumed](2152-ended-pause-comes-back.md) | fixed |
| 2153 | [A finished withdrawal counts twice in a successor if the operator has paid it on](2153-withdrawal-paid-on-counts-twice.md) | fixed |
| 2154 | [A successor returns a balance that was paid out, if lost balances settled that payout](2154-late-balance-repeats-a-settled-payout.md) | fixed |
| 2160 | [A clock that is set back made an old proof count as new](2160-a-clock-that-is-set-back-made-an.md) | fixed |
| 2161 | [Slow chains got expired requests executed](2161-slow-chains-got-expired-requests-executed.md) | fixed |
| 2162 | [A fast chain made a stage go back](2162-a-fast-chain-made-a-stage-go-back.md) | fixed |
| 2163 | [The expected nonce left out promises without a leader](2163-the-expected-nonce-left-out-promises-without-a.md) | fixed |
| 2164 | [An override failed during an upgrade](2164-an-override-failed-during-an-upgrade.md) | fixed |
| 2165 | [An old machine of release 4 stops its successor](2165-an-old-machine-of-release-4-stops-its.md) | fixed |
| 2166 | [The old process of a moved chain never stops](2166-the-old-process-of-a-moved-chain-never.md) | fixed |
| 2167 | [A damaged leader gave up half of the gateways](2167-a-damaged-leader-gave-up-half-of-the.md) | fixed |
| 2168 | [A chain kept restarted members down with a made-up height](2168-a-chain-kept-restarted-members-down-with-a.md) | fixed |
| 2169 | [A dead oracle tripled the wait for "nonce too low"](2169-a-dead-oracle-tripled-the-wait-for-nonce.md) | fixed |
| 2180 | [A resend in doubt exited as a refusal](2180-a-resend-in-doubt-exited-as-a-refusal.md) | fixed |
| 2181 | [An expired request stayed unknown for ever](2181-an-expired-request-stayed-unknown.md) | fixed |
| 2182 | [Small errors in the operator's manual and tools](2182-small-errors-in-the-operators-manual-and-tools.md) | fixed |
| 2200 | [An interrupted remove-chain could never be finished](2200-interrupted-removal-cannot-go-on.md) | fixed |
| 2201 | [A second successor left an undone promise of the first network unpaid](2201-second-successor-leaves-an-undone-promise-unpaid.md) | fixed |
| 2202 | [A recovery took open legs that spent what a damaged block had paid](2202-open-legs-behind-damage-overspend.md) | fixed |
| 2240 | [A wrong waiver forks the record](2240-wrong-waiver-forks-the-record.md) | limit |
| 2260 | [The SDK rejects valid receipts if a program defines `BigInt.prototype.toJSON`](2260-tojson-of-bigint-breaks-the-sdk.md) | fixed |
| 2261 | [A quote for a penalty above the cap names a wrong limit](2261-quote-names-a-wrong-limit.md) | fixed |
| 2262 | [An error quotes the password of a URL](2262-errors-quote-a-urls-password.md) | fixed |
| 2263 | [The Go client fails under a proxy's path prefix](2263-go-client-fails-under-a-prefix.md) | fixed |
| 2264 | [The Go client ignores `HTTP_PROXY`](2264-go-client-ignores-http-proxy.md) | fixed |
| 2265 | [The SDK reaches no gateway whose URL has a password](2265-sdk-fails-with-a-password-in-the-url.md) | fixed |
| 2266 | [The SDK ignores the hooks of viem's transport](2266-sdk-ignores-viems-hooks.md) | fixed |
| 2267 | [`follow record` drops the password of its URL](2267-follow-record-drops-the-password.md) | fixed |
| 2268 | [The dashboard is not found under a proxy's prefix](2268-dashboard-loses-a-proxys-prefix.md) | fixed |
| 2280 | [A quiet subscription was cut behind a proxy](2280-a-quiet-subscription-dies-behind-a-proxy.md) | fixed |
| 2281 | [An estimate without a block ignored its sender's promised call](2281-the-default-estimate-was-not-pending.md) | fixed |
| 2300 | [A flood of costly reads can shut a bystander out of a chain's reads](2300-a-flood-of-reads-shuts-out-a-bystander.md) | fixed |
| 2320 | [A pause that was ordered while settlement was down had no note](2320-an-unconfirmed-pause-has-no-note.md) | fixed |
| 2321 | [Without a leader, a backup could note a pause that had ended](2321-a-backup-notes-an-ended-pause-from-a-follower.md) | fixed |
| 2360 | [After a renewal, Node.js and Python rejected the gateway](2360-renewed-certificate-fails-in-openssl.md) | fixed |
| 2361 | [The alert on finality fired for a healthy chain with a short slot](2361-finality-alert-on-a-quick-chain.md) | fixed |
| 2362 | [`eth_syncing` was false while reads were refused](2362-not-syncing-while-geth-is-behind.md) | fixed |
| 2363 | [The access list of a failing call was `too_large`](2363-access-list-of-a-failing-call.md) | fixed |
| 2364 | [Free space was counted in the wrong unit](2364-free-space-in-the-wrong-unit.md) | fixed |
| 2365 | [A null in a genesis or a workload was read as zero](2365-null-read-as-zero.md) | fixed |
| 2366 | [`backup` refused a newly formatted volume](2366-backup-refuses-a-new-volume.md) | fixed |
| 2367 | [The test of an upgrade forbade a refusal that G30 allows](2367-upgrade-test-forbade-a-refusal-of-g30.md) | fixed |
| 2400 | [A renewal of the certificates made a recovery ignore intact pages](2400-renewal-voids-the-cashbook.md) | fixed |
| 2401 | [A second successor paid the promises that the first had inherited, kept or paid](2401-second-successor-pays-inherited-promises-again.md) | fixed |
| 2402 | [An undone first surety deposit stopped a chain that needed none](2402-undone-first-surety-stops-a-chain.md) | fixed |
| 2403 | [A plan did not say that a removed chain's receipts would count as broken](2403-plan-omits-a-removed-chains-lost-blocks.md) | fixed |
| 2404 | [After the upgrade of an older successor, a lost penalty is paid a second time](2404-upgrade-pays-a-prepaid-penalty-twice.md) | limit |
| 2420 | [A refused bundle gets `bundle_required` when its own client repeats it](2420-refused-bundle-cannot-be-repeated.md) | fixed |
| 2421 | [A second `cancel` says that the original has landed when the first cancellation has](2421-landed-cancellation-called-the-original.md) | fixed |
| 2422 | [A slow clock of the leader refuses every request with a shorter `expiresIn`](2422-slow-leader-refuses-short-expiries.md) | fixed |
| 2423 | [A late claim is told that its blocks are pruned, although every node has them](2423-late-claim-blames-pruning.md) | fixed |
| 2424 | [`cancel` and `replace` say that an original may still land, when its block is pruned](2424-cancel-of-a-pruned-transaction-stays-open.md) | fixed |
| 2460 | [A split across an override is paid again when it is reported late](2460-lost-split-paid-again-late.md) | fixed |
| 2461 | [A split is paid although release 5 has paid its promise](2461-split-paid-after-a-forgotten-claim.md) | fixed |
| 2462 | [After an override, a team can stage splits that its surety does not repay](2462-staged-splits-after-an-override.md) | fixed |
| 2463 | [`lost` says that every copy is damaged, while an oracle serves the block](2463-lost-although-an-oracle-has-it.md) | fixed |
| 2464 | [A gap in an archive ends late claims for earlier blocks that it has](2464-a-gap-ends-earlier-late-claims.md) | fixed |
| 2560 | [A sudden long delay between the sequencers can hold requests up for over 3 s](2560-a-sudden-delay-holds-requests-up.md) | fixed |
| 2580 | [A link that suddenly gets longer refuses a few requests for the next block](2580-sudden-distance-refuses-next-block.md) | fixed |
| 2581 | [One gap of 413 ms at full load has no known cause](2581-unexplained-gap-after-a-distant-gateway.md) | open |
| 2700 | [Tests gave other processes ports that anyone could take](2700-a-test-gave-away-a-port.md) | fixed |
| 2720 | [A restart lifts the stop over lost history](2720-a-restart-lifts-the-stop-over-lost-history.md) | fixed |
| 2721 | [A zone with half of the chains keeps a restart down](2721-a-zone-with-half-of-the-chains-keeps-a-restart-down.md) | fixed |
| 2740 | [A gateway dies if a waiting request gets its promise after the gateway has given it up](2740-gateway-dies-of-a-late-promise.md) | fixed |
| 2741 | [A chain whose fsync hangs gets promises for 17 s more](2741-promises-on-a-chain-whose-fsync-hangs.md) | fixed |
| 2742 | [On a slow disk, a chain paces the writes that a receipt waits for](2742-awaited-legs-are-paced.md) | fixed |
| 2760 | [A lost attempt hides a proxy's refusal in the SDK's error](2760-a-lost-attempt-hides-a-proxys-refusal.md) | fixed |
| 2761 | [A twin that is cut off from settlement gives up on a page, and seals another block](2761-a-cut-off-twin-gives-up-on-a-page.md) | fixed |
| 2762 | [Members that have lost all disks ask for a witness, and do not name the recovery](2762-empty-members-ask-for-a-waiver-that-cannot-help.md) | fixed |
| 2780 | [The loss of most sequencers' machines can go unnoticed, since their last receipts have no witness](2780-a-lost-majority-forgets-its-last-receipts-unnoticed.md) | fixed |
| 2800 | [A stranger's slow contracts delay the first promise of every new sender](2800-slow-contracts-delay-a-new-senders-promise.md) | limit |
| 2801 | [An access list at `pending` sees zero for the hashes of sealed blocks](2801-an-access-list-at-pending-sees-no-block-hashes.md) | fixed |
| 2802 | [Open blocks can keep what they read from a block that was then made anew](2802-open-blocks-outlive-a-block-that-is-made-anew.md) | fixed |
| 2803 | [Calls of a deleted account run at 2.5 million gas a second](2803-a-missing-account-makes-a-contract-very-slow.md) | fixed |
| 2804 | [A restart puts off a payout that early results have seen](2804-a-restart-puts-off-a-payout-that-results-have-seen.md) | fixed |
| 2820 | [A distant leader backs its gateways up, and then keeps the lead because they are backed up](2820-distant-leader-hides-behind-its-own-overload.md) | fixed |
| 2821 | [A gateway that has just started or paused tells clients that the leader is 0 ms away](2821-new-gateway-seems-nearest.md) | fixed |
| 2822 | [At full load, requests are refused until a distant leader has made way](2822-full-load-is-refused-until-a-distant-leader-makes-way.md) | fixed |
| 2823 | [A slow leader stays while both others have a handicap](2823-handicaps-leave-a-slow-leader-no-successor.md) | fixed |
| 2824 | [A leader that is slow most of the time stays, if it has quick moments](2824-leader-that-is-slow-most-of-the-time-stays.md) | fixed |
| 2920 | [On very slow disks, one queued commit refuses all held requests](2920-very-slow-disks-refuse-after-a-queued-commit.md) | fixed |
| 2921 | [After a silent leader at the peak, load is refused for seconds](2921-a-silent-leader-at-the-peak.md) | partly fixed |
| 2922 | [A leader that is starved half of the time stays, if its machine has no idle core](2922-half-starved-leader-on-a-full-host.md) | open |
| 3000 | [On a busy EVM chain, a leg without funds holds up its sender's next requests](3000-a-leg-without-funds-holds-up-its-sender.md) | fixed |
| 3100 | [A backlog of slow legs that read their parent's hash earns penalties](3100-backlog-of-slow-legs-runs-twice.md) | fixed |
| 3101 | [The stream of results stands still while slow legs are waiting](3101-stream-stands-still-in-a-backlog.md) | fixed |
| 3102 | [The estimate of a payment to a precompile is too low](3102-estimate-of-a-payment-to-a-precompile.md) | fixed |
| 3103 | [A call without jumps runs on after its turn has ended](3103-call-without-jumps-runs-on.md) | limit |
| 3104 | [A pruned block reads as null by its hash](3104-pruned-block-reads-as-null.md) | fixed |
| 3105 | [An engine that loses its disk behind a backlog of slow contracts misses deadlines](3105-lost-engine-behind-slow-contracts.md) | fixed |
| 3106 | [A request that fails its estimate spoils those after it](3106-failed-request-spoils-later-estimates.md) | fixed |
| 3120 | [The operator can take a user's withdrawal as its own deposit](3120-operator-takes-a-withdrawal-as-a-deposit.md) | fixed |
| 3121 | [`leave` undoes final blocks unasked](3121-leave-undoes-final-blocks-unasked.md) | fixed |
| 3122 | [`remove-chain --keeps-state` does not say that it abandons withdrawals](3122-departure-abandons-withdrawals-unnamed.md) | fixed |
| 3123 | [A brought account with code and a known key stops its chain](3123-brought-code-with-a-key-stops-its-chain.md) | fixed |
| 3124 | [A chain's own ether buys penalties that another chain's surety pays](3124-own-ether-bets-on-another-surety.md) | fixed |
| 3125 | [In a successor, a removed chain holds up every list of open promises](3125-removed-chain-holds-up-open-promises.md) | fixed |
| 3160 | [A fault that begins or ends just as its node dies ends the bench's run](3160-a-fault-that-meets-a-dying-node-ends-the-run.md) | fixed |
| 3161 | [A failover during a fetch makes the follower fetch the same checkpoint again](3161-a-failover-makes-a-follower-fetch-its-checkpoint-twice.md) | fixed |
| 3180 | [A flood of requests of 600 to 1,000 bytes undoes the cut of the budget](3180-flood-of-mid-sized-requests-undoes-the-cut.md) | fixed |
| 3181 | [Behind a leader that is outbid now and then, and stays, a flood is not shed](3181-outbid-leader-that-stays-sheds-nothing.md) | fixed |
| 3182 | [A cut of the budget starves a leader whose round trip has just grown to 300 ms](3182-cut-starves-a-leader-that-has-just-become-distant.md) | fixed |
| 3183 | [Near the capacity of a crowded host, the lead goes round for stalls that any leader has](3183-lead-goes-round-on-a-crowded-host.md) | open |
| 3230 | [A successor tells clients to wait for a chain that had been removed](3230-successor-waits-for-a-removed-chain.md) | fixed |
| 3240 | [On slow links, the leader carries less than in release 5](3240-the-leaders-link-sets-a-lower-ceiling.md) | partly fixed |
| 3241 | [A successor credits a chain's forged transfer beyond the cap on withdrawals](3241-a-successor-credits-forged-transfers-beyond-the-cap.md) | fixed |
| 3242 | [`keelhaul leave` can take a disk that differs from the final blocks](3242-leave-can-take-an-undone-history.md) | fixed |
| 3300 | [A chain without ether leaves before it has credited its payouts](3300-an-empty-chain-leaves-before-its-payouts.md) | fixed |
| 3301 | [A waiting withdrawal hides an undone refund](3301-a-withdrawal-hides-an-undone-refund.md) | fixed |
| 3302 | [A team cannot leave from a copy without the operator's directory](3302-a-team-cannot-leave-from-a-copy.md) | fixed |
| 3303 | [The operator signs a team's surety without seeing its chain](3303-the-operator-signs-a-surety-for-a-hidden-chain.md) | fixed |
| 3304 | [A look-up goes back to an older promise once the renewed leg has landed](3304-a-look-up-goes-back-to-an-older-promise.md) | fixed |
| 3305 | [A chain that has rebuilt after a split calls two old blocks lost](3305-a-rebuilt-chain-calls-old-blocks-lost.md) | fixed |
| 3340 | [A follower that is short of cores makes a failover take seconds](3340-a-starved-follower-makes-a-failover-slow.md) | partly fixed |
| 3341 | [A subscriber to `sequenced` got only about 25,000 promises a second](3341-a-subscriber-to-sequenced-falls-behind.md) | partly fixed |
| 3360 | [In a slow moment, clients go back to a gateway that is still distant](3360-clients-go-back-to-a-distant-gateway.md) | fixed |
| 3361 | [A flood at one gateway makes a long queue for a busy other](3361-a-flood-at-one-gateway-makes-a-queue-for-all.md) | fixed |
| 3362 | [A gateway that starts in a flood keeps the leader's queue long](3362-a-gateway-that-starts-in-a-flood-keeps-its-queue.md) | fixed |
| 3363 | [Behind a long round trip that is new to the gateways, a flood is served under 80% of the capacity](3363-a-flood-behind-a-long-round-trip.md) | fixed |
| 3440 | [A gateway without connections to a distant chain serves a tenth of its capacity in a flood of reads](3440-flood-of-reads-without-connections.md) | fixed |
| 3441 | [One address's look-ups take a quarter of a sequencer's core](3441-look-ups-cost-a-sequencer-too-much-again.md) | fixed |
| 3460 | [The late repeat of a paid request is told that its nonce may be spent](3460-a-paid-request-is-told-to-wait.md) | fixed |
| 3461 | [A long list of first balances slows every start](3461-a-long-alloc-slows-every-start.md) | fixed |
| 3462 | [A calm network with an EVM chain refuses some requests for the next block](3462-a-calm-network-refuses-for-the-next-block.md) | partly fixed |
| 3463 | [A chain's orderly restart refuses requests whose blocks are open](3463-a-chains-restart-refuses-requests.md) | open |
| 3464 | [`add-member` gives up if its new member is unready for a moment](3464-add-member-gives-up-on-a-moment.md) | fixed |
| 3465 | [Nodes that catch up at full load overrun the limits on time, if all share one disk](3465-catching-up-on-a-shared-disk.md) | open |
| 3500 | [After a void position, past rewards are weighed by the wrong receipts](3500-past-rewards-take-the-wrong-receipts.md) | fixed |
| 3501 | [A payout and a contract's payment do not count together](3501-a-payout-and-a-contracts-payment-do-not-count-together.md) | fixed |
| 4000 | [An honored bound bundle is paid as a split](4000-kept-bundle-is-paid-as-a-split.md) | fixed |
| 4001 | [One unreadable sector at an engine gives false balances, a false final block, and a chain that stays down](4001-unreadable-engine-sector-makes-false-block.md) | fixed |
| 4002 | [An override lets a stolen key that has lapsed take all collateral](4002-override-revives-a-stolen-key.md) | fixed |
| 4003 | [`replace` sends one party's leg of a bound swap alone](4003-replace-sends-half-of-a-swap.md) | fixed |
| 4004 | [An archive standby that is stopped for two minutes throws its history away](4004-archive-loses-history-after-a-stop.md) | fixed |
| 4005 | [A backup with a newly joined chain reports success, and `recover` makes no network from it](4005-backup-with-a-newly-joined-chain.md) | fixed |
| 4006 | [After a recovery, an EVM chain's archive node deletes its history](4006-recovery-makes-an-archive-prune.md) | fixed |
| 4007 | [A successor drops an EVM chain's blocks, receipts and logs, and its plan says that no block is lost](4007-successor-drops-receipts-and-logs.md) | fixed |
| 4008 | [On a network with `--https`, `keelhaul leave` never hears settlement](4008-leave-never-hears-settlement-over-https.md) | fixed |
| 4009 | [`keelhaul leave` takes blocks that are not final, so a withdrawal in them is lost on both sides](4009-leave-takes-blocks-that-are-not-final.md) | fixed |
| 4010 | [`remove-chain` ends an EVM chain's contracts without `--abandon-contracts`](4010-removal-ends-contracts-unasked.md) | fixed |
| 4011 | [`remove-chain` closes a joined chain with a payout on its way](4011-removal-strands-a-pending-payout.md) | fixed |
| 4012 | [A team that sees an outage of the sequencers takes its surety's worth from the escrow](4012-team-farms-an-outage.md) | fixed |
| 4013 | [A joined chain buys many times the penalties that its surety covers](4013-joined-surety-is-oversold.md) | fixed |
| 4014 | [A joined chain's surety pays for promises that were honored](4014-surety-pays-for-kept-promises.md) | fixed |
| 4015 | [After an override, a split pays a bundle's cap](4015-lost-bundle-is-paid-its-cap.md) | fixed |
| 4016 | [An honest team's surety pays for a leg that died with the sequencers](4016-surety-pays-for-undelivered-legs.md) | fixed |
| 4017 | [A debt is never paid, although the escrow is free again](4017-debt-stays-unpaid-beside-a-free-escrow.md) | fixed |
| 4018 | [Once an archive has a gap, a wait for a verdict gives up on a lost receipt, and never claims it](4018-wait-gives-up-on-a-claimable-receipt.md) | fixed |
| 4019 | [A new group drops the members' `record-roots`, and so ends the late claims before an archive's gap](4019-new-group-drops-the-roots.md) | fixed |
| 4020 | [`recover apply --out` leaves a joined chain's state out of the new configuration](4020-recovered-config-lacks-imports.md) | fixed |
| 4021 | [An archive that is added to a running chain lacks the blocks that the chain still has](4021-added-archive-lacks-the-history.md) | fixed |
| 4022 | [The archive of a chain that has joined with a state loses its history with its engine's disk](4022-joined-archive-is-not-executed-again.md) | fixed |
| 4023 | [`keelhaul leave` drops the blocks, receipts and logs of a joined chain that has pruned nothing](4023-leave-drops-history.md) | fixed |
| 4024 | [One start of geth without `--state.scheme hash` takes a departed chain back to block 0](4024-stock-geth-rewinds-a-departed-chain.md) | fixed |
| 4025 | [A chain that leaves never gets the fees of its last block](4025-leave-keeps-the-last-fees.md) | fixed |
| 4026 | [An EVM chain pays its fees to the replaced operator's key](4026-evm-chain-pays-the-old-operator.md) | fixed |
| 4027 | [Release 5's `admin pause` erases the new operator from `notes.json`](4027-old-tool-erases-the-operator.md) | fixed |
| 4028 | [After the upgrade, release 5's `remove-chain` ends an EVM chain's contracts without `--abandon-contracts`](4028-old-tool-ends-contracts.md) | fixed |
| 4029 | [A receipt came as delivered although its chain never had the leg](4029-delivered-without-its-leg.md) | fixed |
| 4030 | [With a cut or unreadable file at the engine, a final payment is said to have missed its block](4030-cut-engine-file-denies-final-transactions.md) | fixed |
| 4031 | [An archive whose engine has started from a copy denies final transactions](4031-archive-denies-final-transactions.md) | fixed |
| 4032 | [The members' index of pruned transactions wears out, so a chain that loses its disk denies final transactions](4032-members-index-wears-out.md) | fixed |
| 4033 | [The repeat of a withdrawal is refused, although the withdrawal is made](4033-repeated-withdrawal-refused-but-made.md) | fixed |
| 4034 | [The wait for a withdrawal ends in a refusal while its chain is away, and the withdrawal is credited](4034-withdrawal-wait-fails-in-an-outage.md) | fixed |
| 4035 | [Two equal withdrawals are confirmed, and one is made](4035-two-equal-withdrawals-confirmed-one-made.md) | fixed |
| 4036 | [A withdrawal is promised with a penalty of 0, and `keelhaul withdraw` then fails](4036-withdrawal-has-a-penalty-of-zero.md) | fixed |
| 4037 | [During an upgrade, a payment that is made ends in `malformed`](4037-old-gateway-calls-a-promised-request-malformed.md) | fixed |
| 4038 | [A payment that landed just before its chain joined is said to be replaced](4038-payment-before-join-called-replaced.md) | fixed |
| 4039 | [A request with `mustSucceed` overtook a waiting request of its own batch](4039-must-succeed-overtakes-a-waiting-request.md) | fixed |
| 4040 | [A request with `mustSucceed` was told `insufficient_funds`, although a promised credit covered it](4040-must-succeed-is-told-insufficient-funds.md) | fixed |
| 4041 | [After an interrupted removal, `remove-chain --keeps-state` moves the balances, and says that it has moved none](4041-keeps-state-moves-staged-balances.md) | fixed |
| 4042 | [A second `recover apply --dir` ignores `--operator`, and says "Done"](4042-rerun-ignores-its-choices.md) | fixed |
| 4043 | [After one engine of two is rebuilt, `eth_getLogs` from `earliest` succeeds without the older events](4043-earliest-skips-events.md) | fixed |
| 4044 | [`keelhaul results --from-block 0` skips every earlier result, and calls their blocks final](4044-results-from-block-zero-skips-all-history.md) | fixed |
| 4045 | [One wrong call makes the valid payments of its batch run out of gas](4045-one-bad-call-spoils-its-batch.md) | fixed |
| 4046 | [A payment to a contract that the same client has just created is signed with 21,000 gas, and fails](4046-payment-to-a-new-contract-runs-out-of-gas.md) | fixed |
| 4047 | [For 320 ms of each slot, `pending` ran in a block that had closed](4047-pending-runs-in-a-closed-block.md) | fixed |
| 4048 | [An estimate with `"data": null` or `"input": null` runs at `latest`, and not at `pending`](4048-estimate-with-null-data.md) | fixed |
| 4049 | [A large bundle with `mustSucceed` was never served](4049-large-bundle-with-must-succeed.md) | fixed |
| 4050 | [The two ways to read one verdict disagree on what was paid](4050-verdict-stream-says-nothing-was-paid.md) | fixed |
| 4051 | [The claim of a receipt from an archive's gap is told to repeat itself for ever](4051-claim-in-an-archives-gap-never-ends.md) | fixed |
| 4052 | [On a joined chain, stray own ether makes the clients refuse every withdrawal](4052-stray-own-ether-blocks-withdrawals.md) | fixed |
| 4053 | [`follow chain` says that a contract with 100 ether "has at most 0 wei"](4053-follow-says-brought-contract-is-empty.md) | fixed |
| 4054 | [`status` says that all is well while oracles cannot reach members, or members cannot reach oracles](4054-status-green-though-http-links-are-cut.md) | fixed |
| 4055 | [Once an EVM chain of over 90,000 blocks prunes, it answers null for block 0](4055-old-chain-denies-block-0.md) | fixed |
| 4056 | [A nonce that a final block had used got `sender_recovering`, after 5 s](4056-spent-nonce-is-told-sender-recovering.md) | fixed |
| 4057 | [`mustSucceed` for the next block got `too_early`, with false advice](4057-must-succeed-for-the-next-block.md) | fixed |
| 4058 | [The repeat of an interrupted `add-chain` fails, and says that the chain's ID is taken](4058-repeated-add-chain-fails.md) | fixed |
| 4059 | [One client's reads of a large receipt exhaust the engine, and break other users' promises](4059-receipt-reads-exhaust-the-engine.md) | fixed |
| 4060 | [One address that reads ordinary receipts gets half of a busy EVM chain's requests refused](4060-reading-receipts-stops-a-busy-chain.md) | fixed |
| 4061 | [A replica's restart beside one with a hung disk, or a one-way cut, stops all service](4061-restart-beside-a-hung-disk.md) | fixed |
| 4062 | [A second successor gives the operator's role back to the key that `--operator` had replaced](4062-second-successor-returns-to-a-replaced-operator.md) | fixed |
| 4063 | [One change of a signer by release 5's tool stops every contract from following the keys](4063-old-tool-stops-contracts-from-following-keys.md) | fixed |
| 4064 | [An added chain that has lost its disk keeps the whole network down after a recovery](4064-added-chain-without-its-disk.md) | fixed |
| 4065 | [A replica deletes its intact anchor if `flock` fails for any reason](4065-anchor-is-deleted-if-it-cannot-be-locked.md) | fixed |
| 4066 | [After `keelhaul leave`, the printed geth command never makes a block](4066-left-chain-never-makes-a-block.md) | fixed |
| 4067 | [A request that gets `unauthorized_beneficiary` after a lost attempt stays unknown for ever](4067-refused-request-stays-unknown-for-ever.md) | fixed |
| 4068 | [On a slow link, the stream of results never gives a result, nor an error](4068-results-stream-hangs-on-a-slow-link.md) | fixed |
| 4069 | [On a host with 50 nodes or more, an EVM chain's engine gets the port of another node, and dies without naming the cause](4069-engine-gets-another-nodes-port.md) | fixed |
| 4070 | [A busy EVM block does not wait for its legs, so a short outage breaks a promise](4070-a-busy-evm-block-does-not-wait.md) | fixed |
| 4071 | [While the sequencers are away, a slow chain breaks receipts that were delivered](4071-a-slow-chain-seals-too-late.md) | fixed |
| 4072 | [In overload, requests with `mustSucceed` were not shed, and almost none was served](4072-must-succeed-collapses-in-overload.md) | fixed |
| 4073 | [After one chain breaks a full block of promises, the stream of verdicts stands still for all chains](4073-many-broken-promises-stall-the-verdicts.md) | fixed |
| 4074 | [An override that is signed late ends a log that serves](4074-late-signature-overrides-a-serving-log.md) | fixed |
| 4075 | [After a change of a signing key, a bridge can never credit the deposits that it has not presented yet](4075-key-change-strands-final-deposits.md) | fixed |
| 4076 | [A member on an empty disk never gets the roots of pruned blocks](4076-replaced-members-lose-the-roots.md) | fixed |
| 4077 | [A flipped bit at an engine fails reads for good, and no status says so](4077-engine-damage-is-not-reported.md) | fixed |
| 4078 | [An oracle never rebuilds a part of its index that has an unreadable sector](4078-unreadable-index-is-never-rebuilt.md) | fixed |
| 4079 | [`keelhaul pack` ships a successor's EVM chain without its engine](4079-successor-is-packed-without-an-engine.md) | fixed |
| 4080 | [A successor reopens a chain that was paused while settlement was down](4080-successor-drops-an-unconfirmed-pause.md) | fixed |
| 4081 | [A request with `mustSucceed` that waited for its delivery got the next request refused](4081-must-succeed-with-delivery-refuses-the-next-request.md) | fixed |
| 4082 | [After a stall, a request that waited was answered and admitted later than its limit](4082-a-wait-after-a-stall-was-too-long.md) | fixed |
| 4083 | [At the early URL, ethers failed on the payment that followed an awaited receipt](4083-ethers-cannot-send-twice-at-the-early-url.md) | fixed |
| 4084 | [A joined chain lacks a usual contract for good if somebody has sent 1 wei to its address](4084-one-wei-keeps-a-usual-contract-out.md) | fixed |
| 4085 | [One wei at the address of Keelhaul's fee vault keeps a chain from ever joining](4085-one-wei-stops-the-import.md) | fixed |
| 4086 | [Time runs backwards on a joined chain whose old blocks were ahead of the clock](4086-time-runs-backwards-on-a-joined-chain.md) | fixed |
| 4087 | [No outsider can check the execution of a chain that has joined with a state](4087-nobody-can-check-a-joined-chain.md) | fixed |
| 4088 | [A signer that has `eth_signTypedData` is never asked for it](4088-signer-is-never-asked-by-its-own-name.md) | fixed |
| 4089 | [A pruned block of an EVM chain does not get the code 4444](4089-pruned-evm-block-lacks-4444.md) | fixed |
| 4090 | [`keelhaul up --evm` makes no EVM chain for a reader of the README](4090-up-ignores-evm-on-an-old-network.md) | fixed |
| 4091 | [`report-split` refuses the terms that `send` prints for it](4091-report-split-refuses-the-terms-of-send.md) | fixed |
| 4092 | [The example bridge does not compile with the Solidity that the README names](4092-bridge-does-not-compile-with-the-named-solidity.md) | fixed |
| 4100 | [A chain whose clock was an hour ahead for 3 s takes promises and seals none](4100-a-chains-clock-stops-it-for-an-hour.md) | fixed |
| 4101 | [The removal of a sequencer refused a request](4101-a-hand-over-refused-a-request.md) | fixed |
| 4102 | [One address's look-ups cost one sequencer up to 0.4 cores](4102-look-ups-cost-a-sequencer-too-much.md) | fixed |
| 4103 | [After a one-way cut of a sequencer at full load, up to half of the requests are refused for 8 to 14 s](4103-refusals-after-a-one-way-cut.md) | fixed |
| 4104 | [In a flood, the rate that is served swings, and answers take up to 7 s](4104-the-rate-swings-in-a-flood.md) | partly fixed |
| 4105 | [All chains refused everything as `chain_lagging`, and no node said why](4105-closed-chains-name-no-cause.md) | fixed |
| 4106 | [Clients do not spread over the healthy gateways](4106-clients-move-in-a-herd.md) | fixed |
| 4107 | [A plain request behind one with `mustSucceed` got `overloaded` from an idle gateway](4107-a-request-behind-a-trial-was-overloaded.md) | fixed |
| 4108 | [With 70,000 broken promises, the bench gives up reading the balances](4108-the-bench-gives-up-on-many-balances.md) | fixed |
| 4109 | [Above the full load, one shared disk stalls every log](4109-one-disk-stalls-every-log.md) | open |
| 4110 | [At full load, receipts pause for 216 ms with no fault](4110-a-pause-outside-the-leader.md) | open |
| 4200 | [While one chain was down, look-ups and lists of open promises failed for all chains](4200-one-dead-chain-stops-look-ups-for-all.md) | fixed |
| 4201 | [When settlement's leader fell silent, reads of verdicts were refused long before their 3 s](4201-silent-settlement-leader-fails-verdict-reads.md) | fixed |
| 4220 | [One void position ends everybody's subscription to `transactionReceipts` on a simulated chain](4220-void-position-ends-subscription.md) | fixed |
| 4221 | [After an unknown outcome, a pipeline lands step 2 without step 1, and after step 3](4221-pipeline-lands-a-later-step-first.md) | fixed |
| 4222 | [The SDK's `replace` counts `expiresInMs` from after its first network call](4222-replace-outlives-its-expiry.md) | fixed |
| 4223 | [A request with `waitFor: "delivered"` leaves an earlier payment on a healthy chain without its receipt](4223-delivered-request-holds-up-its-batch.md) | fixed |
| 4224 | [An `onSigned` that calls the SDK hangs the whole client, from 48 accounts on](4224-onsigned-deadlocks-the-sdk.md) | fixed |
| 4225 | [A repeated `replace` says that the originals have landed, although its replacement has](4225-repeated-replace-names-the-wrong-winner.md) | fixed |
| 4226 | [The SDK's wait for a withdrawal never ends in a successor](4226-withdrawal-wait-hangs-in-a-successor.md) | fixed |
| 4227 | [In Go, a slow `OnSigned` lets a whole batch expire before it is sent](4227-slow-onsigned-expires-a-batch.md) | fixed |
| 4228 | [On a chain with long slots, a request is admitted long after the documented 16 s](4228-long-slots-outlast-the-documented-end.md) | fixed |
| 4229 | [After a chain's removal, its landed and its missed transactions "may still land", for ever](4229-removed-chain-leaves-fates-open.md) | fixed |
| 4230 | [At the early URL, a receipt turned null again while the sequencers stalled](4230-early-receipt-turns-null-again.md) | fixed |
| 4239 | [Five small faults of the clients](4239-small-faults-of-the-clients.md) | fixed |
| 4240 | [A leader writes a field that the sequencers of release 6 cannot read](4240-a-new-field-under-old-rules.md) | fixed |
| 4241 | [A record of release 6 is judged differently](4241-a-record-of-release-6-is-judged-differently.md) | fixed |
| 4242 | [A successor lets a chain's withdrawals go on, although the operator had set its cap to 0](4242-successor-renews-a-stopped-cap.md) | fixed |
| 4243 | [A successor accepts the certificate that `remove-chain` has revoked](4243-successor-accepts-a-revoked-certificate.md) | fixed |
| 4244 | [No network can be recovered after the removal of a founding chain whose name has a capital or an underscore](4244-no-recovery-with-a-capital-in-a-name.md) | fixed |
| 4245 | [No backup can be made while the first member is cut off from the network](4245-no-backup-while-the-first-member-is-cut-off.md) | fixed |
| 4246 | [A new group that is given an old backup says `lost` of blocks that were pruned](4246-old-backup-turns-pruned-into-lost.md) | fixed |
| 4247 | [A new group takes back a block that wallets were given, with no flag](4247-new-group-takes-back-a-shown-block.md) | fixed |
| 4248 | [One unreadable sector of an anchor stops a replica at every start](4248-an-unreadable-anchor-stops-its-replica.md) | fixed |
| 4249 | [With a configuration from before a succession, the plan passes over the successor's backups without a word](4249-plan-passes-over-the-successors-backups.md) | fixed |
| 4250 | [`recover apply --out` fails if `keys` is a symbolic link](4250-recover-fails-on-a-linked-directory.md) | fixed |
| 4251 | [A sequencer that goes back to release 6 decides differently](4251-a-new-state-in-old-checkpoints.md) | fixed |
| 4260 | [In an outage, a joined chain's misses are repaid by another joined chain's surety](4260-joined-chain-bills-another-in-an-outage.md) | fixed |
| 4261 | [A team sees a cut before the leader does](4261-team-sees-a-cut-before-the-leader.md) | partly fixed |
| 4262 | [Both clients quote wrongly for a bundle of a joined chain and a chain with a surety](4262-quotes-count-own-ether.md) | fixed |
| 4263 | [A rolling upgrade refuses requests on chains with a surety](4263-rolling-upgrade-closes-a-chain-with-a-surety.md) | fixed |
| 4264 | [A surety that a former operator pays goes to the present one](4264-former-operators-own-surety-is-passed-on.md) | fixed |
| 4265 | [Before `finish-upgrade`, a refused claim strands a withdrawal](4265-refused-claim-strands-a-withdrawal.md) | fixed |
| 4266 | [A silent member keeps a cut chain from its legs](4266-silent-member-defeats-the-early-relay.md) | fixed |
| 4275 | [`replace` still sends one side of a bound swap alone, if that side has two legs](4275-replace-sends-two-legs-of-a-swap-alone.md) | fixed |
| 4276 | [A withdrawal's repeat in a new process ends in a refusal, and the withdrawal is made](4276-withdrawal-repeat-with-tag-refused-but-made.md) | fixed |
| 4277 | [With `keelhaulTransport`, two equal payments are both confirmed, and one is made](4277-transport-confirms-two-payments-one-made.md) | fixed |
| 4278 | [In the SDK, a promised payment that waits for its delivery ends in another call's error](4278-delivered-payment-ends-in-a-neighbours-error.md) | fixed |
| 4279 | [A payment behind a waiting request with `mustSucceed` could be neither found nor cancelled](4279-a-request-behind-a-waiting-trial-was-unseen.md) | fixed |
| 4280 | [A bundle that outbid a waiting request with `mustSucceed` was overtaken by its sender's next payment](4280-a-passing-request-was-overtaken.md) | fixed |
| 4281 | [A planned restart of an EVM chain's node refused requests with `mustSucceed`](4281-a-restart-refused-requests-with-must-succeed.md) | fixed |
| 4282 | [A request with `mustSucceed` got `unavailable` just as its sender's earlier request left its wait](4282-a-trial-failed-for-a-request-just-admitted.md) | fixed |
| 4300 | [Once all replicas have restarted and pruned their logs, a witness of lost promises goes unheard](4300-a-late-witness-is-not-compared.md) | fixed |
| 4301 | [A rollup's block that is damaged in every copy is gone, although its bytes survive](4301-a-rollups-damaged-block-is-not-mended.md) | fixed |
| 4302 | [Where settlement's blocks are quick, a proof that takes eight of them never counts](4302-a-slow-proof-never-counts.md) | fixed |
| 4303 | [A chain with a surety gets no promise in outages through which other chains serve](4303-a-surety-closes-its-chain-in-an-outage.md) | partly fixed |
| 4304 | [On a starved host, settlement's nodes do not catch up in the test of wiped nodes](4304-settlement-falls-behind-on-a-starved-host.md) | fixed |
| 4305 | [A scrape of a sequencer's metrics before its first tick panics](4305-a-scrape-before-the-first-tick-panics.md) | fixed |
| 4306 | [A panic on the event loop's own goroutine hangs the node, and is never printed](4306-a-panic-hangs-the-node.md) | fixed |
| 4307 | [The test of a rollup's life counts on a leg landing within a change's notice](4307-a-test-counts-on-a-leg-within-the-notice.md) | fixed |
| 4310 | [Two seconds of failed reads delete an engine's receipts and logs, although no byte was lost](4310-passing-read-errors-delete-receipts.md) | fixed |
| 4311 | [A successor takes whichever copy of an engine it meets first](4311-successor-takes-an-old-engine.md) | fixed |
| 4312 | [`leave` hands on an engine's damaged database unchecked, and reports success](4312-leave-hands-on-a-damaged-engine.md) | fixed |
| 4313 | [`leave` takes a standby that does not answer for one that has stopped](4313-leave-takes-a-hung-node-for-stopped.md) | fixed |
| 4330 | [Read errors of the anchors' volume at one start make every sequencer replace its anchor](4330-a-passing-read-error-deletes-the-anchors.md) | fixed |
| 4331 | [A second restart beside a hung disk stops all receipts for up to 50 s](4331-a-second-restart-beside-a-hung-disk.md) | fixed |
| 4332 | [Two members' lost sectors outvote the third's intact bytes](4332-two-lost-sectors-outvote-the-intact-bytes.md) | fixed |
| 4350 | [Small faults of a chain's node, its engine and its copies](4350-small-faults-of-a-chains-node.md) | fixed |
| 4376 | [A surety that the operator has paid returns to its replaced key](4376-surety-returns-to-a-replaced-operator.md) | fixed |
| 4400 | [A repeated batch with `mustSucceed` is refused as `unavailable`](4400-repeated-must-succeed-batch-is-refused.md) | fixed |
| 4401 | [A top-up by the replaced operator's key sends the operator's whole surety back to that key](4401-replaced-key-tops-up-and-takes-the-surety.md) | fixed |
| 4402 | [The book gives up a tried request's place before its next attempt](4402-kept-place-is-lost-before-the-next-attempt.md) | fixed |
| 4403 | [The surety of an operator that a recovery has named returns to its replaced key](4403-surety-of-a-recovered-operator-returns-to-its-old-key.md) | fixed |
| 4500 | [The linters refused the Go client's import of the rule for penalties](4500-a-list-in-the-makefile-refused-the-client.md) | fixed |
| 4501 | [Without a leader, `keelhaul_slots` forgot how far the last one had closed](4501-slots-without-a-leader-reopen-closed-blocks.md) | fixed |
| 4502 | [After an overload, a client left its only given URL for good](4502-a-client-never-returns-after-an-overload.md) | fixed |
| 4503 | [Each successor paid another surety's worth of a forged advance](4503-each-successor-pays-an-advance-again.md) | fixed |
| 4504 | [A successor took a late claim only from an archive that ended with the inherited record](4504-a-late-claim-needs-an-archive-of-the-right-length.md) | fixed |
| 4506 | [A follower that fell silent before an outage tripled the receipts that broke](4506-a-silent-courier-breaks-more-promises.md) | fixed |
| 4507 | [A false frame, just as the sequencers' links turn slow, holds receipts up for over 3 s](4507-a-false-frame-after-a-sudden-delay.md) | fixed |
| 4508 | [A test of the leader's checker could hang](4508-a-test-of-the-checker-could-hang.md) | fixed |
| 4509 | [The older models of overload hear a heartbeat every millisecond](4509-the-models-of-overload-beat-too-often.md) | partly fixed |
| 4510 | [A trie node that the commit missed was not taken for damage](4510-a-missing-trie-node-was-not-damage.md) | fixed |
| 4511 | [Once, service fell to a third some seconds after a flood](4511-a-collapse-after-a-flood.md) | fixed |
| 4530 | [After a quiet time, a step of load far from the leader is refused in part](4530-a-step-of-load-far-from-the-leader-is-shed.md) | fixed |
| 4550 | [Couriers are blamed for a slow chain, and for the leader's full link](4550-couriers-are-blamed-for-a-slow-chain.md) | fixed |
| 4551 | [A leader that is slow most of the time keeps the lead](4551-a-leader-that-is-often-slow-keeps-the-lead.md) | fixed |
| 4552 | [Two tests of the simulation rest on a rare draw](4552-two-tests-rest-on-a-rare-draw.md) | fixed |
| 4553 | [A follower's catch-up fills the leader's link](4553-a-catch-up-fills-the-leaders-link.md) | partly fixed |
| 4590 | [After a flood, the load generator keeps getting `nonce_too_low`](4590-generator-loses-track-of-nonces.md) | fixed |
| 4591 | [A renewed bundle loses the mark of a whole bundle](4591-renewed-bundle-loses-its-mark.md) | fixed |
| 4592 | [Retries multiply the load while every gateway is unavailable](4592-retries-multiply-an-outage.md) | fixed |
| 4610 | [A damaged root of a pruned block spreads to each new disk](4610-a-damaged-root-spreads.md) | fixed |
| 4611 | [The first checkpoint of a new term stops a replica whose disk is full](4611-a-new-term-needs-disk-space.md) | fixed |
| 4612 | [A recovery that undoes a chain's only surety lifts the cap on its withdrawals](4612-an-undone-surety-lifts-the-cap.md) | fixed |
| 4613 | [`remove-chain` cannot move the balances of an EVM chain with many accounts](4613-remove-chain-reads-a-pruned-state.md) | fixed |
| 4614 | [A follower passes an override on, although its leader has come back](4614-a-follower-passes-an-override-on.md) | fixed |
| 4615 | [One member's key can give a successor any ledger](4615-one-members-word-for-the-cashbook.md) | fixed |
| 4616 | [`remove-chain` counts the ether that a contract has passed on as that contract's](4616-remove-chain-pays-an-emptied-contract.md) | fixed |
| 4617 | [`finish-upgrade` fails in every successor](4617-finish-upgrade-fails-in-a-successor.md) | fixed |
| 4618 | [A block is not mended if garbled sectors overlap in most of its copies](4618-garbled-sectors-that-overlap.md) | fixed |
| 4630 | [With a large ledger, an empty oracle never catches up](4630-a-large-ledger-keeps-an-empty-oracle-out.md) | fixed |
| 4631 | [Every member and oracle writes the whole ledger every 15 s](4631-a-large-ledger-is-written-every-15-s.md) | fixed |
| 4670 | [A block is not mended if many sectors of one log record each survive on only one disk](4670-many-sectors-that-each-survive-once.md) | partly fixed |
| 4700 | [A test of a pruned block raced the store's pruning](4700-a-test-of-pruning-raced-the-store.md) | fixed |
| 4701 | [A leader that alone lost settlement closed the chains with a surety](4701-a-leader-cut-off-alone-closes-a-chain.md) | fixed |
| 4702 | [A promise that an override has lost was paid only to a holder who claimed it](4702-a-wallet-cannot-claim-what-an-override-lost.md) | fixed |
| 4703 | [A promise that is lost with its gateway is paid only on its holder's claim](4703-a-lost-promise-needs-a-holder.md) | partly fixed |
| 4704 | [By default a successor pays without limit for the keys that were in use](4704-a-successor-trusts-the-keys-in-use.md) | partly fixed |
| 4730 | [Nodes listen on every interface](4730-nodes-listen-on-every-interface.md) | fixed |
| 4731 | [Public traffic is plain HTTP by default](4731-public-traffic-is-plain-by-default.md) | fixed |
| 4732 | [Anyone who reaches a test network can kill its nodes](4732-anyone-can-kill-a-test-networks-nodes.md) | fixed |
| 4733 | [A waiver needs no confirmation, and one that is left in a unit counts at every start](4733-a-waiver-needs-no-confirmation.md) | fixed |
| 4734 | [By default, late claims lapse within minutes at full load](4734-late-claims-lapse-in-minutes.md) | fixed |
| 4735 | [No command notices that all disks went back with their anchors](4735-nothing-outside-the-snapshots-is-a-witness.md) | fixed |
| 4736 | [A successor forgets a pause that was not noted in its directory](4736-a-successor-forgets-a-pause.md) | fixed |
| 4737 | [`remove-chain` goes ahead without a backup](4737-remove-chain-needs-no-backup.md) | fixed |
| 4738 | [`collateral --nonce` takes another command's equal transaction for its own](4738-a-nonce-alone-matches-any-command.md) | fixed |
| 4739 | [A departed chain's fees go to a key that everybody knows](4739-a-departed-chains-fees-go-to-a-public-key.md) | fixed |
| 4740 | [All clients behind a proxy share one address's limits](4740-clients-behind-a-proxy-share-one-limit.md) | fixed |
| 4741 | [CI never runs the assembly's fallbacks, and the audit shares the nodes' assembly](4741-no-check-of-the-assemblys-fallbacks.md) | fixed |
| 4742 | [A backup gives up on damage that the members have not noticed](4742-a-backup-gives-up-on-damage-that-it-finds.md) | fixed |
| 4743 | [A recovery takes one member's word for a checkpoint, and for how far the record went](4743-a-recovery-trusts-one-members-disk.md) | partly fixed |
| 4744 | [A successor forgets an order whose command was killed while it waited](4744-a-killed-commands-order-is-not-noted.md) | fixed |
| 4745 | [The simulation's judge of a surety reads blocks that its world has pruned](4745-the-suretys-judge-reads-pruned-blocks.md) | fixed |
| 4746 | [A host name with a link-local address keeps its nodes down](4746-a-link-local-address-keeps-a-node-down.md) | fixed |
| 4747 | [`--listen` cuts a host's nodes from each other](4747-listen-cuts-a-hosts-nodes-from-each-other.md) | fixed |
| 4748 | [A successor ignores the orders that another copy of the operator's directory has noted](4748-orders-of-another-copy-are-ignored.md) | fixed |
| 4749 | [`backup` hides a fork, and `status` misses it once the members have pruned the noted block](4749-a-fork-is-missed-once-its-block-is-pruned.md) | fixed |
| 4750 | [Release 5's program runs on a chain's disk after `finish-upgrade`](4750-release-5-runs-on-a-chains-upgraded-disk.md) | fixed |
| 4770 | [Over plain HTTP, anyone on the way can forge a receipt that the clients accept](4770-anyone-on-the-way-can-forge-a-receipt.md) | fixed |
| 4771 | [While its chain is silent, the plain look-up calls a leg `open` that may have landed](4771-a-landed-leg-is-called-open.md) | fixed |
| 4772 | [Through viem's transport, a refused API key ends an unknown outcome in `malformed`](4772-viems-transport-hides-a-refused-key.md) | fixed |
| 4773 | [Through viem's transport, the repeat of a withdrawal never finds it, and calls it pruned](4773-a-withdrawal-is-called-pruned-through-viem.md) | fixed |
| 4774 | [A payout that is repeated with its tag, but without its nonce, pays again](4774-a-payout-with-only-its-tag-pays-again.md) | fixed |
| 4775 | [`replace` without calls signs a missed leg for another beneficiary and a lower penalty](4775-replace-drops-a-legs-cover.md) | fixed |
| 4776 | [A gateway that lies about prices can charge 10,000 base fees](4776-a-gateway-can-charge-10000-base-fees.md) | partly fixed |
| 4777 | [`replace` and `cancel` exit with 1 if they reach no gateway, although an earlier run has paid](4777-replace-exits-with-1-although-it-may-pay.md) | fixed |
| 4778 | [A request that fails while it waits for its delivery loses its receipt](4778-a-failed-delivery-discards-its-receipt.md) | fixed |
| 4780 | [Logs up to `pending` from a block beyond it are empty, and no error](4780-logs-beyond-pending.md) | fixed |
| 4781 | [The test of failing access lists races the time limit of a read](4781-access-list-test-races-a-timeout.md) | fixed |
| 4782 | [A filter's poll whose answer is lost takes its changes with it](4782-a-lost-poll-takes-its-changes.md) | limit |
| 4783 | [`withdraw` prints no receipt without `--json`](4783-withdraw-prints-no-receipt.md) | fixed |
| 4784 | [A withdrawal's repeat stays unknown once its chain is pruned or removed](4784-a-withdrawals-repeat-after-pruning.md) | fixed |
| 4785 | [The stream of results does not take back a change of a revert's data alone](4785-revert-data-is-not-taken-back.md) | fixed |
| 4786 | [`replace` of a missed leg pays 790 times its call's `maxGasPrice`](4786-a-renewal-pays-past-its-limit.md) | fixed |
| 4787 | [No client can withdraw at over 100 gwei](4787-no-withdrawal-over-100-gwei.md) | fixed |
| 4788 | [Requests behind a trial get `unavailable` in a slow restart of its chain](4788-requests-behind-a-trial-in-a-restart.md) | fixed |
| 4810 | [A damaged manifest leaves old values in an engine, and a seal makes one final](4810-a-damaged-manifest-leaves-old-values.md) | fixed |
| 4811 | [Two missing tries make the library's workers race](4811-two-missing-tries-race-in-the-library.md) | fixed |
| 4812 | [A wrong clock at settlement's leader dates the record](4812-settlements-clock-dates-a-payout-a-year-ahead.md) | fixed |
| 4813 | [`finish-upgrade` and `status` pass an engine of release 6](4813-an-old-engine-passes-the-upgrade.md) | fixed |
| 4814 | [A joined chain's block numbers start at 0 again](4814-a-joined-chains-numbers-start-again.md) | fixed |
| 4815 | [Each cut from settlement starts a twin's wait for a page anew](4815-each-cut-starts-a-twins-wait-anew.md) | fixed |
| 4816 | [Traces and searches of logs fill the library's caches with whole blocks](4816-traces-and-searches-fill-the-librarys-caches.md) | fixed |
| 4818 | [A client can make the book sum all open promises every few seconds](4818-a-client-makes-the-book-sum-all-promises.md) | fixed |
| 4819 | [After `leave`, stock geth panics as it stops, and loses transactions](4819-stock-geth-panics-after-leave.md) | fixed |
| 4850 | [Load is shed while a starved leader makes way](4850-a-starved-leader-sheds-load.md) | partly fixed |
| 4851 | [At full load, a chain's node that has fallen behind its standby may not catch up](4851-a-trailing-node-never-catches-up.md) | partly fixed |
| 4852 | [In overload, the checker took a true refusal of a hijacked bundle for a wrong one](4852-two-wrong-reasons-under-load.md) | fixed |
| 4860 | [A catch-up on a slow link sends the same entries again and again](4860-a-catch-up-on-a-slow-link-stalls.md) | fixed |
| 4880 | [A replaced request gets chain_lagging, and not nonce_too_low](4880-a-replaced-request-gets-chain-lagging.md) | fixed |
| 4900 | [A gateway's stop could cut off the longest call](4900-a-stop-cuts-off-the-longest-call.md) | fixed |
| 4901 | [One flipped bit in an engine's `genesis.json` kept its chain down](4901-a-bit-in-an-engines-genesis-keeps-its-chain-down.md) | fixed |
| 4902 | [A leader that loses packets keeps the lead](4902-a-lossy-leader-keeps-the-lead.md) | open |
| 4903 | [An old copy of a gateway's directory erased the receipts that it had saved](4903-an-old-copy-of-a-gateway-erases-its-receipts.md) | fixed |
| 4904 | [A flood of `eth_blockNumber` takes a core of its gateway](4904-a-flood-of-block-numbers-takes-a-core.md) | fixed |
| 4905 | [In a flood, reads began too late to outlast a hiccup](4905-reads-begin-too-late-in-a-flood.md) | fixed |
| 4906 | [A slow follower drifted behind in spite of the log's rate limit](4906-a-slow-follower-drifts-behind.md) | fixed |
| 4907 | [The audit passed gaps of over 3 s on separate machines](4907-the-audit-passes-long-gaps.md) | fixed |
| 4920 | [One address within its rate makes other clients' look-ups fail](4920-one-address-makes-other-look-ups-fail.md) | fixed |
| 4921 | [A receipt that a lost block had honored reads `unknown` in the successor](4921-a-lost-verdict-reads-unknown.md) | fixed |
| 4922 | [A dump, a key or a certificate that Windows has saved is refused](4922-files-from-windows-are-refused.md) | fixed |
| 4923 | [`admin replace` forgets the engine of an EVM chain](4923-replace-forgets-the-engine.md) | fixed |
| 4924 | [`leave --out` fails for an absolute path with a trailing slash](4924-a-trailing-slash-fails-leave.md) | fixed |
| 4925 | [`status` is green although the zones omit hosts](4925-zones-that-omit-a-host.md) | fixed |
| 4926 | [`keelhaul up` never gets ready with a low `address_rate`](4926-up-uses-up-a-low-rate.md) | fixed |
| 4927 | [Long queries of the record run on after their client has left](4927-queries-outlive-their-clients.md) | fixed |
| 4928 | [Each page of a settlement block decodes the whole block](4928-each-page-decodes-a-whole-block.md) | fixed |
| 4990 | [The test of a joined chain hangs if its engine reports damage late](4990-a-late-report-of-damage-hangs-a-test.md) | fixed |
| 5000 | [A joined chain's own ether withdraws what payouts have brought to others](5000-own-ether-withdraws-others-payouts.md) | fixed |
| 5030 | [An archive that began under release 6 lost its history with its engine's directory](5030-an-upgraded-archive-has-no-first-state.md) | fixed |
| 5031 | [The repeat of release 6's `add-chain` was refused, with advice that could not work](5031-a-repeat-of-add-chain-is-refused.md) | fixed |
| 5060 | [A withdrawal's repeat ends in the final `fee_too_low`, and the first copy is then made](5060-a-repeats-fee-rules-out-a-withdrawal.md) | fixed |
| 5061 | [The repeat of a `collateral` command exits with 1 if its signer fails](5061-a-repeat-whose-signer-fails-exits-with-1.md) | fixed |
| 5062 | [The renewal of a missed leg silently loses its cover](5062-a-renewed-leg-loses-its-cover.md) | fixed |
| 5063 | [`replace` sends one side of two swaps alone, if the counterparty has chosen their fees](5063-replace-sends-one-side-of-two-swaps.md) | fixed |
| 5064 | [At its rate limit, ethers' `wait` throws `rate_limited` for a payment that is made](5064-ethers-wait-throws-rate-limited.md) | fixed |
| 5090 | [While the chains are closed after an override, answers are late and vague](5090-late-answers-after-an-override.md) | open |
| 5150 | [Connections that a node had forgotten failed calls long after its restart](5150-forgotten-connections-fail-later-calls.md) | fixed |
| 5151 | [The simulation's judge took a paid claim for a paid split](5151-the-judge-took-a-paid-claim-for-a-split.md) | fixed |
| 5152 | [`admin replace` still forgot the engine of a chain that was added later](5152-replace-forgets-an-added-chains-engine.md) | fixed |
| 5153 | [The files that a command said to copy were too few](5153-the-printed-files-were-too-few.md) | fixed |
| 5154 | [A chain that joined with its block numbers blocked changes of members until its first block](5154-a-numbered-chain-blocked-changes-of-members.md) | fixed |
| 5155 | [After the upgrade, a payout that another had withdrawn could be redeemed again](5155-payouts-of-release-6-were-redeemed-twice.md) | fixed |
| 5156 | [A deposit took the sum that its payer's withdrawal was waiting for](5156-a-deposit-took-a-waiting-withdrawals-sum.md) | fixed |
| 5157 | [A recovery mended no settlement block](5157-a-recovery-mended-no-settlement-block.md) | fixed |
| 5158 | [A plan did not name an unlisted gateway's directory that had lost its manifest](5158-a-plan-passed-over-an-unlisted-gateway.md) | fixed |
| 5159 | [A transfer of a whole balance cannot be renewed](5159-a-whole-balance-cannot-be-renewed.md) | open |
| 5160 | [A second withdrawal passed the clients' check, and its rest was held](5160-second-withdrawal-of-own-ether-is-held.md) | fixed |
| 5161 | [`collateral deposit` exited with 0 although the record had cut the deposit down](5161-a-deposit-that-was-cut-down-reports-success.md) | fixed |
| 5162 | [A successor undid a withdrawal of release 6, and kept its forgiveness](5162-an-undone-withdrawal-stays-forgiven.md) | fixed |
| 5163 | [`collateral deposit` paid any gas price that a gateway suggested](5163-a-deposit-pays-any-gas-price.md) | fixed |
| 5164 | [A successor paid for an undone refund with another user's held withdrawal](5164-a-held-withdrawal-pays-for-an-undone-refund.md) | fixed |
| 5165 | [A contract's stray ether pays for an undone refund](5165-stray-ether-of-a-contract-pays-for-an-undone-refund.md) | open |
| 5180 | [`bindBundle` returns a legacy leg that is not bound once it is signed](5180-legacy-leg-is-not-bound.md) | fixed |
| 5181 | [`replace` sends one side of a swap alone, if a leg has a gas price](5181-mark-on-a-leg-with-a-gas-price.md) | fixed |
| 5182 | [A renewal cannot buy the penalty that it names, after an original of over 1,000 gwei](5182-renewal-cannot-buy-its-penalty.md) | fixed |
| 5183 | [`cancel` and `replace` inherit a fee cap that the balance does not cover](5183-cancel-inherits-fee-cap.md) | fixed |
| 5184 | [The repeat of `collateral refund` exits with 1 while the members are silent](5184-repeated-refund-exits-with-1.md) | fixed |
| 5185 | [`recover` leaves out a data directory that has lost its manifest, and does not say so](5185-plan-omits-directory-without-manifest.md) | fixed |
| 5200 | [`recover` drops the receipts of a gateway that the configuration does not list](5200-recover-drops-a-removed-gateways-receipts.md) | fixed |
| 5201 | [A gateway that starts on a stalled disk answers nobody](5201-a-gateway-does-not-start-on-a-stalled-disk.md) | fixed |
| 5202 | [A gateway does not end while its disk is stalled](5202-a-gateway-does-not-end-on-a-stalled-disk.md) | open |
| 5203 | [A successor's gateways claim promises that were honored and stay executed](5203-a-successor-pays-kept-promises-unasked.md) | fixed |
| 5204 | [A node that becomes an archive serves older history that only its engine has](5204-a-new-archive-serves-history-that-only-its-engine-has.md) | open |
| 5205 | [Look-ups fail at a light load, with no fault](5205-look-ups-fail-at-a-light-load.md) | fixed |
| 5206 | [Lists of open promises fail on a host whose cores are saturated](5206-lists-of-open-promises-fail-on-a-saturated-host.md) | open |
| 5220 | [A test depended on when settlement ends its blocks](5220-a-test-depended-on-the-phase-of-settlement.md) | fixed |
| 5221 | [A recovery mends no settlement block right before one that is gone](5221-mendable-blocks-before-a-lost-one.md) | open |
| 5222 | [A gateway or chain that is short of cores keeps a backlog of reads](5222-a-starved-backlog-of-reads.md) | open |
| 5223 | [A leader waits too long for a follower that died as the other restarted](5223-a-leader-waits-for-a-dead-follower.md) | open |

<!-- end of generated -->
