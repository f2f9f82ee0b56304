# 4042. A second `recover apply --dir` ignores `--operator`, and says "Done"

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** The old key stayed the operator.
- **Cause:** A rerun compared nothing with the result that was in place.
- **Fix:** It fails if the result lacks what `--successor`, `--operator`, `--fund`, `--stolen` or `--claim-for` asks for, or if a disk has later
  blocks of a chain, and says how to start over. A run that finishes an interrupted one checks its flags too.
- **Cost:** None.
- **Test:** `TestARerunWithOtherChoicesOrBetterDisksFails`.
