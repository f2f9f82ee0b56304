# Bugs that the fault tests found

| found by | symptom | cause | fix |
| --- | --- | --- | --- |
| `TestOnlyAFullCopyBringsServiceBack` with `-brisk` | Promises made just after a paused leader woke were broken from birth | It proposed the 290 requests that had piled up, with no majority left; an election committed them a second later, after their blocks had sealed | A leader that has stood still commits an entry without requests first |
| The tests under load, with the race detector | Nodes died, and every network stood still for 4 s | The detector touched the heap that nodes reserve for huge pages, 4 GiB each, and memory ran out | No such heap under the detector |
| Review of the override | A replica that the order missed could serve without skipping; others could stay armed | The override was a flag in memory | It is part of the term; see [override.md](override.md) |
| Review of the override | An overridden follower would never become ready | It stopped calling itself suspect, so no leader proposed its marker | Suspect and vouched for are told apart |
| Review of the override | A deposed leader's last promises could be signed against lost receipts, and spoil the accounts | The book trusted the end of the surviving log | It disowns all that is not final, and adopts what landed |
| Review of the override | Wrong accounts after more than 64 lost blocks | A view describes only the newest 64 | The chain is asked for every block |
| Review of the override | A replica that was only paused could acknowledge a log that it did not hold | Only its checkpoint was held against the leader's log | All that it has applied is |
| Review of recovery | Gateways would ignore the leader for ever if all disks went back over an election, with no promise lost | They never followed a lower epoch | They do after 5 s without a leader |
| Review of replacement | Gateways and oracles kept calling a replaced node's old HTTP address | Only the mesh read `network.toml` again | All addresses go through `Network.Locate` |
| `TestARollingRestartRefusesAndBreaksNothing` and `TestTheOperatorsCommands`, with the race detector on two cores | No receipt for 9.6 s; a promise missed its block with no fault, and was paid | Starvation: under the detector the nodes need 3.7 cores at that load, and on two a receipt takes seconds even with no fault | Idle nodes wake less, and small machines run them without the detector; see [idle.md](idle.md). Both tests are unchanged |
| Review of the game | For 300 blocks a retired key's new receipts verified against `signers`, and could not be claimed | It was listed for a horizon, but bound only for a reach | It binds for whatever it can sign while listed |
| Review of the game | A sequencer with an unregistered key gave receipts that bound nobody | It never looked | Views name the active signers; it hands over and does not serve |
| `FuzzCheckpoint` of settlement | 20 bytes allocated a gibibyte; a chain could do the same to a sequencer after an override | `rlp.Decode` on a stream believes any length | `wire.ReadRLP` grows as bytes arrive |
| `FuzzCheckpoint` of admission | A panic on a statement of an unknown chain | Its index was not checked | The checkpoint is refused |
| Review of the mesh | Any peer could have 128 MiB decoded before its role was checked, and a gateway could put that in the log | The check came after decoding | It comes first, and gateways and chains may send sequencers 4 MiB |
| Review of the mesh | A sequencer's own certificate could panic it with a `Report` | It is not among its own peers | That connection is refused |
| Review of settlement | One slow reader could take all 64 places at the record's feed, and starve the oracles | One bound for all | Each address answers for its readers' memory |
| failover.json, seed 1 | When a paused leader woke, its successor answered nothing for 1.7 s | The woken replica answered 200 queued heartbeats at once, and raft read and sent it a megabyte of old log for each, on the leader's loop | Heartbeat responses are merged, and catching up from disk is paced at 110 MB/s |
| Ten pauses and isolations of the leader in 30 s | 19 requests were refused with `sender_recovering`, though nothing had missed | A replica that woke reported its second-old acknowledgements as fresh, and so as the best | The age of a replica's last answer counts as delay |
| `TestARollingRestartRefusesAndBreaksNothing`, while ticks were made lazier | A leader stopped without logging its successor | The loop could leave between a message and its `Flush` | It leaves only after a `Flush` |
| `TestOnlyAFullCopyBringsServiceBack`, on two cores | `nonce_too_high` after the recovery | The test stopped all three sequencers, for longer than the cut-off, just after a promise, and took that promise's delivery for granted | The test: each such promise has its own sender, must be remembered exactly, and must be kept or paid |
| [The independent check](runs/checks.md#what-fell-short), on separate machines | No receipt for 537 ms, 1.5 s after a failover | Not proved. Later the same leader's event loop stood still for 521 ms while idle; its disk and network did not. That machine had 258 s of stolen CPU time, against 11 s on its peer | Open; probably the machine |
| Three times the load that three sequencers with 24 MiB/s disks can serve | After 16 s of clean refusals, no receipt for 10 s, a hand-over, and 10,023 promises broken and paid | Checkpoints were paced by the clock alone. On a disk slower than that pace they queued in front of the log's fsync, on all three at once | Each piece of a checkpoint waits for the one before. The same run then broke nothing and held no election |
| Independent review, by reading, of the change to `TestOnlyAFullCopyBringsServiceBack` | The test was changed, and then a real delay turned up behind its failure | The old test was wrong: when all three sequencers stop, a promise need only be remembered, and kept or paid. But lazier ticks had also made legs, which stream only on a tick, wait for one tick more; d345f66 fixed that order | The new test is stricter on what is promised (both receipts, their verdicts, the exact payment), but not as strict on delivery: it passes even if both always miss, so it would not have caught that delay. On the reviewer's advice it now demands, before the second fault, that the promise made before the first is kept. The loop loses no tick, but a chain now notices a silent source up to about 40 ms later. Open: [2 misses in 20 runs against none in 17](idle.md) neither shows nor rules out a remaining delay |
| Review of the new adoption of accounts | After an override, a pending nonce could read 0; and a malformed piece could reopen a chain with accounts missing | The query ignored that the table was being replaced; pieces were not checked | It answers `unavailable`; the leader checks every piece before it proposes any |
| The second independent check | A planned hand-over refused 16,343 requests as `unavailable`, for 0.4 s | Not proved. The new leader's partition had healed 13 s before, and its view of settlement seems to have been stale | Sequencers pass each new view to each other. `TestALeaderThatCannotReachSettlementServesOn` gets `unavailable` without that; eight hand-overs in the next check refused nothing |
| failover.json, seed 2, and disks.json, seed 3, on a slow machine | A gap of 539 ms at the pause, against an aim of 500; a sequencer ready after 24 s, against 20 | The election took 263 ms, and the first commit 266 more. The only follower had restarted 9 s before and was still catching up. Replay runs at about twice real time there | [A faster book](book.md). On three seeds, gaps were then at most 268 ms, and a sequencer was ready within 11.7 s |
| The third independent check | 3,636 promises broke, and were paid, on two chains of one machine, 3 s after a one-way partition had healed | Not proved. That machine's chains pulled again 8 to 15 times, against 4 on the other. A stall of the machine or its tunnel fits; a bug in delivery is not ruled out | The next row found a bug in delivery that fits. It did not recur in the next check |
| 200,000 requests a second on separate machines; sequencers short of cores | 109,915 and 1,003 promises broke, and were paid, with no fault | By reading: a follower whose log came late passed for the quickest way to a chain, and the chain kept it as its source | See [lag.md](lag.md). Two unit tests fail without the fixes; since then four runs at that rate and three with starved sequencers broke nothing |
| `TestOneAddressCannotTakeAllConnectionsOrMemory` | It failed in about 1 run of 30 | The test was wrong: its probe competed with its own uploads for the last bytes. Restarting the uploads did not help (10 failures in 205) | It waits until they have been read: 126 runs passed, and an independent review found it as strict |
| Review of the decoders | A chain could again make a sequencer allocate any length, after an override | The check of its accounts brought `rlp.Decode` on a stream back | The bytes are read first |
| Review of key rotation | Both clients accepted a retired key for as long as they lived, and a gateway with no oracle served old signers | They asked only on a failure; it kept its last list for ever | Clients renew after 10 s; a gateway asks settlement too, and after 10 s of silence says `unavailable` |
| The SDK's test in a browser | Its clean-up failed once, with `ENOTEMPTY` | The test waited for Chromium's first process only, and its children still wrote to the profile | It ends the whole group, and waits for the last. 20 runs passed and left nothing behind |
| All 25 fuzz targets, for 15 s each | `FuzzFrames` failed as its time ran out, and saved no input; the others passed | Its message was not kept. It fits a race in Go 1.26's fuzzer, which can report its own deadline as a failure (golang/go#75804) | Give `-fuzztime` a count, such as `1000000x`. It has since passed 60 s, and 1,500,000 inputs |
| An independent review | A chain that was stopped during a checkpoint would wait for it, some 10 s at 3 million accounts, and a local network kills after 5 | The checkpoint kept to 10 MB/s | It hurries once the node stops |
| The fourth independent check | An empty sequencer took 22 and 29 s to catch up | It fetched a second checkpoint, after the leader had pruned behind a new one. Keeping the log for it would take about as long, at the paced 110 MB/s | Open. It costs time only |
| A reading of the bench | A run that SIGUSR1 ended during a ramp reported the ramp's target as its `rate` | The phase was shortened, and kept its `rampTo` | It ends at the rate that it reached |
| Two independent checks | After the loss of all sequencers, up to 0.8% of the load was refused for its nonce until the end | No wrong answer. Requests were admitted by way of a gateway that their client had left, while the copy was refused as `overloaded`. Each such sender is refused once, when it is next drawn | Documented in [outage.md](outage.md); no code changed |
| The fourth independent check | Promises from the first 2 s of renewed service broke | They were made before the outage. The check dates a promise by its receipt, which came when the request was sent again | The guarantees are corrected; no code changed |
| [The last check](runs/final.md) | The leader's loss broke 18 promises, 20 s after a follower had restarted on an old disk | The follower said that it was ready, 17 s behind | See [catching-up.md](catching-up.md) |
| The last check | An oracle took 114 s to catch up, with small segments | Each segment's writeback was spread over a whole block's time | All that waits is spread once |
| Review of [reuse](reuse.md), by reading | A crash could have cost a replica its synced log | An older bug: a prune in the background could overlap a reset or another prune, and leave a hole, at which the log is cut | They take turns. `TestAResetLeavesNothingOfAPruneUnderWay` |
| The same review | A read-only file could become a spare; a spare could be freed before its name was durable; a failed write freed one all at once | Oversights in the new code | Mended. The first one's test cannot fail as root |
| Reading the code | A disk that garbled an old block under a running node made it answer wrongly: 282 times, when the check later tried it on the old code | Parts of a record were read unchecked, since its checksum covers the whole | A checksum for each 4 KiB is kept in memory. `TestAPartOfARecordIsRightOrRefusedWhenTheDiskGarblesIt` |
| Review of that fix, by reading | After one failed read, a chain denied landed transactions | The second try at a half-indexed block took it for a pruned one | The first failure stays. `TestAHashThatTheDiskHasGarbledIsNeverServedOrDenied` |
| [The last check](runs/final.md) | A final block's `size` changed when its chain was rebuilt | It was the stored bytes, and a rebuild brings no bodies | It is the size of the list of hashes |
| The last check, in G | A node with a garbled disk logged nothing, and a gateway passed on a member's errors although two others were sound | The error went only to the client, and counted as an answer | It is logged once. After an internal error the next server is asked, so the call waits for its deadline if that one is paused |
| The last check, in H | With a quorum that needed a slow disk, a tenth of what that disk can carry was served | The leader's queue was full of frames that their gateways had given up | See [resends.md](resends.md) |
| A reading of the whole tree | **A node whose data directory had a name such as `a[1]` started a new log at every start**, and so lost all since its checkpoint | The directory was part of a pattern for finding files | It is listed. `TestALogIsFoundAgainInADirectoryWithAnyName` |
| The same reading | `up --dir D` deleted a user's own `D/kept` and `D/trash` | It took any directory for its own | It refuses. `TestANetworkDeletesNoDirectoryOfAnother` |
| The same | Anyone could shut wallets out of a chain at a gateway, by resending a landed transaction | Each resend waited for the one before and then for an oracle, and all shared one bound | They ask at once, get a sixteenth of that bound, and hold up no new transaction. `TestResendsThatWaitForAnOracleHoldUpNoNewTransaction` |
| The same | One small batch could make a chain render 128 whole blocks at once | A result is charged only once it is built | Two at a time. `TestOnlyAFewWholeBlocksAreRenderedAtOnce` |
| The same | The Go client called a good receipt invalid, if it had a new signer and no gateway then listed the signers | The first check's error was returned | That is `outcome_unknown`. `TestAReceiptThatCannotBeCheckedYetLeavesDoubt` |
| The same | One server's `pruned` or `overloaded` was the answer, though another could serve | Any refusal counted for all | The next is asked, so the call waits for its deadline if that one is paused. `TestGroupGetsPastAServerThatIsBusyOrHasPruned` |
| The same | A gateway could serve a list of signers that was 20 s old, where 10 are allowed for | Its age counted from when it was fetched | It counts from its record. `TestAListIsAsOldAsItsRecord` |
| The same | A rebuilt chain that restarted at once forgot the highest promise that it had heard of | That was not in its new checkpoint | It is. A crash during the rebuild itself still loses it, as a wipe does |
| The same | A power cut could cost an archive its newest file; a `corrupt` fault could damage the copy for a `rewind` | A rename was not synced; the two shared a file | Mended. The first has no test |
| Review of those mends | A race between caching ahead and closing a segment; a busy server's refusal hid that another may have acted; nonces that were too high could still fill the wallets' bound | Oversights in the new code | Mended |
