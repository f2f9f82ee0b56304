# 1839. A bundle's leg was called `missed` while a request for it waited

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** A look-up by the bundle's other leg said `missed` for 5 s, and the leg then landed.
- **Cause:** The fix of 1724 asked the book only about the transaction that was sought.
- **Fix:** It is asked about each leg that has missed, which is `open` while a request for that transaction waits.
- **Cost:** One more query to the leader for each such leg.
- **Test:** `TestABundlesOtherLegIsNotCalledMissedWhileARequestForItWaits`
