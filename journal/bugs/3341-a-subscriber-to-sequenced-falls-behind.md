# 3341. A subscriber to `sequenced` got only about 25,000 promises a second

- **State:** partly fixed
- **Found by:** [a long run on separate machines](../runs/machines-of-release-6.md#the-first-try-at-the-hour)
- **Kind:** slow or stopped
- **In short:** One subscriber to `sequenced` gets only about 58,000 promises a second.
- **Known issue:** One subscriber to `sequenced` gets about 58,000 promises a second, and one that is behind passes over about 100,000. Above those loads it gets `pruned` after a few minutes.
- **No test:** It is a rate, which depends on the machines.
- **How it showed:** At 100,000 requests a second, `keelhaul sequenced --chain ferrow` had about 38,000 a second to read. It ended with `pruned` about every three minutes. A reader of 15,000 a second kept up.
- **Cause:** The Go client did everything on one core, and half of that was the recovery of each batch's signer. And for a reader that was behind, the gateway fetched a page only once the last was used up.
- **Wrong guess:** That the gateway's encoding was the limit. It took 0.14 cores, and the client a whole one.
- **Fix:** The client parses up to 256 results ahead of its loop, and recovers their signers side by side. The gateway fetches one page ahead. We timed `keelhaul sequenced --from 1` for 4 s,
  beside 40,000 requests a second on the same 16 cores, once each. These are receipts a second.

  | filter | before | with the client's change | with both |
  | --- | --- | --- | --- |
  | none | 29,600 | 58,600 | 57,900 |
  | ferrow, which has 37% | 22,500 | 30,200 | 38,400 |
  | otterby, which has 10% | 9,700 | 7,900 | 10,500 |

- **Cost:** A reader that catches up takes two cores. A gateway may fetch one page that nobody reads.
- **Test:** `TestAStreamsLoopGetsAllReceiptsInOrderAndRecoversNoSigner`, `TestAStreamReadsLittleAheadOfASlowLoopAndEndsWithIt` and `TestAReaderThatIsBehindWaitsOnlyForItsFirstPage`
- **What remains:** A sequencer signs each batch again for a reader that is behind, also those that its filter drops. Nothing was measured at 100,000 a second, and the TypeScript client is unchanged.
