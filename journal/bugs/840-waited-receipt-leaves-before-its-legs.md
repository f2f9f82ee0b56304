# 840. The receipt of a request that has waited can leave before its legs

- **State:** fixed
- **Found by:** an independent review
- **How it showed:** In a test, one entry ended the waits of requests from two gateways. The second gateway's receipt left
  although the chain had no leg. The death of all sequencers could then have broken it, against G22.
- **Cause:** To save a walk over all chains, a reply awaited only those that had got legs since the reply before it. But
  the book places all resumed requests first, and the leader then makes a reply for each gateway. No release had this.
- **Fix:** A reply that ends waits awaits every chain.
- **Cost:** none
- **Test:** `TestEveryReplyToRequestsThatHaveWaitedAwaitsTheirLegs`, which fails without the fix.
