# 2070. The old process of a moved node never stops

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** A machine was suspended, `admin replace` moved its sequencer or member, and the machine resumed,
  against the runbook. Its process still ran 25 s later, while `status` said that all was ready. No answer was wrong.
  With one more sequencer killed, requests took up to 4.9 s in one run of three.
- **Cause:** Links are one-way, and peers dial the new address, so the old process never hears of its successor (bug
  1507). Each of its dials ends the successor's connection. For its part in elections, see bug 2100.
- **Fix:** A replica that has heard fewer than half of its peers for a second asks them where they dial it, and asks who
  listens there. If that is another process with its certificate, it dials no more, and stops 10 s later. To ask for the
  name's holder would not have ended a process that starts anew on the old machine. The script of the find passes for
  both roles, and so does one with such a start.
- **Cost:** Two small transfers, which release 4 does not offer. An old process that systemd restarts disturbs the links
  for about a second each time. If the old process still runs and the peers lack the new `network.toml` for over 10 s,
  it is the successor that stops.
- **Test:** `TestOnlyTheOldProcessOfAMovedNodeGivesWay`. It replaces an expected failure in which neither process
  listened, so that nothing told which was the successor. It needs the new code, so only the scripts were seen to fail
  before.
