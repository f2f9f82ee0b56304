# 4770. Over plain HTTP, anyone on the way can forge a receipt that the clients accept

- **State:** fixed
- **Found by:** an independent review
- **How it showed:** By reading. Both clients and the commands took any `http://` URL, and any such gateway that the first one listed.
- **Cause:** A client takes the signers and the domain from its gateway, and nothing authenticated that.
- **Fix:** `Dial`, `keelhaulActions` and `--url` refuse plain HTTP unless the host is a loopback or private address, or a name that the Internet's
  DNS cannot have. `?insecure` in the URL accepts it. A listed gateway is held to the same rule. Commands take the configuration's own URLs as they are.
- **Weighed:** Pinning the genesis would not do, since keys are replaced by transactions in the record, which a client does not follow. Claims and
  other reads of the record are never refused, since that could cost a penalty.
- **Cost:** A program that uses a public `http://` gateway must change its URL. A private network is trusted.
- **Test:** `TestPlainHTTPBeyondAPrivateNetworkNeedsConsent`, `TestNoListedGatewayIsLessSecureThanTheGivenOne` and `sdk/test/plain-http.test.ts`.
