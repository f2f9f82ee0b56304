# 3123. A brought account with code and a known key stops its chain

- **State:** open
- **Kind:** slow or stopped
- **Known issue:** If a chain joins with an account that has both code and a known key, one transaction from that account stops the chain for good.
  Only a genesis can make such an account.
- **No test:** It needs a network of its own, whose chain never recovers.
- **Found by:** its author by reading, and an independent check on real processes
- **How it showed:** The account was paid 1 ether, and its transfer got a promise. The engine then refused the block with `sender not an eoa`.
- **Cause:** The book does not know which accounts have code, since no key can sign for one that the EVM has created.
- **Fix:** None was tried. The table could mark brought contracts. Such a chain can still leave, and its surety repays the penalties.
- **Test:** None.
