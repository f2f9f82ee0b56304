# 4087. No outsider can check the execution of a chain that has joined with a state

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** No public path had the storage of a contract that the chain had brought, so geth could not be given block 0.
- **Cause:** The first state was only in the operator's configuration, and there only by hashed keys.
- **Fix:** `add-chain` also writes it as a genesis for stock geth, and every EVM chain serves its genesis at `/chain/NAME/genesis.json`.
- **Cost:** A third file in `imports/NAME`, of about 100 bytes for each account and 140 for each slot. The import keeps each slot's key in memory.
- **Test:** `TestRecoveriesKeepAllOfAJoinedChain`.
