# 173. With the oracles 4 ms away, 2,000 idle subscribers delay everyone's events by 4 to 20 s

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** 2,000 subscriptions whose filters never matched delayed another subscriber's events by a median of
  3.8 and 13.5 s, against the 1 s of docs/api.md.
- **Cause:** The gateway fetched a page for each subscriber after each block, two at a time. Polls of
  `keelhaul_getEvents` waited in the same queue.
- **Fix:** Subscribers and polls at the same place in the record share one fetch. It names up to 1,024 beneficiaries, in
  a new third parameter of the oracles' `keelhaul_getEvents`, and the gateway divides the page among them.
- **Cost:** A gateway now decodes and encodes the pages of `keelhaul_getEvents`. A filtered page may end sooner, because
  other readers' events fill it.
- **Test:** `TestReadersWithFiltersShareAFetchAndEachGetsItsOwnEvents`, which fails without the fix. The tester's script
  now passes, with a median of 0.6 s.
