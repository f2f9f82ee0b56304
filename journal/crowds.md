# Crowds of idle clients

An independent test found that 3,640 idle subscribers filled a gateway's memory, and that at 1% over the limit on
connections a market maker lost 42% of its requests. The operator saw neither.

## Subscriptions

A subscription was charged 384 KiB for a page that it seldom held. It is now charged 16 KiB, within its connection's own
96 KiB, and its results only while they are being written.

Each subscriber also woke for every settlement block, to join a shared fetch. Those with a filter now sleep in groups of
up to 8,192 (`gateway/watch.go`). A group fetches one page for all, and wakes only those with events. The alternative was
one unfiltered reader in each gateway. We did not build it: it takes 10 MB a second at 40,000 requests, however few subscribe.

## Connections

The address with most connections used to lose one, and among wallets that is the professional client. Now 128 connections
are sampled. Each scores its idle time, from 0.2 to 10 s, times its address's connections. One with a call under way is not
idle, and one with an API key counts alone and for a tenth. Strict classes, with all idle connections before any active one,
would let a few hundred addresses close every wallet's connection by sending a call each second.

The loser gives up its slot at once, refuses further calls, and is closed when its answers are written.

## Rates

Polls, events and claims each have a rate of their own. Three earlier fixes had divided one rate more cleverly (bugs
[345](bugs/345-needless-claims-stop-all-verdicts.md), [358](bugs/358-verdict-polls-get-payments-refused.md) and
[386](bugs/386-needless-claims-get-payments-refused.md)). But a payment can need a poll and a claim, so no division serves a
client near its limit. The price is that an address can cost a node four times its rate, though no more of any one kind.

With the public limits, a Go client made 450 payments a second for 15 s, each from a new account. All 6,750 got their
verdict, whether the wait began at once or 6 s later. On a machine that stalled for seconds, 3 and 8% of the payments were
still `rate_limited`, probably because they then arrived in bursts. Release 2 failed 33 and 26% of its payments or waits there.

## Measured

One quiet machine with 32 cores, and four gateways with TLS. **A process there may open only 20,000 files, so each gateway
had 13,000 wallets, and 25,000 were never run.** Each wallet had its own address and one subscription. The bench sent 10,000
requests a second, with a clean audit. This is one run.

| | |
| --- | --- |
| A gateway's memory: empty; with the wallets; at its peak | 45; 823; 970 MiB. In proportion, 25,000 would take 1.8 GiB. |
| Its processor time with no other load | 0.09 cores |
| All 52,000 connect and subscribe, 2,000 at a time | 5.4 s, and none failed |
| A third of them reconnect at once | 2.7 s, and none failed. The bench's p99 was 164, 29 and 66 ms in those seconds, and 6 to 12 ms in all others. |
| A market maker's 8,359 requests; a bridge's 34 batches of 300; 50 wallets' verdicts | all served |

With 3,700 idle subscribers, the independent test's bridge was served in full. At 1% over a limit of 13,750, its market
maker got 4,916 receipts for 4,916 requests.

Before TLS handshakes took turns, such a reconnection raised the p99 to 3.5 s. That was on a busy machine, so the two
figures do not measure the turns alone.
