# Twenty rounds of the tests that allow no refusal, and the scripts of old bugs

## The rounds

The six tests that call `refusedNothing` passed in all 30 rounds, which is **180 runs with no failure**. No round was dropped or repeated.

| commit | rounds | at once |
| --- | --- | --- |
| 8b720db6 | 22 | two series of 11, side by side |
| 8041fc3d | 4 | one series |
| fb819dc1 | 4 | one series |

A round took 135 to 185 s. The test binary was built with the race detector, and run as the lane `networks` runs it, but on five cores, of which the second series had four.
So the harness ran one network at a time in each series, and **built the nodes without the race detector**, unlike in CI on 32 cores. The data was in memory.

The load was three to eight of the scripts below on the same cores and two more, and compilers, simulations and other networks all over the 32-core machine.
Its load average was 50 to 226 at the rounds' ends. In one sample, the five cores were about four fifths busy.

## The scripts

All 96 scripts of the review of f030f396 ran, and all 171 of the earlier reviews, on 8b720db6 or 1e49df04. The 49 on recoveries, verdicts, ether and
assumptions ran again on feeca2f1. **They found no new bug.** In the end 266 exited with 0, and one showed [bug 1372](../bugs/1372-the-advice-of-tooearly-was-wrong-on-slow.md).
That of bug 1565 passes only because the stage is now called `paid`; the limit stands.

Some ran as copies, whose changes nobody but their author had checked when this was written:

- Release 7 needs new flags: `--no-backup`, `--accept-fork`, `--lose-chain-blocks` and `--timestamp`. The copy for bug 4086 no longer passes on a refusal.
- Four others met an intended change: the gateways' own claims, the stage `paid`, and nodes that serve only TLS, which two did. One waited for a sentence of `remove-chain` that has been reworded.
- The [copies for release 6](scripts-of-release-6.md#the-copies) were made again. Those on look-ups after a renewal do not check that they meet their window.

One failure has no known cause. In one of four runs of the script on a joined chain's surety, a signal ended the node of another chain 4.9 s after the start. The kernel
logged nothing, and the node's log was not kept. Process ids wrapped within minutes on that machine, so another program may have sent it.
