# 1605. The model of overload passed a wait of 350 ms in silence

- **State:** fixed
- **Found by:** an independent review of the tests
- **How it showed:** At each renewal of a cut, a light client could wait 350 ms, against 100 ms in the rest of a flood.
- **Cause:** The bound was that of the system's behaviour, which is bug 26.
- **Fix:** The test demands 100 ms, as an expected failure of that bug, and still fails beyond 350 ms. The model remains
  outside the race detector.
- **Test:** `TestAFloodIsHeldThroughTheRenewalOfACut`
