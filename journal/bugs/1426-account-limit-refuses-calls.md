# 1426. At `max_accounts`, an EVM chain refused every contract call

- **State:** partly fixed
- **Found by:** an independent check
- **Kind:** slow or stopped
- **In short:** Far beyond `max_accounts`, contract calls become very expensive.
- **Known issue:** Contracts that pay new addresses far beyond `max_accounts` make all calls very expensive (G42).
- **How it showed:** A known account could not take its ether out of a known contract.
- **Cause:** Any contract may pay a new address, and the book cannot tell.
- **Fix:** Calls go on until the tables are an eighth, or 200,000 rows if that is more, beyond the limit. For as much again,
  a call is admitted if it pays the price of a new account (bug 1517).
- **Cost:** An optional field in the log, and that much more memory.
- **Test:** `TestContractsCanBeCalledWithinAMarginBeyondTheAccountLimit`, `TestACallBeyondItsMarginCanPayThePriceOfAnAccount`
- **Still open:** Contracts that pay so many new addresses make calls cost 25,600 base fees or more, and at last stop
  them. `TestAKnownContractCanAlwaysBeCalled` is expected to fail.
