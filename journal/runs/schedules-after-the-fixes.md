# The fault schedules after the fixes

The four [schedules](../../e2e/check/schedules/README.md) ran once each at commit a6d6806, at full load, on one 32-core
virtual machine. Its host took 10 to 16 of those cores away, so the run does not meet the schedules' assumption of a
machine that does nothing else. **Two of the 27 rules failed.** The schedules were not played again.

| schedule | promises | broken, and paid | stolen cores | p99 before the faults (15 ms allowed) | service after the outage (3 s allowed) |
| --- | --- | --- | --- | --- | --- |
| `single` | 4,789,078 | 0 | 15.5 | **99 ms** | |
| `combined` | 5,698,836 | 4,095 | 11.0 | **125 ms** | |
| `outages` | 4,572,959 | 56 | 10.3 | **149 ms** | **5.8 s** |
| `restarts` | 5,168,121 | 748 | 13.9 | **341 ms** | **5.7 s** |

- Neither the audit nor the checker found a violation: nothing was lost, promised twice or left unpaid, and each replay
  agreed with the oracles.
- In `single` the longest gap was 176 ms, and the slowest sequencer caught up in 5.3 s.
- The latency is [bug 48](../bugs/048-p99-over-15-ms.md), and the slow return is
  [bug 30](../bugs/030-limits-on-restarts.md). How much of either is due to the stolen cores is not known.
- The promises of `combined` broke on the chain that lagged. Most of those of `restarts` broke when a second leader was
  killed 1.7 s after the first, which left a gap of 4.2 s. The rest, and those of `outages`, broke around the loss of a
  majority. The rules excuse these, and they were not traced one by one.
- `single` also refused 63,422 requests as `overloaded`, and `outages` and `restarts` about 150,000 each.
