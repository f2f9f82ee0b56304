# 2162. A fast chain made a stage go back

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** A chain's clock was 4 s fast. A look-up said `included`, the chain was killed, and it then said
  `promised` (G54, G29).
- **Cause:** The fix of bug 1141 asked only the gateway's clock and the leader's whether a silent chain's block may have
  sealed.
- **Fix:** It also asks the chain's clock, as the leader's heartbeats bound it. A gateway that starts while the chain is
  silent has no such
  bound, and says `unavailable`.
- **Cost:** While a chain is silent, `unavailable` begins some milliseconds earlier.
- **Test:** `TestAPromiseThatIsDueByItsChainsClockIsNotCalledOpen`, which failed before the fix.
- **Checked again:** An independent check showed that a first version still said `promised` at a restarted gateway.
