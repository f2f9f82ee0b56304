# 4304. On a starved host, settlement's nodes do not catch up in the test of wiped nodes

- **State:** open
- **Kind:** slow or stopped
- **Known issue:** With blocks of 50 ms, under the race detector, a member or oracle on a starved host may not catch up for minutes (G23).
- **Found by:** `TestWipedNodesComeBackAfterPruningAndAReplayAgrees`, which failed five times on three cores, and once in `make test`
- **How it showed:** A node gave no answer for two minutes. The host withheld 25 to 60% of the cores' time. Side by side under an equal load,
  the test passed in 46 s on f030f396, and in 37 s on the new code. Without the detector it passed in 15 s, three times, on such a host.
- **Cause:** Not proved. Four profiles show the process getting 0.7 cores, and judging and checkpoints taking a tenth of that. In dumps, the
  writers were mostly encoding the state, which grows, since the test breaks every promise and has no chain to pay on.
- **Wrong guesses:** Bug 4302: the test failed again after that fix. And too many statements: a form of the test that stopped them after
  20 s failed too. An independent check also found that form weaker, so we dropped it.
- **Fix:** None. The test is unchanged, but has a stage of `make test` to itself, and so meets less chance load.
- **No test:** That test shows it, but only on such a host.
