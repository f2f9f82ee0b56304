# 446. A wallet's resend of a promised bundle leg gets `chain_lagging`

- **State:** fixed
- **Found by:** an independent tester, as a lead
- **How it showed:** A bundle was promised, and its chain was killed or paused by the operator. Each
  `eth_sendRawTransaction` of one of its legs then got `chain_lagging`, which a wallet takes for a failed payment.
- **Cause:** The leader does not find a bundle by the hash of a leg, and refuses a request for a lagging chain before it
  looks at promised nonces. The gateway asked the chain about the transaction only after `nonce_too_low`.
- **Fix:** After `chain_lagging`, the gateway reads the sender's next nonce at the leader. If the transaction's nonce is
  promised, the gateway asks the chain, as for a spent nonce. The answer is "already known" if the chain holds the
  transaction, and `outcome_unknown` if the chain does not answer. If the leader refuses the read, the refusal stands.
- **Cost:** Each `chain_lagging` at `/chain/NAME` takes one more request to the leader. Another transaction with a
  promised nonce gets `outcome_unknown` too while the chain is down, after up to 5 s if it is silent.
- **Test:** `TestABundlesLegIsNotRefusedForItsChainsLag`, which fails without the fix.
