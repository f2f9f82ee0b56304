# 1426. At `max_accounts`, an EVM chain refused every contract call

- **State:** partly fixed
- **Found by:** an independent check
- **How it showed:** A known account could not take its ether out of a known contract.
- **Cause:** Any contract may pay a new address, and the book cannot tell.
- **Fix:** Calls go on until the tables are an eighth, or 200,000 rows if that is more, beyond the limit. Transfers cannot
  use that margin.
- **Cost:** An optional field in the log, and that much more memory.
- **Test:** `TestContractsCanBeCalledWithinAMarginBeyondTheAccountLimit`
- **Still open:** Contracts that pay so many new addresses stop all calls as before. `TestAKnownContractCanAlwaysBeCalled`
  is expected to fail.
