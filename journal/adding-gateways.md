# Adding and removing gateways

## The problem

Gateways are the part that scales out, and none could be added. Four things stood in the way. The authority's key was thrown away
after `keelhaul init`. A node accepted only the names that its `network.toml` had at its start. Sequencers dialled each gateway to
answer it. And they made a queue and a goroutine for each gateway at their start.

Reading that code also showed a leak: within an epoch, the leader kept a session for every start of every gateway.

## Who may be a gateway

| option | outcome |
| --- | --- |
| Keep the one authority's key | Rejected. Whoever stole it could pass for a sequencer or the operator. |
| Issue spare certificates at the start | Rejected. It only moves the limit. |
| Make every node read new gateways from `network.toml` | Rejected. Every sequencer would need the file first, and the gateway would be ready under some leaders and not under others. |
| A second authority, for gateways only | Chosen. The issuer gives the role, so the key that is kept can make gateways and nothing else. |

The second authority counts only for the end that dials. Otherwise its key could certify the name `sequencer-1`, and a chain would
believe it.

## How a gateway is answered

A gateway dials every sequencer, and each answers over that connection. So a sequencer needs no gateway's address, and gateways have
lost their peer port. The sequencer's core asks its host who is connected at each heartbeat. Messages for "joined" and "left" were
considered, and dropped: those of an old and a new connection can overtake each other, and a fault can drop either.

This made a new problem. An idle gateway writes nothing, so it does not notice that a sequencer has given up on the connection during
a partition. It used to be the sequencer that dialled again. TCP's keep-alive probes, after one second of silence, now find that out.
With the loopback interface of a local network switched off for a while, in a network namespace of its own (one run each):

| switched off for | the gateway is ready again after, with Go's default keep-alive of 15 s | with 1 s |
| --- | --- | --- |
| 1.7 s | 13.4 s | 0.36 s |
| 4 s | 11.0 s | 0.35 s |

No test in the suite covers this, because the injected faults drop messages above TCP.

## What a sequencer keeps for a gateway

- The link lives as long as the connection.
- The queue of replies and its goroutine live only while replies wait.
- A session is forgotten a minute after its last frame, if its gateway has gone or restarted. To forget it at once would let a late
  copy of an old first frame start that session again. An idle gateway that is connected keeps its session, or its next request would
  wait 200 ms to be sent again.

Sessions are keyed by the name and a random number for each start, and a name is never given out twice. A new name is one that is
neither listed nor removed, and has no certificate in `keys/`.

## Removal

| option | outcome |
| --- | --- |
| Put revocations in the sequencers' log | Rejected. Chains, settlement and oracles check gateways' passes and do not read that log. A sequencer with an empty disk would not know until it had caught up, and an override could lose one. |
| Certificates that expire | Rejected. A wrong clock or a missed renewal would cut a gateway off. |
| A list of removed names in `network.toml` | Chosen. Nodes already read that file again each second, and it lies outside their data. |

The price is that a host with an old file still accepts the gateway. So each node's `/status` counts its removed gateways, and
`keelhaul status` names a node that has fewer than the operator. A running node never forgets a removal, even if an older file comes back.

The order matters. A gateway that is revoked first cannot get answers for what it holds. So it is stopped first, with the drain that an
upgrade already uses. An order to drain, sent over the network, was considered: it needs the peer port back, and systemd would restart
the gateway afterwards.

## Clients

`keelhaul_network` can list the gateways, and both clients then try those after their own. It is off unless the operator turns it on,
since behind a proxy those addresses are unreachable or secret. `keelhaul up` turns it on. Clients that are being served do not move to
a new gateway, and `keelhaul bench` keeps the list that it started with.

## What was checked

`TestGatewaysComeAndGoAndNothingIsRefused` runs at 60 requests a second. It adds a gateway, kills the leader, removes another gateway, and
tries the removed one's key against a leader that has lost its disk. It then adds a gateway that no other node's file lists, and removes
it by force. One run had 1,178 receipts, none refused, unanswered or broken, and a longest gap of 131 ms. On an idle local network, adding took 0.07 s and
removing 0.13 s. [One later run](scale.md#adding-and-removing-a-gateway) added and removed a gateway at full load, on separate machines.
