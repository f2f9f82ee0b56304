# Clients leave a silent gateway when another answers a probe

## The problem

A gateway that falls silent closes no connection, so its clients waited for their whole timeout of 2 s, ten times as
long as the sequencers' failover. They then stayed with the next gateway for good, so a zone that came back got no load.

## Options

| option | why not |
| --- | --- |
| A timeout of 400 ms. | A request may rightly wait for seconds, for a block or an election. All clients would change gateways in every failover, and a distant one would never get an answer. |
| Send a copy to a second gateway after 200 ms. | It doubles the load just when the leader is slow, and makes every refusal doubtful. |
| Probe the gateway, with a fixed timeout. | No timeout suits both a data centre and a phone. |
| **Probe it, and leave only if another gateway answers and it does not.** | Chosen. |

Only the last was built. The comparison needs no estimate of the link: the suspect gets 150 ms more than twice the time
that the other took. A slow link of the client's own delays both, and an outage of the sequencers delays neither. All
calls of a client share one check. A probe cost 20 units of the rate limit, as `/metrics` does, and now costs one.

A client goes back once its first gateway says that a chain gets promises. The first version asked only for an answer,
which a gateway without a leader also gives. The pause is random, so that a crowd returns over 2 s, and doubles if the
gateway fails again.

The load generator follows the same rule, through the same code.
