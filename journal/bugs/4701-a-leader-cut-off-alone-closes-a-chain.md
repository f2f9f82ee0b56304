# 4701. A leader that alone lost settlement closed the chains with a surety

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** The leader was cut from settlement, or its link became 500 ms slower. A chain with a surety got `chain_lagging` for about 200 ms, against G20.
- **Cause:** The fix of [bug 4261](4261-team-sees-a-cut-before-the-leader.md). The leader learned that a follower still reached settlement only from the next block, but closed 200 ms before that.
- **Fix:** While a chain has a surety, each sequencer tells the others whenever settlement has answered it.
- **Cost:** A new message, `ReachedSettlement`, ten times a second to each other sequencer. A follower of release 6 sends none.
- **Test:** `TestALeaderThatIsCutOffAloneClosesNoChain`.
