# 138. `admin replace` moves a TLS gateway without a certificate for its new host

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** Clients got "certificate is valid for" the old host, and `status` called the gateway down for ever.
- **Cause:** `replace` only rewrote the address.
- **Fix:** It issues a certificate for the new host, with the gateway's existing key. It never replaces a certificate
  from an authority, and refuses a host that such a certificate does not name. `up --port` likewise refuses a
  configuration whose hosts or TLS it would drop.
- **Cost:** Clients need the new gateways.crt.
- **Test:** `TestAGatewayThatMovesGetsACertificateForItsNewHost`, which fails without the fix. The tester's script now
  passes.
