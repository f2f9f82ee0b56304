# 1318. A chain that missed settlement around a `set-chain` paid its fees to the old recipient

- **State:** fixed
- **Found by:** an independent check on real processes, at `16cebb7f`
- **How it showed:** A chain without a standby heard no member for 7 s. The block that `set-chain` had named paid 0.5 ether to the
  old recipient, and became final.
- **Cause:** A lone node took the lack of news for proof that there was none. Only a node with a twin waited for a status that
  covers the block, and even that one gave up after the grace period.
- **Fix:** Every node now waits for that status. If no sequencer hears settlement either, an EVM chain still seals, because a
  successor can take only its sealed blocks. But it posts such a block only once a status has confirmed it, and
  rebuilds if the block has the wrong parameters. `internal/chain/announcements.go` has all of this. A restart forgets which blocks were posted,
  which does no harm: those had been confirmed, and reads wait until all that was due at the start is final.
- **Cost:** After an outage of settlement, a chain's backlog can become final one settlement block later. A chain whose clock is
  over a second ahead of settlement's leader seals late, by at most four settlement blocks.
- **Test:** `TestALoneNodeWithoutWhichSettlementGoesOnPaysNoFormerRecipient` and
  `TestBlocksThatWereSealedWithoutNewsArePostedOnlyOnceConfirmed`.
