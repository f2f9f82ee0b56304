# Certificates that can be issued, renewed and revoked

**Problem.** `keelhaul init` discarded the key of the nodes' authority, so only gateways, with an authority of their own,
could be added ([adding-gateways.md](adding-gateways.md)). No certificate could be renewed, so none could expire (bug
[40](bugs/040-node-tokens-can-be-reused.md)). New sequencers, members, chains and standbys all need one.

**Decision.** One authority signs for every role, and its key stays with the operator's. That directory could already move
the collateral and holds every node's key, so the key adds little to what its thief gets.

- A certificate states its role, so a node is accepted before the file that lists it has arrived. It gives no vote.
- Nodes read `network.toml`, `ca.crt` and their own certificate once a second. One check, on every open connection,
  replaces the two that closed a removed gateway's.
- A revocation is a name, or a name and a generation below which its certificates are void. A list of serial numbers would
  need the old certificate at hand, which a restored directory may lack. The generation is the time of issue for the same
  reason.
- At first a revocation simply reset the links. All went at once, and the simulation showed `chain_lagging`. A link now
  dials its successor before it gives up a connection.
- Replicas pass on only the revocations of gateways. Otherwise one stolen replica's key could shut out all other nodes.
- Certificates last five years, and have always been valid, so only a clock that is years ahead disconnects a node.

**Old networks** get a third authority in `ca.crt`, at the first addition or with `keelhaul key authority`. Release 1
insists on exactly two, so both wait for `finish-upgrade`. We considered widening the gateways' authority instead, which
needs no new file. That would silently give a key that operators were told is harmless the power to pose as a sequencer.

**Left as it is.** A node's own key is unencrypted, because a node must start unattended.
