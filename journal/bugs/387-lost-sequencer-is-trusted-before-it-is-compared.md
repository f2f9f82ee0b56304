# 387. A sequencer on a disk of a lost history can be elected, and then stops the healthy ones

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** The network had gone back to a backup, and served in the same term as the lost history. A sequencer
  on its earlier disk stopped soon after each start. In 4 of 296 deaths of the leader just then, a healthy sequencer
  stopped with `two different histories`, and none led.
- **Cause:** As in bug 385, trust did not wait for the comparison of the books. The replica's log had taken the leader's
  entries, so it was as good as any.
- **Fix:** A sequencer whose disk is not empty stays suspect until its book has reached a point that the leader has
  announced, and is the same there. It keeps the announcement until then, so a book that lags is compared too. A book
  that is ahead of the leader's passes, since a new leader needs trusted followers to decide more; a lost history that
  is longer than the present one never takes the barrier.
- **Cost:** A restarted sequencer is trusted only once it has applied the log, and no longer as soon as the log is on
  its disk. The loss of another one stops service for that much longer after a restart. Bug 435 is a gap in this fix.
- **Test:** `TestASequencerOfALostHistoryIsNeverTrusted`, which fails without the fix.
