# 40. Node tokens travel over plain HTTP and can be reused, and certificates never expire

- **State:** partly fixed
- **Found by:** reading the journal and the documents
- **How it showed:** The documents listed it.
- **Cause:** A token was the same in every call. It is not harmless: its holder has no limit on its rate, can spend any
  user's allowance by naming that user, and can evict the real gateway's connections. Only gateways serve TLS at their
  HTTP ports, and the network has no way to renew a certificate.
- **Fix:** *Reuse* was the serious hole. Each call now has a token of its own, which signs the sender's run and a
  number, and a receiver accepts each only once. No clocks are compared, and tokens may arrive out of order. A receiver
  that restarts forgets what it has seen, so each overheard token may then buy one call. Closing that needs a handshake,
  which is TLS. The rest breaks no promise, since each is a stated limit in
  [security.md](../../docs/security.md#keys-and-certificates), and each remedy is a new feature. *Plain HTTP:* the ports
  also serve the public and Prometheus, so TLS there needs certificates from a public authority for every node, or a
  second port. *Expiry:* the key of the nodes' authority is destroyed at `init`, so that nobody can add a replica.
  Nothing could renew a certificate, and an expiry would stop the whole network on that day. *Unencrypted keys:* a node
  must start unattended, so the password of its own key would lie on the same host. But no node needs the key of the
  gateways' authority, so `keelhaul init` now encrypts it with the password of the signing keys, if there is one. A
  plain file is still read.
- **Cost:** A new format of tokens, in version 8 of the messages between nodes. Each call between nodes takes a
  signature and its check: 0.16 ms together in `BenchmarkNodeToken`, on a busy machine. Requests for promises use no
  tokens. Adding a gateway needs the password, if the network has one.
- **Test:** `TestAnOverheardNodeTokenIsWorthNothing` and `TestAPasswordProtectsTheKeyOfTheGatewaysAuthority` failed
  before the fix, and `TestNodeTokensAreValidOnceEachAndInAnyOrder` is new. Expected to fail are
  `TestAnOverheardNodeTokenIsWorthNothingAfterItsReceiverRestarts`, `TestTheCallsBetweenNodesCannotBeOverheard` and
  `TestAStolenCertificateIsNotValidForEver`.
- **Known issue:** Nodes call each other's HTTP ports in plain text, and an overheard node token buys one call after its
  receiver restarts. Certificates never expire and their keys are stored unencrypted, so keep the nodes on a private
  network.
