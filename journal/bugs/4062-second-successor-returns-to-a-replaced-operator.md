# 4062. A second successor gives the operator's role back to the key that `--operator` had replaced

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** The second successor had the stolen key, and the present one could order nothing.
- **Cause:** The note named no network, so it outranked a later record.
- **Fix:** A note names its genesis and its nonce, and counts only if that record lacks the nonce. One whose outcome was unknown counts only if the
  record may end early. A successor marks a note of release 6 as its predecessor's. If nothing tells which is later, the plan asks for `--operator`.
- **Cost:** None.
- **Test:** `TestASuccessorTakesAnOperatorFromTheNotesOnlyIfTheRecordHasLostIt`, `TestASecondSuccessorKeepsTheOperatorThatTheFirstWasGiven`.
