# Bugs that the fault tests found

This file lists the bugs that fault tests, fuzzing, reviews and independent checks found in the first version, in the
order in which they were recorded. Each item gives the symptom, who or what found it, the cause and the fix. The fixes
are described as they were made, and later entries of the journal replaced some of them.

1. **Promises that were made just after a paused leader woke were broken from the start.**
   `TestOnlyAFullCopyBringsServiceBack` with `-brisk` found this. The leader proposed the 290 requests that had piled
   up, although it no longer had a majority. An election committed those requests a second later, after their blocks had
   been sealed. *Fix:* a leader that has stalled first commits an entry without requests.
2. **Nodes died, and every network stalled for 4 s.** The tests under load found this, with the race detector. The
   detector touched the heap that nodes reserve for huge pages, 4 GiB each, and memory ran out. *Fix:* nodes reserve no
   such heap under the detector.
3. **A replica that an override had missed could serve without skipping positions, and other replicas could keep their
   override flag set.** A review of the override found this. The override was a flag in memory. *Fix:* the override is
   part of the Raft term; see [override.md](override.md).
4. **An overridden follower would never become ready.** The same review found this. The follower no longer reported
   itself as suspect, so no leader proposed its recovery barrier. *Fix:* suspect and force-trusted are separate states.
5. **A deposed leader's last promises could be signed although they conflict with lost receipts, and could corrupt the
   accounts.** The same review found this. The book trusted the end of the surviving log. *Fix:* the book drops all that
   is not final, and imports what the chains included.
6. **Accounts were wrong after more than 64 lost blocks.** The same review found this. A settlement status describes
   only the newest 64 blocks. *Fix:* the chain is asked for every block.
7. **A replica that was only paused could acknowledge a log that it did not hold.** The same review found this. Only the
   replica's checkpoint was checked against the leader's log. *Fix:* all that the replica has applied is checked.
8. **Gateways would ignore the leader for ever if all disks were rolled back to before an election, even with no promise
   lost.** A review of recovery found this. Gateways never followed a lower epoch. *Fix:* they do so after 5 s without a
   leader.
9. **Gateways and oracles kept calling a replaced node's old HTTP address.** A review of replacing nodes found this.
   Only the transport read `network.toml` again. *Fix:* all addresses go through `Network.Locate`.
10. **There was no receipt for 9.6 s, and a promise missed its block with no fault and was paid.**
    `TestARollingRestartRefusesAndBreaksNothing` and `TestTheOperatorsCommands` found this, with the race detector on
    two cores. The nodes were short of cores. Under the detector they need 3.7 cores at that load, and on two cores a
    receipt takes seconds even with no fault. *Fix:* idle nodes wake less often, and small machines run the nodes
    without the detector; see [idle.md](idle.md). Both tests are unchanged.
11. **For 300 blocks, a retired key's new receipts verified against `signers`, but could not be claimed.** A review of
    the commitment game found this. The key stayed listed for the look-back period, but bound the operator only for the
    max deadline lead. *Fix:* a key binds the operator for whatever it can sign while it is listed.
12. **A sequencer with an unregistered key gave receipts that bound nobody.** The same review found this. The sequencer
    never checked its key. *Fix:* the settlement status names the active signers, and such a sequencer hands over its
    leadership and does not serve.
13. **An input of 20 bytes allocated a gibibyte, and a chain could do the same to a sequencer after an override.**
    Settlement's `FuzzCheckpoint` found this. `rlp.Decode` on a stream believes any length. *Fix:* `wire.ReadRLP` grows
    its buffer as bytes arrive.
14. **A statement for an unknown chain caused a panic.** Admission's `FuzzCheckpoint` found this. The chain's index was
    not checked. *Fix:* such a checkpoint is refused.
15. **Any peer could have 128 MiB decoded before its role was checked, and a gateway could put that much into the log.**
    A review of the transport found this. The role was checked after decoding. *Fix:* the role is checked first, and
    gateways and chains may send a sequencer at most 4 MiB in a message.
16. **A peer with a sequencer's own certificate could make that sequencer panic with a `ChainStatusReport`.** The same
    review found this. A sequencer is not among its own peers. *Fix:* such a connection is refused.
17. **One slow reader could take all 64 places at the record endpoint, and starve the oracles.** A review of settlement
    found this. There was one bound for all readers. *Fix:* each address is charged for its own readers' memory.
18. **When a paused leader woke, its successor answered nothing for 1.7 s.** failover.json found this, with seed 1. The
    woken replica answered 200 queued heartbeats at once. For each answer, raft read and sent that replica a megabyte of
    old log, on the leader's event loop. *Fix:* heartbeat responses are merged, and catching up from disk is limited to
    110 MB/s.
19. **19 requests were refused with `sender_recovering`, though no leg had missed.** Ten pauses and isolations of the
    leader in 30 s found this. A replica that woke reported chain acknowledgements that were a second old as fresh, and
    so as the best. *Fix:* the age of the last answer that a replica received counts as delay.
20. **A leader stopped without logging its successor.** `TestARollingRestartRefusesAndBreaksNothing` found this, while
    we were making ticks less frequent. The event loop could exit between a message and its `Flush`. *Fix:* the loop
    exits only after a `Flush`.
21. **A request got `nonce_too_high` after a recovery.** `TestOnlyAFullCopyBringsServiceBack` found this, on two cores.
    The test stopped all three sequencers just after a promise, for longer than the cut-off, and assumed that the
    promise's leg had been delivered. *Fix, in the test:* each such promise has its own sender, must be remembered
    exactly, and must be kept or paid.
22. **There was no receipt for 537 ms, 1.5 s after a failover.** [The independent check](runs/checks.md#what-fell-short)
    found this, on separate machines. The cause is not proved. Later the same leader's event loop stalled for 521 ms
    while idle, although its disk and network did not stall. That machine had 258 s of stolen CPU time, against 11 s on
    its peer. *Open;* the cause is probably the machine.
23. **After 16 s of clean refusals, there was no receipt for 10 s, the leader handed over, and 10,023 promises broke and
    were paid.** We found this with three times the load that three sequencers with 24 MiB/s disks can serve.
    Checkpoints were rate-limited by the clock alone. On a disk slower than that rate, their writes queued in front of
    the log's fsync, on all three sequencers at once. *Fix:* each piece of a checkpoint waits for the previous piece.
    The same run then broke no promise and held no election.
24. **A test was changed, and then a real delay turned up behind its failure.** An independent review found this by
    reading the change to `TestOnlyAFullCopyBringsServiceBack`. The old test was wrong: when all three sequencers stop,
    a promise need only be remembered, and kept or paid. But legs were streamed only on a tick, and the less frequent
    ticks had also made legs wait for one more tick; d345f66 fixed that order. The new test is stricter on what is
    promised (both receipts, their verdicts and the exact payment), but it is not as strict on delivery. It passes even
    if both promises always miss, so it would not have caught that delay. *Fix:* on the review's advice, the test now
    demands, before the second fault, that the promise made before the first fault is kept. The event loop loses no
    tick, but a chain now notices a silent leg source up to about 40 ms later. *Open:*
    [2 misses in 20 runs against none in 17](idle.md) neither show nor rule out a remaining delay.
25. **After an override, a pending nonce could read 0, and a malformed accounts chunk could reopen a chain with accounts
    missing.** A review of the new import of accounts found this. The query ignored that the table was being replaced,
    and chunks were not checked. *Fix:* the query answers `unavailable`, and the leader checks every chunk before it
    proposes any.
26. **A planned hand-over refused 16,343 requests as `unavailable`, for 0.4 s.** The second independent check found
    this. The cause is not proved. The new leader's partition had healed 13 s before, and its settlement status seems to
    have been stale. *Fix:* sequencers relay each new settlement status to each other.
    `TestALeaderThatCannotReachSettlementServesOn` gets `unavailable` without that fix, and eight hand-overs in the next
    check refused nothing.
27. **The leader's pause caused a gap of 539 ms, against an aim of 500 ms, and a sequencer was ready after 24 s, against
    a limit of 20 s.** failover.json with seed 2 and disks.json with seed 3 found this, on a slow machine. The election
    took 263 ms, and the first commit 266 ms more. The only follower had restarted 9 s before and was still catching up,
    and on that machine a replay runs at about twice real time. *Fix:* [a faster book](book.md). On three seeds, gaps
    were then at most 268 ms, and a sequencer was ready within 11.7 s.
28. **3,636 promises broke and were paid, on two chains of one machine, 3 s after a one-way partition had healed.** The
    third independent check found this. The cause is not proved. That machine's chains asked for a leg source again 8 to
    15 times, against 4 times on the other machine. A stall of the machine or its tunnel fits, but a bug in delivery is
    not ruled out. The next item is a bug in delivery that fits. The failure did not recur in the next check.
29. **109,915 and 1,003 promises broke and were paid, with no fault.** We found this at 200,000 requests a second on
    separate machines, and with sequencers that were short of cores. By our reading of the code, a follower whose log
    came late seemed to be the quickest route to a chain, and the chain kept that follower as its leg source. *Fix:* see
    [lag.md](lag.md). Two unit tests fail without the fixes. Since then, four runs at that rate and three runs with
    sequencers short of cores have broken no promise.
30. **`TestOneAddressCannotTakeAllConnectionsOrMemory` failed in about 1 run of 30.** The test was wrong, because its
    probe competed with its own uploads for the last bytes of the allowance. Restarting the uploads did not help (10
    failures in 205 runs). *Fix:* the test waits until the uploads have been read. 126 runs passed, and an independent
    review found the test as strict as before.
31. **A chain could again make a sequencer allocate any amount of memory, after an override.** A review of the decoders
    found this. The new check of the chain's accounts had brought `rlp.Decode` on a stream back. *Fix:* the bytes are
    read first.
32. **Both client libraries accepted a retired key for as long as they ran, and a gateway with no oracle served an old
    list of signers.** A review of key rotation found this. The clients asked for the list only after a failure, and the
    gateway kept its last list for ever. *Fix:* clients renew the list after 10 s. A gateway also asks settlement, and
    answers `unavailable` after 10 s without a response.
33. **The SDK's test in a browser once failed in its cleanup, with `ENOTEMPTY`.** The test waited only for Chromium's
    first process, whose children were still writing to the profile. *Fix:* the test ends the whole process group, and
    waits for the last process. 20 runs passed and left nothing behind.
34. **`FuzzFrames` failed as its time ran out, and saved no input.** This happened when we ran all 25 fuzz targets for
    15 s each, and the other targets passed. We did not keep the failure's message. The failure fits a race in Go 1.26's
    fuzzer, which can report its own deadline as a failure (golang/go#75804). *Fix:* give `-fuzztime` a count, such as
    `1000000x`. The target has since passed 60 s, and 1,500,000 inputs.
35. **A chain that was stopped during a checkpoint would wait for that checkpoint.** An independent review found this.
    The wait is some 10 s at 3 million accounts, and a local network kills a node after 5 s. The checkpoint kept to its
    limit of 10 MB/s. *Fix:* the limit is lifted once the node is stopping.
36. **An empty sequencer took 22 and 29 s to catch up.** The fourth independent check found this. The sequencer had to
    fetch a second checkpoint, because the leader had pruned its log behind a new checkpoint. Keeping the log for that
    sequencer would take about as long, at the limit of 110 MB/s. *Open;* it costs only time.
37. **A run that SIGUSR1 ended during a ramp reported the ramp's target as its `rate`.** We found this by reading the
    bench. The phase was shortened, but kept its `rampTo`. *Fix:* the phase ends at the rate that it reached.
38. **After the loss of all sequencers, up to 0.8% of the load was refused for its nonce until the end of the run.** Two
    independent checks found this. No answer was wrong. Requests were admitted through a gateway that their client had
    left, while the resent copy was refused as `overloaded`. Each such sender is refused once, when the load next picks
    it. This is documented in [outage.md](outage.md), and no code changed.
39. **Promises from the first 2 s of renewed service broke.** The fourth independent check found this. Those promises
    were made before the outage. The check dates a promise by its receipt, which came only when the request was sent
    again. We corrected the guarantees, and no code changed.
40. **The loss of the leader broke 18 promises, 20 s after a follower had restarted on an old disk.**
    [The last check](runs/final.md) found this. The follower reported itself ready when it was 17 s behind. *Fix:* see
    [catching-up.md](catching-up.md).
41. **An oracle with small segments took 114 s to catch up.** The last check found this. The writeback of each segment
    was spread over the time of a whole block. *Fix:* all waiting data is spread over that time once.
42. **A crash could have cost a replica its synced log.** A review of [reusing files](reuse.md) found this by reading.
    The bug was older than that change. A prune in the background could overlap a reset or another prune and leave a
    hole, at which the log is truncated. *Fix:* those operations run one at a time. The test is
    `TestAResetLeavesNothingOfAPruneUnderWay`.
43. **A read-only file could be recycled, a recycled file could be freed before its name was durable, and a failed write
    freed a recycled file all at once.** The same review found these oversights in the new code. All are fixed. The test
    for the first cannot fail when it runs as root.
44. **A disk that corrupted an old block under a running node made the node answer wrongly.** We found this by reading
    the code. When the check later tried it on the old code, the node answered wrongly 282 times. Parts of a log record
    were read unchecked, because the checksum covers only the whole log record. *Fix:* a checksum for each 4 KiB is kept
    in memory. The test is `TestAPartOfARecordIsRightOrRefusedWhenTheDiskGarblesIt`.
45. **After one failed read, a chain denied that it had included some transactions.** A review of the previous fix found
    this by reading. The second attempt to read a half-indexed block mistook it for a pruned block. *Fix:* the first
    failure is remembered. The test is `TestAHashThatTheDiskHasGarbledIsNeverServedOrDenied`.
46. **A final block's `size` changed when its chain was rebuilt.** [The last check](runs/final.md) found this. The size
    was the number of stored bytes, and a rebuild brings no transaction bodies. *Fix:* the size is that of the list of
    hashes.
47. **A node with a corrupted disk logged nothing, and a gateway passed on a settlement member's errors although two
    other members were sound.** The last check found this, in schedule G. The error went only to the client, and counted
    as an answer. *Fix:* the error is logged once. After an internal error the next server is asked, so the call waits
    until its deadline if that server is paused.
48. **When the quorum needed a slow disk, the network served a tenth of what that disk can carry.** The last check found
    this, in schedule H. The leader's queue was full of frames that their gateways had given up. *Fix:* see
    [resends.md](resends.md).
49. **A node whose data directory had a name such as `a[1]` began a new log at every start, and so lost everything since
    its checkpoint.** A reading of the whole source tree found this. The directory's name was part of a glob pattern for
    finding files. *Fix:* the directory is listed instead. The test is `TestALogIsFoundAgainInADirectoryWithAnyName`.
50. **`up --dir D` deleted a user's own `D/kept` and `D/trash`.** The same reading found this. The command treated any
    directory as its own. *Fix:* it refuses a directory that is not its own. The test is
    `TestANetworkDeletesNoDirectoryOfAnother`.
51. **Anyone could shut wallets out of a chain at a gateway, by resending a transaction that was already in a block.**
    The same reading found this. Each resend waited for the previous one and then for an oracle, and resends shared one
    bound with new transactions. *Fix:* resends ask the oracle at once, get a sixteenth of that bound, and hold up no
    new transaction. The test is `TestResendsThatWaitForAnOracleHoldUpNoNewTransaction`.
52. **One small JSON-RPC batch could make a chain render 128 whole blocks at once.** The same reading found this. A
    result's memory is charged only once the result is built. *Fix:* a chain renders two blocks at a time. The test was
    `TestOnlyAFewWholeBlocksAreRenderedAtOnce`.
53. **The Go client called a good receipt invalid, if the receipt had a new signer and no gateway could list the signers
    at that moment.** The same reading found this. The client returned the error of its first check. *Fix:* the result
    is `outcome_unknown`. The test was `TestAReceiptThatCannotBeCheckedYetHasAnUnknownOutcome`.
54. **One server's `pruned` or `overloaded` was returned as the answer, though another server could have served the
    call.** The same reading found this. Any server's refusal counted for all servers. *Fix:* the next server is asked,
    so the call waits until its deadline if that server is paused. The test was
    `TestAHedgedCallGetsPastAServerThatIsBusyOrHasPruned`.
55. **A gateway could serve a list of signers that was 20 s old, where the design allows for 10 s.** The same reading
    found this. The list's age counted from when the gateway fetched it. *Fix:* the age counts from the block of the
    record that the list comes from. The test is `TestAListIsAsOldAsItsRecord`.
56. **A rebuilt chain that restarted at once forgot the highest promise that it had received.** The same reading found
    this. That value was not in the chain's new checkpoint. *Fix:* the value is in the checkpoint now. A crash during
    the rebuild itself still loses the value, as a wipe does.
57. **A power cut could cost an archive its newest file, and a `corrupt` fault could damage the copy that is kept for a
    `rewind` fault.** The same reading found these. A rename was not synced, and the two faults shared a file. Both are
    fixed, but the first has no test.
58. **Those fixes had three oversights of their own**, which a review found. Populating the page cache could race with
    closing a segment. A busy server's refusal hid that another server may have acted. And transactions whose nonces
    were too high could still fill the wallets' bound. All are fixed.
