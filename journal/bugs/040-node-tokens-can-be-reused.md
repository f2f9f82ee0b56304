# 40. Node tokens travel over plain HTTP and can be reused, and certificates never expire

- **State:** open
- **Found by:** reading the journal and the documents
- **How it showed:** The documents listed it.
- **Cause:** Only gateways serve TLS at their HTTP ports, and a token is the same in every call. The network has no way
  to renew a certificate.
- **Fix:** Not attempted, because the remedies are new features: TLS at every node's HTTP port, and renewal of
  certificates. A token that expires would not stop someone who keeps listening, and would let a wrong clock cut off a
  node. A token authorizes nothing: it only lifts the limit on the rate of public calls. Since bug 126 its holder's
  connections are bounded too, and its calls take turns like anyone's.
- **Cost:** none
- **Test:** `TestAnOverheardNodeTokenIsWorthNothing` is expected to fail. It shows only the reuse of a token.
- **Known issue:** Whoever can read the traffic between nodes can copy a node token, and call that node without a limit
  on its rate. Certificates never expire and their keys are stored unencrypted, so keep the nodes on a private network.
