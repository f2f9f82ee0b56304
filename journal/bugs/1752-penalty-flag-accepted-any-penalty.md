# 1752. `send --penalty` accepted any penalty

- **State:** fixed
- **Found by:** the end-to-end tests
- **How it showed:** `--penalty 2` got a promise with the default penalty, and `report-split --penalty` did not find its
  bundle. No release had this.
- **Cause:** The client had begun to read a `MinPenalty` of zero as consent to any penalty, and the commands passed zero for
  an unset flag.
- **Fix:** They pass no minimum.
- **Test:** `TestUsers`, `TestAnOperatorWhoIncludesABoundLegAlonePaysOnce`
