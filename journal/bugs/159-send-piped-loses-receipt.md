# 159. `keelhaul send --out FILE | head -1` pays, and dies before it writes the receipt

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** Some payments had no receipt file.
- **Cause:** The command printed first, and a closed pipe ended it.
- **Fix:** It saves the receipt before it prints anything.
- **Cost:** none
- **Test:** `TestSendSavesTheReceiptBeforeItPrints`, which fails without the fix. The tester's script now passes.
