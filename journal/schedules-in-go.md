# The fault schedules are played and evaluated in Go

## The problem

Two Python scripts, `run.py` and `verdict.py`, played the four [schedules for one machine](../e2e/check/schedules) and
checked the results against 27 rules. A review called them a fourth judge that `make test` never ran. No test showed
that their rules could fail, and `verdict.py` had once exited with 0 after a failure.

## The options

The scripts could be moved to the journal as notes, or ported. They were ported, as `check play` and `check evaluate`,
because they are the only way to repeat those fault tests. No fault, time, seed or limit changed, and the files that a
run leaves have the same format.

`verdict.py` parsed the text that the recorder printed. `check evaluate` judges the recording again instead, which takes
about 10 s for each schedule and leaves the wording of the rules free to change. The audit's rules are still matched by
their first words, because the checker may import none of the system's code. A test compares those words with the
audit's constants.

Python fails on a missing JSON field, but Go reads it as zero, and zero passes most limits. So `check evaluate` requires
every field that it reads.

## How the port was checked

All four schedules were played once by `run.py` and once by `check play`, at a tenth of their rate and accounts, side by
side on a busy machine. Both players injected all of their aimed faults. On all eight runs, both evaluators gave the
same result and the same figures for every rule. Every rule held except the one on speed, which needs the full rate;
p99 was 23 to 29 ms in the runs of `run.py`. These runs compare the tools, and say nothing about the system's speed.

Twelve copies of the evidence were then doctored, with figures at and just past the limits. The two evaluators again
agreed on every rule. `TestDoctoredEvidenceFailsEachScheduleRule` now fails each rule in `make test`.

`check play` has not yet been run at the full 40,000 requests a second.

## An independent check of the port and of the rewording

The port landed together with a rewording of nearly every Go file. A checker who wrote none of it looked for a loosened
limit, a lost assertion or changed behavior between `cfb2caa` and `832fd50`, and found none.

**The port.** The 27 rules, their limits and the aimed faults match the scripts. The four workload files are unchanged.
The Go version is stricter in small ways: for example, it fails if `network.toml` lacks a setting that it must replace.

**The tests.** Every package was compared by its counts of tests, assertions, numeric literals and operators. Then each
function was paired with its successor, names and messages were masked, and every statement that still differed was read.

| | Before | After |
|---|---|---|
| Tests | 463 | 488 |
| Fuzz tests | 28 | 28 |
| Calls of `Fatal` | 543 | 567 |
| Calls of `Error` | 262 | 281 |
| Calls of `Skip` | 8 | 8 |

No package lost a test or an assertion. The literals and operators that went missing had become named constants, shared
helpers, `++`, or conditions in negated form. No test searches for a text that the code has stopped printing. The end-to-end
tests now take eight cores for each network instead of four, so they run under less contention, with the same limits.

**The other code** was compared in the same way. Apart from the [fixes for retries and lost legs](retries-and-lost-legs.md),
the new assertions and the merged endpoint pool, no change of behavior was found. Masking hides the swap of one name for
another of the same type. The comparison flagged such a swap only if both names occur in the function before and after.

**One gap was closed.** No test tied the lines that `play` and `evaluate` search for to the program that prints them. All
were still printed. But if the bench's warning that a node has ended were reworded, the rule that forbids it would hold for
every run. `TestTheProgramPrintsWhatTheSchedulesLookFor` now provokes those lines from a real bench and network, and fails
if that warning or the line `caught up` is reworded. `TestANodeThatFailsPrintsACrashLine` covers a node's last error.
