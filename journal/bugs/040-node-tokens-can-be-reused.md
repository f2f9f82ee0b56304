# 40. Node tokens travel over plain HTTP and can be reused, and certificates never expire

- **State:** partly fixed
- **Found by:** reading the journal and the documents
- **How it showed:** The documents listed it.
- **Cause:** Nodes called each other's HTTP ports in plain text, with a signed token that lifted their limits. The network
  has no way to renew a certificate.
- **Fix:** Nodes call each other over [mutual TLS](../calls-between-nodes.md), and the tokens are gone. `keelhaul init`
  encrypts the key of the gateways' authority, if it has a password. *Expiry* stays: the key of the nodes' authority is
  destroyed at `init`, so nothing could renew a certificate, and an expiry would stop the whole network on that day. So do
  *unencrypted keys*: a node must start unattended, so the password of its own key would lie on the same host.
- **Cost:** A new connection between nodes takes about 2 ms more. A gateway does not ask an oracle that lacks its
  certificate.
- **Test:** `TestTheCallsBetweenNodesCannotBeOverheard`, `TestACallReachesOnlyTheNodeThatItNames`,
  `TestOnlyACertificateOfANodeThatHasReasonToCallLiftsTheLimits` and `TestAPasswordProtectsTheKeyOfTheGatewaysAuthority`.
  `TestAStolenCertificateIsNotValidForEver` is expected to fail.
- **Known issue:** Nodes' certificates never expire, their keys are stored unencrypted, and only a gateway's can be revoked.
