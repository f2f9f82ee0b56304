# 37. A compromised gateway can name false senders, and collect the penalties

- **State:** open
- **Found by:** reading the journal and the documents
- **How it showed:** The documents listed it. The chain drops a leg whose sender is false, and the escrow pays.
- **Cause:** Only gateways check a transaction's signature before the promise is made.
- **Fix:** Not attempted. The leader could recover every sender again before it proposes, as a new stage of its
  pipeline. That is the most expensive step of a request, and it would move from gateways, which can be added, to the
  one leader. No user's promise is broken: a gateway is the operator's own node,
  [security.md](../../docs/security.md#not-defended) names this limit, the loss is bounded by each chain's budget (G14),
  and the gateway can be removed.
- **Cost:** none
- **Test:** `TestAGatewayCannotNameAFalseSender` is expected to fail.
- **Known issue:** Whoever controls a gateway can buy promises that are sure to break, and collect their penalties from
  the operator, up to each chain's budget.
