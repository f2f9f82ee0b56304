# 331. A member's disk of a lost history is elected if another member restarts too, and overwrites final blocks

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** Settlement had gone back to a backup, and served. One member got its earlier disk back while a
  second was restarted. The lost history won the election, against the members with the true record.
- **Cause:** With two members suspect, the fix of bug 247 did not apply, and the best log won. The lost history had
  reached a later term.
- **Fix:** A member wins a unanimous election only once each voter has shown the last block that both records have, and
  none differs. Otherwise nobody leads until the operator takes one record away. Sequencers have their witnesses for
  this.
- **Cost:** Two new messages, and two round trips in such an election. It now also waits if the lost history's log is
  the worse one.
- **Test:** `TestADiskOfALostHistoryIsNotElectedWhenAnotherMemberRestartsToo`, which fails without the fix.
