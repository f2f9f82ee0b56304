# 46. Tests were relaxed after they had failed

- **State:** fixed
- **Found by:** reading the journal and the documents
- **How it showed:** `TestOnlyAFullCopyBringsServiceBack` and the full-disk test accepted a payment in place of a kept
  promise. The simulation had lost its guard on imported legs. `FuzzFrames` had once failed.
- **Cause:** The leader signed before the chains had the legs, and a successor could not place an inherited entry anew
  (bugs 17 and 19).
- **Fix:** Both tests demand again that the promise is honored, and the guard is back as "lost legs imported".
  `FuzzFrames` saved no input when it failed, which fits a known race in Go's fuzzer at its deadline; that was not
  looked into again.
- **Cost:** none
- **Test:** The two tests, and `TestSeeds`.
