# 4304. On a starved host, settlement's nodes do not catch up in the test of wiped nodes

- **State:** fixed
- **Found by:** `TestWipedNodesComeBackAfterPruningAndAReplayAgrees`, which failed five times on three cores, and once in `make test`
- **How it showed:** A node gave no answer for two minutes. The host withheld 25 to 60% of the cores' time. With the race detector on a third of one core, the
  test failed in the same way: the emptied oracle asked its members again and again, and never got a block.
- **Cause:** The test breaks every promise, so the ledger grows for as long as it runs. Three things then add up.
  - **An empty node could not take a large checkpoint at all** ([4630](4630-a-large-ledger-keeps-an-empty-oracle-out.md)). That is what failed the test.
  - Every fifteenth block encoded the whole ledger, so the cost of a block grew without bound ([4631](4631-a-large-ledger-is-written-every-15-s.md)). That was 13% of the process after 30 s.
  - A member asked a chain that refused it for a feed every 50 ms, and handshakes took a quarter of the process. Each read of a small page of the cashbook
    took a buffer of 256 KiB, and those reads took 8%.
- **Wrong guesses:** Bug 4302, and too many statements. We then removed only the last two costs, and the test failed as before, after 225 s.
- **Fix:** Those of 4630 and 4631. After feeds that bring nothing, a member waits for up to a second, unless it hears the chain. A file's buffer is no larger than the file.
- **Cost:** A chain that is back, but whose messages do not reach a member, feeds that member up to a second later.
- **Test:** That test is unchanged, and is back among the other unit tests. On a third of a core it passed four times, in 92 to 235 s, and once on two cores beside four busy loops.
  Also `TestAChainThatIsAwayIsDialledSeldomAndAtOnceWhenItIsHeard`.
