# 40. Node tokens travel over plain HTTP and can be reused, and certificates never expire

- **State:** fixed
- **Found by:** reading the journal and the documents
- **How it showed:** The documents listed it.
- **Cause:** Nodes called each other's HTTP ports in plain text, with a signed token that lifted their limits. The network
  has no way to renew a certificate.
- **Fix:** Nodes call each other over [mutual TLS](../calls-between-nodes.md), and the tokens are gone. `keelhaul init`
  encrypts the authority's key, if it has a password. Certificates expire after five years, and any of them can be
  [renewed and revoked](../certificates.md) with no restart. A node's own key stays unencrypted, by design: a node must
  start unattended, so the password would lie on the same host.
- **Cost:** A new connection between nodes takes about 2 ms more. A gateway does not ask an oracle that lacks its
  certificate.
- **Test:** `TestTheCallsBetweenNodesCannotBeOverheard`, `TestACallReachesOnlyTheNodeThatItNames`,
  `TestOnlyACertificateOfANodeThatHasReasonToCallLiftsTheLimits` and `TestAPasswordProtectsTheKeyOfTheAuthority`.
  For certificates, `TestAStolenCertificateIsNotValidForEver`, `TestARenewedCertificateReplacesTheEarlierOneOnceThatIsRevoked`
  and `TestANetworkOfRelease1GetsANewAuthorityWhileItRuns`.
