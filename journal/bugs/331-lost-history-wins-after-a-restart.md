# 331. A member's disk of a lost history is elected if another member restarts too, and overwrites final blocks

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** Settlement had gone back to a backup, and served. One member got its earlier disk back while a
  second was restarted. The lost history won the election, against the members with the true record.
- **Cause:** With two members suspect, the fix of bug 247 did not apply, and the best log won. The lost history had
  reached a later term.
- **Fix:** A member wins a unanimous election only once each voter has shown the last block that both records have, and
  none differs. Otherwise nobody leads until the operator takes one record away. A sequencer's disk of a lost history
  passed the witnesses if it had more promises. Now a sequencer wins such an election only if its log reaches the time
  of every voter's book, measured in the chains' blocks.
- **Cost:** Four new messages, and two round trips in such an election. Settlement now also waits if the lost history's
  log is the worse one.
- **Test:** `TestADiskOfALostHistoryIsNotElectedWhenAnotherMemberRestartsToo` and
  `TestADiskOfALostHistoryIsNotElectedWhenAllSequencersRestart`, which fail without the fix. The tester's script now
  passes.
