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
