# 5205. Look-ups fail at a light load, with no fault

- **State:** fixed
- **Found by:** an independent check. It is the rest of [bug 4920](4920-one-address-makes-other-look-ups-fail.md).
- **How it showed:** At 1,000 requests a second, one address made about 140 look-ups and lists a second. A tenth of the look-ups and a quarter of the lists got `unavailable`, against G54.
- **Cause:** A search read a stored run of 8 KiB anew for each of its batches. At a light load a run has dozens, so searches used up their share of a core. A build that timed them showed nearly all the time in searches of over 100 promises.
- **Fix:** A search or a stream reads each run once. On three saturated cores, the old code failed 179 and 291 of the bulk clients' look-ups, and the new none in two runs, and 2 in a third with a larger share. [Lists still failed](5206-lists-of-open-promises-fail-on-a-saturated-host.md).
- **Cost:** None. The path of a request is unchanged.
- **Test:** `TestAScanReadsEachStoredRunOnce`
