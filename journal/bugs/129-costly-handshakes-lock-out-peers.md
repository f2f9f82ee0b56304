# 129. A stranger's 40 TLS handshakes a second keep a restarted follower or gateway out for 17 s or more

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** A stranger presented 101 self-made certificates at the leader's peer port, from 60 addresses. A
  restarted follower was ready after 17 s, or not within 25 s.
- **Cause:** Package tls tried up to 100 signatures of issuers that the stranger supplied, in one turn of the port's
  only permit. A stranger could also choose a slow curve, or have 256 KiB of certificates parsed.
- **Fix:** A peer sends exactly one certificate, which is checked against the two authorities alone, before any
  signature by the peer's own key. Only X25519 is offered, and at most 8 KiB are read before a handshake is complete.
- **Cost:** One more signature check when a node dials.
- **Test:** `TestAHandshakeCannotBeMadeCostly`, which fails without the fix. The tester's script now passes, with both
  nodes ready after 0.2 s.
