# 4037. During an upgrade, a payment that is made ends in `malformed`

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** An upgraded gateway promised a request with `result: true`, and its answer was lost. The next gateway did not
  know that option. Both clients reported `malformed`, and the recipient had the ether.
- **Cause:** `malformed` was taken as true of every copy, but releases accept different fields.
- **Fix:** A refusal of an unknown field or of a further parameter is now one node's objection, as that of an API key is. The
  client asks the other gateways, and after a lost attempt the outcome stays unknown. Nodes that are already released say this
  only in words, so the clients go by those.
- **The check:** The script that showed it mixes release 5's nodes with this release's, which no longer talk. A copy runs these
  clients against the nodes of releases 5 and 6.
- **Cost:** None.
- **Test:** `TestALostAnswerStaysUnknownUntilARefusalRulesOutEveryCopy`, and `sdk/test/unknown.test.ts`, with the cases of
  `promise/testdata/unknown-outcomes.json`. `TestACallPassesAGatewayOfAnOlderRelease`.
