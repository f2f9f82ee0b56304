# 39. A removed gateway keeps its HTTP connections, and a node with an old `network.toml` accepts it again

- **State:** partly fixed
- **Found by:** reading the journal and the documents
- **How it showed:** The documents listed both, against G32.
- **Cause:** A node token was checked only at each call, and the connection that it had moved into the nodes' allowance
  stayed there. A node knew of a removal only from its own file.
- **Fix:** A connection that has shown a gateway's token is closed within a second of the node learning of the removal.
  Sequencers and members send the removed gateways in the hello of each connection, so a node that starts with an old
  file learns them as soon as one of those dials it, and closes whatever the gateway has opened meanwhile. Chains and
  gateways are not believed. A node that nobody tells cannot know: its file and its disk are the same as before the
  removal. It could only refuse all gateways until every replica has spoken, which one dead replica would turn into an
  outage. What is left is no serious hole. A sequencer serves only with a majority, whose members dial it, so the
  removed gateway gets promises only if none of them knows either, and since bug 37 it cannot take collateral. At an
  oracle it gains only freedom from the limit on its rate, for public data. Telling oracles would need the list in the
  record, which is a new kind of action.
- **Cost:** The hello has a new field. A goroutine for each HTTP connection of another node.
- **Test:** `TestARemovedGatewayLosesItsHTTPConnections` and
  `TestANodeWithAnOldFileLearnsOfARemovalFromAReplicaButNotFromAChain`, which fail without the fix.
  `TestANodeWithAnOldFileAndNoPeerRefusesARemovedGateway` is expected to fail.
- **Known issue:** A node with an old `network.toml` accepts a removed gateway until a sequencer or a settlement member
  that knows of the removal opens a new connection to it. Nobody dials an oracle, so an oracle needs the new file.
