# 499. The genesis accepts mistakes that can never be corrected

- **State:** fixed
- **Found by:** an independent review
- **How it showed:** A missing operator, a time in seconds, a repeated key and text after a stray brace were accepted. A
  byte-order mark was refused without its cause.
- **Cause:** The decoder stopped after the first value, and only values that crash a node were checked.
- **Fix:** One strict decoder names the line and the field, and `Genesis.Mistakes` checks what each value means.
- **Cost:** none
- **Test:** `TestAMistakeInTheGenesisIsRefusedByName`, `TestFilesThatWindowsSavedReadAsCleanOnes`
