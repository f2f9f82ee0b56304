# A slow follower on separate machines

An independent check of the fixes of bugs 3340, 4860, 4511 and 4702, on the build `7cb442ea`.

## The questions

One machine cannot carry a surge beside a full CI, and has no link that fills. So only separate machines can answer these:

1. Beyond the ceiling, with a follower that is short of cores or on a slow link, does the leader's death leave a gap of under 3 s?
2. What does such a follower now cost at 40,000 and at 100,000 requests a second?
3. What happens if its pace is near the floor of 32 MiB/s, or if it restarts in a surge?
4. Do the new defaults for listening addresses and `fault_key` work there?
