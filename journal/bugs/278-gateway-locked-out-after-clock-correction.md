# 278. After its clock is set back, a gateway that had restarted eight times has its node tokens refused

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** Until its next restart, the other nodes limited the gateway like one anonymous address, and its
  users' reads failed.
- **Cause:** The fix of bug 40 kept the eight runs of a sender with the latest starting times, and refused every earlier
  one.
- **Fix:** Node tokens are gone. Nodes call each other over [mutual TLS](../calls-between-nodes.md), with certificates
  that are valid whatever the clocks say.
- **Cost:** see bug 40
- **Test:** `TestOnlyACertificateOfANodeThatHasReasonToCallLiftsTheLimits`
