# 39. A removed gateway keeps its HTTP connections, and a node with an old `network.toml` accepts it again

- **State:** partly fixed
- **Found by:** reading the journal and the documents
- **Kind:** attack
- **In short:** A node with an old `network.toml` can accept a revoked certificate.
- **Known issue:** A node with an old `network.toml` can accept a revoked certificate (G32).
- **How it showed:** The documents listed both, against G32.
- **Cause:** A node token was checked only at each call, and the connection that it had moved into the nodes' allowance
  stayed there. A node knew of a removal only from its own file.
- **Fix:** A connection that has shown a gateway's token is closed within a second of the node learning of the removal.
  Sequencers and members send the removed gateways in the hello of each connection, so a node that starts with an old
  file learns them as soon as one of those dials it. When a replica learns of a removal later, it sends another hello to
  each node that it is connected to. A member also names them in each answer to an oracle that follows the record. So
  one replica with the new file is enough: every node that is connected to it, directly or through other replicas, knows
  within seconds. Chains and gateways are not believed.
  - *Other certificates.* Any other revocation, also of the operator's certificate, counts once most members or most
    sequencers tell of it (`TestANodeWithAnOldFileLearnsAnyRevocationFromMostMembers`). A replaced authority, and a gateway's
    own view, still need the new files.
  - *What is left costs availability to close, and was not tried.* Take a node that no such replica reaches. Its file, its disk and every message that
    it gets are the same as in a network where nothing was removed, and there it must accept the gateway. To tell the
    two apart it would have to hear from the operator's directory, or from all replicas, before it accepts any gateway.
    One dead machine would then be an outage, against G18 and G28.
  - *It is no serious hole.* A sequencer serves only with a majority, whose members dial it, so the removed gateway gets
    promises only if none of them knows either, and since bug 37 it cannot take collateral. Elsewhere it gains only
    freedom from the limit on its rate, for public data. Its [certificate](../certificates.md) now expires too.
- **Cost:** The hello has a new field, and the record stream a new HTTP header. A goroutine for each HTTP connection of
  another node, and for each link of a replica.
- **Test:** `TestARemovedGatewayLosesItsHTTPConnections`,
  `TestANodeWithAnOldFileLearnsOfARemovalFromAReplicaButNotFromAChain`, `TestARemovalReachesANodeThatIsAlreadyConnected`
  and `TestAnOracleWithAnOldFileLearnsOfARemovalFromItsMember`, which fail without the fix.
  `TestANodeWithAnOldFileAndNoPeerRefusesARemovedGateway` is expected to fail.
- **What remains:** A node with an old `network.toml` accepts a removed gateway for as long as it hears from no sequencer
  or settlement member that knows of the removal.
