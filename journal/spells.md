# Slow spells, and a trace that names their causes

**Decided:** every node and the load generator log a `slow second` with its cause. Package `pauses` has the trace.

## The problem

At 40,000 requests a second, p99 was 24 ms for some 10 s, and receipts paused for 200 to 500 ms with no fault (bugs 48, 2581 and 4110).
Such a spell does not show on demand, and the stages' histograms cover a whole run and only the path's own code.
