# Seven trials to end waits, none of them kept

**Decided:** the waits stay in release 5. Each trial is a small prototype. None shows that its bug has no fix.

| Bug | What was built | What was run | Why it was dropped |
| --- | --- | --- | --- |
| 1576 | A node that hears no sequencer [pulls legs from its twin](twin-relay.patch). | A split of twice the longest wait for a seal, in the simulation of whole nodes. With the twins linked, promises broke in 5 of 5 seeds without it, and in none with it. With that link cut too, they broke in 8 of 8 either way. | It works, and is unfinished. It copies every leg, forgets them at a restart, and answers without a bound. Release 4 does not allow the messages between twins. |
| 1602 | A window [opens at the book's first open block](waits-clocks.patch), even if that is over 4 s ahead. | The script with the clocks showed no long wait in 8 seeds. Two tests of windows failed. | One of them demands that very closure. By reading, a successor's first block and a restarted chain's check rely on the 4 s. It does nothing for a long split. |
| 1740 | Time spent waiting for the log [does not count as lag](waits-stall.patch). | The expected failure passed, and the simulated recoveries still did. | By reading, a window can then open beyond `LastOpenable` after a stall of 19 s, and an override would not skip those blocks. The test's short grace period did not show that. |
| 24 | The sequencers that are present [elect on the gateways' word](waits-majority.patch). | Two of three served in a new test, and the tests of the sequencer and the log passed. The expected failure stayed, since its simulation has no such word. | By reading, the absent one may be a paused leader whose signatures are still on their way. Gateways would have to refuse those for good, also after a restart. The change also reaches the members, which have no such proof. |
| 1588 | A chain's report [counts only with a voucher](waits-disbelief.patch). | The expected failure passed. In the simulated recoveries, a number was signed twice. | It is unsafe. |
| 1520 | Members [want a proof](waits-disbelief.patch) from sequencers and oracles, as from chains. | A waived oracle that truly knew a later block was no longer believed. | They hold no attestations. To send and store those was not built. |
| 2073 | A member that is one block behind [disputes nothing](waits-disbelief.patch). | The expected failure passed. One lying member then made an oracle call a broken promise honored. | It is unsafe. |
