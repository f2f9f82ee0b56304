# 4783. `withdraw` prints no receipt without `--json`

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** The command printed only the nonce and the hash, so its user could not claim a promise that the record had lost.
- **Cause:** Only the JSON form had the receipt.
- **Fix:** The text has it too, before any wait, in the form that `verdict` reads.
- **Cost:** none
- **Test:** The test of `withdraw` in `e2e/ether_test.go` gives the printed receipt to `verdict --wait`.
