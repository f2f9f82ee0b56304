# Calls between nodes

## The problem

Gateways relayed reads, and oracles fetched the record, over plain HTTP. Whoever could change that traffic could give a
gateway other signers, or an oracle another record. A signed *node token* in each call only lifted the rate limits. Making
it hard to replay took about 200 lines, which had a bug of their own (bugs 40 and 278).

## The options

Every node has had a certificate since `init`, oracles too. But an oracle has no peer port, the key of the authority is
gone, and an outsider's oracle has no certificate at all.

| option | verdict |
| --- | --- |
| HTTP inside the peer port. | Oracles would need a new port, in every `network.toml` and firewall. |
| TLS alone on the HTTP port. | Prometheus, the commands and outsiders would all need our authority's certificate. |
| One HTTP/2 connection for all calls. | A full node closes the connection that holds most memory, which would then be every user's. |
| **Both on the HTTP port, told apart by the first byte.** | Chosen, and the only one built. No configuration changes. |

A node that has a certificate never falls back to plain HTTP, since whoever can change the traffic could force that. So a
gateway does not ask an oracle that lacks its certificate, and reports it as unreachable.

## What it costs

These are the ranges of three runs on loopback, on four cores of a busy machine, from `BenchmarkCall`:

| one call | on an open connection | on a new connection |
| --- | --- | --- |
| plain | 98 to 164 µs | 0.48 to 0.55 ms |
| the token, on top of that | 83 to 99 µs | the same |
| mutual TLS | 190 to 222 µs | 2.4 to 2.9 ms |

So a call costs about what it did, and a connection far more. Three things follow from that:

- A client that abandons its calls makes the gateway dial again. So a handshake runs in that client's turns.
  It also outlasts its call, or abandoned ones pile up at a busy node ([bug 2300](bugs/README.md)).
- A new connection counts against its address until its handshake ends, and an address gets 100. So at most 32 handshakes
  with one node are under way.
- An idle connection is kept for 90 s, not 30.

The receiver gives up a connection's turn when net/http reads one byte to watch for a hangup. Beneath TLS that read looks
like any other, and its turn would never be given back. So an authenticated connection parses its headers outside the
turns, and only its handlers take them.
