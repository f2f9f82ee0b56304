# 2031. A gateway denies a filter while another restores thousands of old ones

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** After a restart of a lone node, a second gateway said "filter not found" of 16 of 20 live filters.
- **Cause:** The fix of bug 1835 sent the first gateway's filters one by one, in any order, and the second waited only 2.5 s.
- **Fix:** They go in batches, beginning with those that were used last.
- **Cost:** Each is sent twice, so that the node's table ends up in the order of use too.
- **Test:** `TestTheFiltersInUseAreListedFirst`
