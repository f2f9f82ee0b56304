# 3183. Near the capacity of a crowded host, the lead goes round for stalls that any leader has

- **State:** open
- **Found by:** an independent check
- **Kind:** slow or stopped
- **Known issue:** Near the capacity of a machine that other programs fill, the lead can move every few seconds, to no gain (G58).
- **How it showed:** In one run of four at 40,000 requests a second, each sequencer in turn made way within 13 s, with no fault at it. They
  gave stalls of 6.5, 8.0 and 5.4 ms, and receipts of 18 to 24 ms against a follower's 2 to 7. The hand-overs took under 20 ms.
- **Cause:** Probably a leader's own threads cause such stalls there, so an idle follower seems quicker. That is the other side of
  [bug 2922](2922-half-starved-leader-on-a-full-host.md).
- **No test:** It needs a machine that other programs fill.
