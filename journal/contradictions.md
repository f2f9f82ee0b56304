# Contradictions among the documents

An independent reader listed what the documents promise, and found fifteen places where two of them disagreed. We
settled eleven in favor of the stronger promise. Where the code does not keep that promise yet, the promise stands, and
the shortfall is a [bug](bugs/README.md). In four, the code keeps only the weaker one or neither, and the documents now
say so: the p99's window, the source of the signers, `send`'s flags and `data.reason`.

| one document said | another said | now |
| --- | --- | --- |
| An answer comes within 5 s (G16). | It can be later. | The 5 s hold, and count the wait for recovery. |
| A failover takes 3 s even if a follower is behind (G17). | It can take longer. | The 3 s stand. The rest is bug 15. |
| The gaps are 500 ms (G18) and 3 s (G22). | Longer ones were measured, and the schedules allowed 16 s. | The schedules for one machine enforce both. The misses are bugs 30 and 108. |
| A disk stall breaks nothing. | It can if the leader is stopped or out of reach. | G19 has no such limit. What remains is bugs 18, 19 and 225. |
| The p99 is taken over a whole run (G41). | It is taken over every 10 s. | The first is the guarantee, and the second a stricter target. Both are missed (48). |
| The suggested fee is admitted under attack (G15). | Up to 23% of wallets were refused. | G15 stands. The rest is bug 42. |
| A rolling restart refuses nothing (G30). | A stopped gateway's clients must resend, and no test restarts a chain. | A gateway answers all that it has forwarded before it stops, and a test restarts a chain. |
| A removed gateway is not accepted again (G32). | A node with an old `network.toml` accepts it. | Nodes tell each other of removals. The rest is bug 39. |
| Memory does not grow with time (G42). | The account tables have no bound. | They have one, `tuning.max_accounts`. |
| `/readyz` answers 200 only when all is well. | A corrupt node may stay ready. | It does not. |
| Take the signers from an oracle. | Both clients take them from a gateway. | They still do. [Security](../docs/security.md) says so, and tells a bridge to check again. |
| Clients may reach members and oracles. | Keep those ports private. | Clients reach them through a TLS proxy, and the traffic between nodes stays private. |
| `send` takes `--wait` and `--json`. | It refuses the two together. | It takes either, and the documents show the pipe for both. |
| Every error has a `data.reason`. | The timeout of `eth_sendRawTransactionSync` has a hash. | [The API](../docs/api.md) names the exceptions. |
| The runbook works (G45). | Its systemd and Docker steps have never run. | They still have not (47). |
