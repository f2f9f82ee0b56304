# 1422. After `init --https`, `collateral deposit` and `remove-chain` failed

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** They reported a certificate of an unknown authority.
- **Cause:** Only `status` read `gateways.crt`.
- **Fix:** So do these two, `collateral payout` and `finish-upgrade`.
- **Cost:** None.
- **Test:** `TestTheOperatorsCommandsTrustTheGatewaysCertificates`
