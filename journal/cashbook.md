# The cashbook

**Decided:** no disk holds a payout without the ledger that made it. A recovery takes the newest signed copy of that ledger, and
never guesses. Where no disk can tell, the operator pays. This holds. [docs/money.md](../docs/money.md#the-cashbook) has the result.
