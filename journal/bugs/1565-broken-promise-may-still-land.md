# 1565. A promise is broken and paid, and its transaction lands afterwards

- **State:** partly fixed
- **Found by:** a review of the documented limits
- **How it showed:** A chain that was away for over 30 s seals its overdue blocks with their legs. A user who has paid anew
  pays twice.
- **Cause:** The verdict comes at the deadline, whether or not the chain has sealed.
- **Fix:** The look-up of a broken promise says of each leg whether it has `landed`, has `missed` or is `open`, and so do
  both clients and `keelhaul lookup`. No answer says `missed` or `promise_broken` without proof.
- **Still open:** The stage stays `broken`, so a program that does not read `legs` may still pay again. Voiding late legs
  was not tried: it would split bundles.
- **Test:** `TestEveryEntranceTellsTheFateOfAnOldRequest`; `TestAPromiseWhoseLegLandsLateIsNotCalledBroken` is expected to
  fail.
