# 375. A gateway with an old `network.toml` answers reads of one chain with another chain's data

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** Ferrow was moved, and Almsgate then took its address. At a gateway that lacked the new file, a
  final payment on Ferrow had a null receipt, and its payee's balance lacked it.
- **Cause:** Peer connections check the name and the genesis, but nothing in a call over HTTP said which node it was
  for.
- **Fix:** A gateway's calls to chains, oracles and members, an oracle's calls to members and its stream of the record,
  and the calls of `keelhaul collateral` name the node and the hash of the genesis, in the query parameter `node`. Any
  other node answers HTTP 421, which counts as no answer.
- **Cost:** A proxy between nodes must pass the query on, and must not give one node's calls to another.
- **Test:** `TestANodeAtAnotherNodesOldAddressDoesNotAnswerForIt`, which fails without the fix. The tester's script now
  passes.
