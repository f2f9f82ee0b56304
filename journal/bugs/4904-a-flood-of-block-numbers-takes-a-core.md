# 4904. A flood of `eth_blockNumber` takes a core of its gateway

- **State:** fixed
- **Found by:** an independent check of the fix of bug 277, which has caused it.
- **How it showed:** One address that flooded a gateway with such calls cost it about a core, where release 6's refusals took a third of one.
- **Cause:** Beyond the rate, the calls shared their reads of the chain, but each still had a goroutine, a turn, timers and 64 KiB of its client's memory.
- **Fix:** The calls of one connection share a run, at most one in 10 ms, which begins after they have come. So a call costs about what its
  refusal did. These are a real gateway's cores, and its answers a second, for 50 connections of one address with the default rates. Each is one run of 3 s.

  | flood | before | after | refusals of `eth_accounts` |
  | --- | --- | --- | --- |
  | HTTP, batches of 100 | 1.62, all reset | 0.21 for 47,000 | 0.17 for 47,000 |
  | WebSocket, batches of 100 | 0.77 for 30,000 | 0.18 for 47,000 | 0.13 for 49,000 |
  | WebSocket, single calls | 1.16 for 27,000 | 0.79 for 48,000 | 0.76 for 48,000 |
  | HTTP, single calls | 0.43 for 4,100 | 0.43 for 4,200 | 1.00 for 25,000 |

- **Not chosen:** A pace for each address. Calls that wait fill the address's connections, and a wallet there then gets a reset for a payment
  that is made, as an earlier attempt at bug 277 showed. So a flood of single calls still costs what any other refused flood does.
- **Cost:** Beyond its rate, a call that follows another on its connection waits up to 10 ms more.
- **Test:** `TestAFloodOfCompanionsSharesRunsThatBeginAfterItsCalls`, which fails without the fix.
