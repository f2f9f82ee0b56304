# 4923. `admin replace` forgets the engine of an EVM chain

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** The command that it printed was refused for lack of `--engine`. It did not say to copy the engine's directory,
  which has the only old receipts.
- **Cause:** It printed only the instructions for a node without an engine.
- **Fix:** It names that directory, and prints both commands, as `init` does.
- **Cost:** none
- **Test:** `TestReplaceSaysHowToMoveAnEngine`
