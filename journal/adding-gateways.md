# Adding and removing gateways

An operator can add and remove gateways while the network runs. A second certificate authority issues certificates for
gateways only, each gateway dials the sequencers, and `network.toml` lists the gateways that were removed. This decision
still holds.

## The problem

Gateways are the part of Keelhaul that scales out, and yet none could be added. Four things stood in the way:

- The certificate authority's key was thrown away after `keelhaul init`.
- A node accepted only the names that its `network.toml` held when the node started.
- Sequencers dialled each gateway in order to answer it.
- Sequencers made a queue and a goroutine for each gateway when they started.

Reading that code also showed a leak. Within an epoch, the leader kept a session for every incarnation (that is, every
start) of every gateway.

## Who may be a gateway

| option | outcome |
| --- | --- |
| Keep the one authority's key | Rejected. Whoever stole it could pass for a sequencer or the operator. |
| Issue extra certificates at the start | Rejected. It only moves the limit. |
| Make every node read new gateways from `network.toml` | Rejected. Every sequencer would need the file first, and the gateway would be ready under some leaders and not under others. |
| A second authority, for gateways only | Chosen. The issuer determines the role, so the key that is kept can certify gateways and nothing else. |

A node accepts the second authority only for the end of a connection that dials. Otherwise that authority's key could
certify the name `sequencer-1`, and a chain would believe the certificate.

## How a gateway is answered

A gateway dials every sequencer, and each sequencer answers over that same connection. So a sequencer needs no gateway's
address, and gateways no longer have a peer port. At each heartbeat, the sequencer's core asks its host which gateways
are connected. We considered sending the core "joined" and "left" messages instead, and dropped the idea: the messages
of an old and a new connection can overtake each other, and an injected fault can drop either.

This design created a new problem. An idle gateway writes nothing, so it does not notice that a sequencer has given up
on the connection during a partition. Before, the sequencer would have dialled again. Now TCP's keep-alive probes detect
the dead connection, after one second of silence. To measure this, we ran a local network in a network namespace of its
own and switched the loopback interface off for a while. Each figure is one run.

| switched off for | the gateway is ready again after, with Go's default keep-alive of 15 s | with 1 s |
| --- | --- | --- |
| 1.7 s | 13.4 s | 0.36 s |
| 4 s | 11.0 s | 0.35 s |

No test in the suite covers this case, because the injected faults drop messages above TCP.

## What a sequencer keeps for a gateway

- The link to a gateway lives as long as the connection.
- The queue of replies and its goroutine live only while replies are waiting.
- A session is forgotten a minute after its last frame, if its gateway has disconnected or restarted. If the session
  were forgotten at once, a late copy of its old first frame could start it again. An idle gateway that is still
  connected keeps its session, because otherwise its next request would wait 200 ms to be sent again.

Sessions are keyed by the gateway's name and its incarnation, which is a random number for each start. A name is never
given out twice. A name counts as new if it is neither listed nor removed, and has no certificate in `keys/`.

## Removal

| option | outcome |
| --- | --- |
| Put revocations in the sequencers' log | Rejected. Chains, settlement and oracles check gateways' node tokens and do not read that log. A sequencer with an empty disk would not know until it had caught up, and an override could lose one. |
| Certificates that expire | Rejected. A wrong clock or a missed renewal would cut a gateway off. |
| A list of removed names in `network.toml` | Chosen. Nodes already read that file again each second, and it lies outside their data. |

The price of this choice is that a host with an old copy of the file still accepts a removed gateway. So each node's
`/status` gives the number of removed gateways that the node knows, and `keelhaul status` names any node that knows
fewer than the operator's file. A running node never forgets a removal, even if an older file is put back.

The order of the steps matters. A gateway that is revoked first cannot get answers for the requests that it holds. So
the gateway is stopped first, and drains its requests in the same way as for an upgrade. We considered an admin request
to drain, sent over the network. But that would need the peer port back, and systemd would restart the gateway
afterwards.

## Clients

`keelhaul_network` can list the gateways, and both client libraries then try those gateways after the ones that they
were given. The list is off unless the operator turns it on, because behind a proxy those addresses are unreachable or
secret. `keelhaul up` turns it on. Clients that are being served do not move to a new gateway, and `keelhaul bench`
keeps the list that it started with.

## What was checked

`TestGatewaysComeAndGoAndNothingIsRefused` runs at 60 requests a second. It adds a gateway, kills the leader, removes
another gateway, and tries the removed gateway's key against a leader that has lost its disk. It then adds a gateway
that no other node's file lists, and removes that gateway by force. One run had 1,178 receipts, no request refused or
unanswered, no promise broken, and a longest gap of 131 ms between receipts. On an idle local network, adding a gateway
took 0.07 s and removing one took 0.13 s. [One later run](scale.md#adding-and-removing-a-gateway) added and removed a
gateway at full load, on separate machines.
