# The journal

One file for each decision: the problem, the options with their numbers, and what failed.

| about | entries |
| --- | --- |
| Aims | [the main job and the number](main-job.md), [what was taken from other designs](prior-designs.md), [the baseline](runs/baseline.md), [the figures of the first version](runs/first-figures.md) |
| Promises | [the receipt](receipt-format.md), [admission](admission.md), [repeated requests](repeats.md), [the cut-off](cutoff.md), [late entries](late-entries.md), [legs before signatures](legs-first.md), [detecting lag](lag.md), [prices](prices.md), [budgets for penalties](budgets.md) |
| Replication | [the engine](replication.md), [suspect disks](suspect-disks.md), [catching up](catching-up.md), [state by its lifetime](state-by-lifetime.md), [braids](braids.md), [resent frames](resends.md), [after an outage](outage.md), [the override](override.md) |
| Speed | [batching](batching.md), [lanes](lanes.md), [the book](book.md), [the work of a chain and of the book](chain-work.md), [waiting once](wait-once.md), [the runtime](runtime.md), [which of its settings stay](runtime-settings.md), [the final figures](runs/speed-figures.md), [cold memory](cold.md), [slack](slack.md), [the disk](disk.md), [reusing files](reuse.md), [the log has the disk](log-has-the-disk.md), [the soak](soak.md), [digests for bodies](bodies.md), [separate machines and the curve](scale.md), [searching for a rate](search.md), [an idle network](idle.md) |
| Users and operators | [subscriptions and clients](subscriptions.md), [limits on clients](limits.md), [overload](overload.md), [turns on public ports](public-ports.md), [who gets the memory](memory-allowance.md), [the dashboard](dashboard.md), [wrong answers and small holes](wrong-answers.md), [the operator's guide](operating.md), [adding gateways](adding-gateways.md) |
| Checks | [the simulation](simulation.md), [stalls and restarts, measured](runs/recovery-figures.md), [power cuts and stalls](power-cuts.md), [the independent check](runs/checks.md), [the last check](runs/final.md), [the check of stalls](runs/check-of-stalls.md), [the check of wake-ups](runs/check-of-wake-ups.md), [the check of overload and the disk](runs/check-of-overload-and-disk.md), [bugs](bugs.md) |
