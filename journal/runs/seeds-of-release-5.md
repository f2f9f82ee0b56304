# Fresh seeds of whole nodes for release 5

Each run was `go test ./internal/testing/sim/whole -run TestSeeds -fresh -seeds N`. Expected failures of open bugs are not
counted. Of 1,603 earlier seeds, 11 had failed: two by bug 1942, and the others by bug 1941 and three mistakes of the judges.

| Commit | Seeds | Failures |
|---|---|---|
| a314035a | 60 | 0 |
| b18da09b | 60 | 0 |
| 42413a5d | 120 | 0 |
| 33e3b3d6 | 120 | 0 |
| 9d283bf7 | 120 | 1 (bug 1943) |
| with the fixes of 1942 and 1943 | 96 | 0 |
| 9b5da1c6 | 90 | 0 |

That is far from the 5,000 in a row that issue 55 asks for.

Nine more runs of 250 seeds followed, from 618998fa to ed3fedf4. One seed failed (bug 2169). Its cause was found from its timings, and
shown in a unit test. The last 1,000 passed, and 500 of those had the fix.
