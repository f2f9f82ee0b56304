# 4001. One unreadable sector at an engine gives false balances, a false final block, and a chain that stays down

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** Holders of 1,000 tokens had 0. One got 1 more in a final block, and then had 1. `status` was green, and no sound engine could
  follow the chain.
- **Cause:** go-ethereum's accessors drop every error of the database, so an unreadable slot counted as empty. A seal never compared the old value
  with the trie that it changed.
- **Fix:** Package `damage` watches every read, and repeats a failed one. At false data, or if the failure lasts, the engine
  sets its database aside, and its node rebuilds it. A seal checks each account and slot that it replaces against the parent's root. A node that cannot repeat a sealed
  block goes on from a copy of a later state, which each node makes once after its start, or which it takes from the database that lies aside. [The
  journal](../engine-rebuilds.md) has the options.
- **Cost:** A seal also reads each changed value from the tries, beside its writes. In `BenchmarkTokenTransfers/5000`, on four cores of a host
  too crowded for that rate either way, the median seal took 2.28 and 2.32 s with the check, and 1.92 and 1.94 s without. That is 7% fewer legs a second.
  A damaged engine of a long chain starts from a copy, and then refuses the earlier blocks as `pruned`, unless it is an archive.
  Its disk holds two databases for up to the time of retention. A false block that is final stays final.
- **Test:** `TestEachDamagedSectorOfAnEngineGivesARightAnswerOrAnErrorAndIsRepaired`, `TestASealRefusesAValueThatItsParentDoesNotHave` and
  `TestAnEngineGetsPastAFalseBlock`.
