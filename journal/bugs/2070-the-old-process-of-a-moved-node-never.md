# 2070. The old process of a moved node never stops

- **State:** open
- **Found by:** an independent check
- **How it showed:** A machine was suspended, `admin replace` moved its sequencer or member, and the machine resumed,
  against the runbook. Its process still ran 25 s later, while `status` said that all was ready. No answer was wrong.
  With one more sequencer killed, requests took up to 4.9 s in one run of three.
- **Cause:** By reading: links are one-way, and peers dial the new address, so the old process never hears of its
  successor (bug 1507). Each of its dials ends the successor's connection. An old member may also keep resetting the
  witnesses of an election, which was not reproduced.
- **Fix:** None was tried.
- **Cost:** none
- **Test:** `TestAMovedNodesOldProcessDoesNotTakeItsLinkBack` is expected to fail.
