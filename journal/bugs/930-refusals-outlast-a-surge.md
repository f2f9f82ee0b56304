# 930. Refusals went on after a surge had ended

- **State:** open
- **Found by:** surge.json on [separate machines](../machines.md)
- **How it showed:** The network served all of 100,000 requests a second before the surge. For the 20 s after it, it
  refused 6.5% of the same load, as `overloaded` and then `nonce_too_high`. The median stayed near 50 ms. In the only
  other run, on an earlier build, the refusals ended within 2 s, as G16 promises.
- **Cause:** Unknown. That load is four fifths of those machines' ceiling, and another machine led after the surge. The
  killed leader's catching up does not explain the last 7 s.
- **Fix:** None.
- **Test:** None, because it needs separate machines.
- **Known issue:** Near its ceiling, a network once went on refusing 6% of its requests after a surge and a failover.
