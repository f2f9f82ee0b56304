# 1591. Busy addresses keep newcomers out of a full gateway

- **State:** partly fixed
- **Found by:** reading the journal and the documents
- **Kind:** attack
- **Known issue:** Hundreds of addresses that keep their connections busy can get newcomers turned away (G57).
- **How it showed:** About 360 addresses that kept every connection busy kept most new ones out.
- **Cause:** A busy connection makes room only if it can be kept for its answers
  ([1071](1071-too-many-closing-connections-lose-answers.md)). The busy addresses used up that room by replacing their
  own connections.
- **Fix:** As much room again is kept for newcomers whose address has at most eight connections. That lets in 225 a
  second at the default limits. Further addresses can use that up too, and behind a proxy all clients are one address.
- **Cost:** A sixteenth more connections may be closing.
- **Test:** `TestBusyAddressesKeepNoNewcomerOut`, which fails without the fix.
  `TestManyAddressesWithOneBusyConnectionKeepNoNewcomerOut` is expected
  to fail.
